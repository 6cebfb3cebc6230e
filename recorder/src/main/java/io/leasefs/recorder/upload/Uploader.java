package io.leasefs.recorder.upload;

import io.leasefs.client.recording.CaptureTimes;
import io.leasefs.client.runtime.Failures;
import io.leasefs.media.time.TimeMark;
import io.leasefs.protocol.error.ErrorMessages;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.recorder.runtime.Notice;
import io.leasefs.recorder.runtime.RecorderLoop;
import io.leasefs.recorder.split.FlushTarget;
import io.leasefs.recorder.split.PlannedFile;
import io.leasefs.recorder.split.StreamSplitter;
import io.leasefs.recorder.spool.Spool;
import io.leasefs.recorder.spool.SpoolSpace;
import io.leasefs.recorder.wire.OpenFileRecord;
import io.leasefs.recorder.wire.UploadProgress;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies the planned files from a {@link Spool} to a {@link Destination}, in order. Confined to a loop.
 *
 * <p>Every failure is handled by the steps with which a restart also begins: acquire the destination, which fails after a takeover
 * and otherwise revokes this recorder's leases; wait for the recovered length; plan the files again from there.
 *
 * <p>Invariant: the stored index names a file from before its first byte until before its close. So after a crash, the recovered
 * length of that file tells how much of the input the cluster has.
 */
public final class Uploader {
    private static final int RETRY_DELAY_MILLIS = 1000;

    private enum State {
        ACQUIRING,
        RECOVERING,
        /** No file is open. */
        BETWEEN_FILES,
        /** The index is being stored with the open file. */
        STARTING_FILE,
        /** The open file waits for a flush target. */
        IN_FILE,
        COPYING,
        /** The index is being stored without the open file. */
        ENDING_FILE,
        /** The last alerts are being sent. */
        FINISHING,
        CLOSING,
        DONE
    }

    private final RecorderLoop loop;
    private final Spool spool;
    private final StreamSplitter splitter;
    private final Destination destination;
    private final AlertSender alerts;
    private final LongConsumer lengthListener;
    private State state = State.ACQUIRING;
    private boolean isAwaitingCluster;
    private boolean isHandingOver;
    private boolean isSourceEndMarked;
    private long retryMillis;
    private String lastFailure = "";
    private @Nullable LeaseFsException failure;
    private @Nullable OpenFile openFile;
    private @Nullable FlushTarget target;
    private Deque<TimeMark> uncopiedMarks = new ArrayDeque<>();
    private long copiedOffset;
    private long lastProgressMillis;

    /** {@code lengthListener} gets the length of a recording after each flush. */
    public Uploader(
            RecorderLoop loop,
            Spool spool,
            StreamSplitter splitter,
            Destination destination,
            LongConsumer lengthListener) {
        this.loop = loop;
        this.spool = spool;
        this.splitter = splitter;
        this.destination = destination;
        this.lengthListener = lengthListener;
        alerts = new AlertSender(loop, splitter.getMonitor(), destination);
    }

    public boolean isDone() {
        return state == State.DONE;
    }

    public boolean hasAccess() {
        return state != State.ACQUIRING;
    }

    /** Returns whether a flush is in progress. */
    public boolean isFlushing() {
        return target != null;
    }

    /** Returns the time of the last acknowledged flush. */
    public long getLastProgressMillis() {
        return lastProgressMillis;
    }

    /** Closes the open file at its last flush and finishes, so that another uploader can continue. */
    public void handOver() {
        isHandingOver = true;
    }

    /** Abandons the leases, so that lease recovery closes the files. */
    public void abortFiles() {
        if (openFile != null) {
            openFile.writer().abort();
        }
        openFile = null;
        target = null;
        destination.abortFiles();
    }

    /**
     * Takes the steps that need no waiting.
     *
     * @throws IOException if the recording cannot continue
     */
    public void advanceUpload(SpoolSpace.Level level) throws IOException {
        try {
            if (failure != null) {
                throw failure;
            }
            while (!isAwaitingCluster && loop.checkDeadline(retryMillis) && takeStep(level)) {
                spool.saveIndexIfStale();
            }
            if (state.compareTo(State.RECOVERING) > 0 && state.compareTo(State.FINISHING) < 0) {
                alerts.sendChanges(false);
            }
        } catch (LeaseFsException error) {
            handleFailure(error);
        }
    }

    /** Returns whether another step may be possible. */
    private boolean takeStep(SpoolSpace.Level level) throws IOException {
        switch (state) {
            case ACQUIRING -> awaitResult(destination.acquireAccess(), _ -> state = State.RECOVERING);
            case RECOVERING -> recoverFile();
            case BETWEEN_FILES -> {
                return openNextFile(level);
            }
            case STARTING_FILE, ENDING_FILE -> {
                if (!spool.isIndexSaved()) {
                    return false;
                }
                if (state == State.STARTING_FILE) {
                    writeHeader();
                } else {
                    closeFile();
                }
            }
            case IN_FILE -> {
                return startCopy(level);
            }
            case COPYING -> copyBytes();
            case FINISHING -> {
                return finishUpload();
            }
            case CLOSING -> awaitResult(destination.closeFiles(), _ -> state = State.DONE);
            case DONE -> {
                return false;
            }
        }
        return true;
    }

    private void recoverFile() {
        if (spool.getProgress().hasOpenFile()) {
            awaitResult(destination.fetchRecoveredLength(spool.getProgress().getOpenFile()), this::detachFile);
        } else {
            state = State.BETWEEN_FILES;
        }
    }

    /** Without a recovered length, the next file repeats the input after the last acknowledgement that is known. */
    private void detachFile(OptionalLong recoveredLength) {
        UploadProgress.Builder progress = spool.getProgress().toBuilder();
        OpenFileRecord file = progress.getOpenFile();
        long offset = Math.min(
                recoveredLength.isPresent() ? file.getBaseOffset() + recoveredLength.getAsLong() : 0,
                file.hasMaxWrittenOffset() ? file.getMaxWrittenOffset() : Long.MAX_VALUE);
        if (file.getIsUnparsed()) {
            progress.setUnparsedEndOffset(Math.max(offset, progress.getUnparsedEndOffset()));
        } else {
            progress.setRecordedEndOffset(Math.max(offset, progress.getRecordedEndOffset()));
        }
        spool.setProgress(progress.clearOpenFile().build());
        splitter.restartScan();
        loop.reportNotice(
                Notice.Kind.FILE_RECOVERED,
                "the last file was closed by lease recovery; the recording continues in a new one");
        state = State.BETWEEN_FILES;
    }

    private boolean openNextFile(SpoolSpace.Level level) throws LeaseFsException {
        PlannedFile file = splitter.findFirstFile();
        if (isHandingOver || (file == null && splitter.isFinished())) {
            state = State.FINISHING;
            return true;
        }
        if (file == null || splitter.findFlushTarget(level) == null) {
            if (splitter.needsInput() && (file == null || !file.isUnparsed())) {
                destination.prepareFile(null);
            }
            return false;
        }
        awaitResult(destination.openFile(file), opened -> {
            openFile = opened;
            // An idle recorder notices a takeover by this failure.
            loop.handleOutcome(opened.closeResult(), (_, _) -> {});
            spool.setProgress(spool.getProgress().toBuilder()
                    .setOpenFile(OpenFileRecord.newBuilder()
                            .setFileId(opened.writer().getFileId())
                            .setFeedName(destination.getFeedName())
                            .setBaseOffset(
                                    file.getStartOffset() - file.getHeader().size())
                            .setIsUnparsed(file.isUnparsed()))
                    .build());
            state = State.STARTING_FILE;
        });
        return true;
    }

    private void writeHeader() {
        if (getOpenFile().writer().getPosition() > 0 && !getFirstFile().isUnparsed()) {
            splitter.getMonitor().recordAppend();
        }
        loop.reportNotice(Notice.Kind.FILE_STARTED, "recording " + getOpenFile().path());
        TimeMark mark = splitter.findHeaderMark(getFirstFile());
        if (mark != null) {
            getOpenFile().writer().startPacket(CaptureTimes.convertMark(mark));
        }
        awaitResult(
                getOpenFile().writer().write(getFirstFile().getHeader().asReadOnlyByteBuffer()),
                _ -> state = State.IN_FILE);
    }

    private boolean startCopy(SpoolSpace.Level level) throws LeaseFsException {
        CompletableFuture<Long> closeResult = getOpenFile().closeResult();
        if (closeResult.isCompletedExceptionally()) {
            throw Failures.unwrapError(closeResult.exceptionNow());
        }
        if (isHandingOver) {
            spool.setProgress(spool.getProgress().toBuilder().clearOpenFile().build());
            state = State.ENDING_FILE;
            return true;
        }
        PlannedFile file = getFirstFile();
        if (!file.isEnded() && !file.isUnparsed()) {
            destination.prepareFile(file);
        }
        target = splitter.findFlushTarget(level);
        if (target != null) {
            splitter.recordFlushStart();
            copiedOffset = file.getAcknowledgedOffset();
            uncopiedMarks = new ArrayDeque<>(splitter.listMarks(file, target));
            state = State.COPYING;
        }
        return target != null;
    }

    private void copyBytes() throws IOException {
        FlushTarget flushTarget = Objects.requireNonNull(target);
        PlannedFile file = getFirstFile();
        if (copiedOffset < flushTarget.offset()) {
            if (!uncopiedMarks.isEmpty() && uncopiedMarks.element().offset() == copiedOffset) {
                getOpenFile().writer().startPacket(CaptureTimes.convertMark(uncopiedMarks.remove()));
            }
            ByteBuffer bytes = spool.readVerifiedBytes(
                    copiedOffset,
                    uncopiedMarks.isEmpty()
                            ? flushTarget.offset()
                            : uncopiedMarks.element().offset());
            file.replaceBytes(copiedOffset, bytes);
            copiedOffset += bytes.remaining();
            CompletableFuture<Void> write = getOpenFile().writer().write(bytes);
            // A step reads many blocks of input, so an upload that yielded after each of its own would fall behind.
            if (write.state() != Future.State.SUCCESS) {
                awaitResult(write, _ -> {});
            }
        } else if (flushTarget.offset() == file.getAcknowledgedOffset()) {
            acknowledgeTarget(flushTarget);
        } else {
            awaitResult(getOpenFile().writer().flush(), length -> {
                lastProgressMillis = loop.getNowMillis();
                lastFailure = "";
                if (!file.isUnparsed()) {
                    lengthListener.accept(length);
                }
                acknowledgeTarget(flushTarget);
            });
        }
    }

    private void acknowledgeTarget(FlushTarget flushTarget) {
        target = null;
        state = splitter.acknowledgeTarget(flushTarget) ? State.ENDING_FILE : State.IN_FILE;
    }

    private void closeFile() {
        destination.startClose(getOpenFile());
        openFile = null;
        state = State.BETWEEN_FILES;
    }

    private boolean finishUpload() {
        alerts.sendChanges(true);
        if (alerts.isSending()) {
            return false;
        }
        if (splitter.getInputState() == StreamSplitter.InputState.ENDED && !isSourceEndMarked && !isHandingOver) {
            isSourceEndMarked = true;
            boolean isTruncated = splitter.getMonitor().findTruncation().isPresent();
            awaitResult(destination.markSourceEnded(isTruncated).handle((_, _) -> true), _ -> {});
        } else {
            state = State.CLOSING;
        }
        return true;
    }

    /** If the last close fails, the next claim has the file closed by lease recovery, with all of its bytes. */
    private void handleFailure(LeaseFsException error) throws LeaseFsException {
        failure = null;
        abortFiles();
        if (!destination.canRecover(error, state != State.ACQUIRING)) {
            throw error;
        }
        String message = ErrorMessages.describeError(error);
        boolean isRepeated = message.equals(lastFailure);
        if (!isRepeated) {
            loop.reportNotice(
                    destination.isPermanent(error) ? Notice.Kind.UPLOAD_REFUSED : Notice.Kind.UPLOAD_FAILED, message);
        }
        if (isRepeated || error.getCode() != ErrorCode.LEASE_LOST) {
            retryMillis = loop.getNowMillis() + RETRY_DELAY_MILLIS;
        }
        lastFailure = message;
        state = State.ACQUIRING;
        loop.requestStep();
    }

    private <T> void awaitResult(CompletableFuture<T> future, Consumer<T> handler) {
        isAwaitingCluster = true;
        loop.handleOutcome(future, (value, error) -> {
            isAwaitingCluster = false;
            if (error == null) {
                handler.accept(value);
            } else {
                failure = Failures.unwrapError(error);
            }
        });
    }

    private OpenFile getOpenFile() {
        return Objects.requireNonNull(openFile);
    }

    private PlannedFile getFirstFile() {
        return Objects.requireNonNull(splitter.findFirstFile());
    }
}
