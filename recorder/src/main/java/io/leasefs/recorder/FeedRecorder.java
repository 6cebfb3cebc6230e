package io.leasefs.recorder;

import io.leasefs.client.AsyncClient;
import io.leasefs.client.FeedClient;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.error.ErrorMessages;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.FeedOwner;
import io.leasefs.protocol.wire.StoredKeyFrame;
import io.leasefs.recorder.RecorderSettings.Role;
import io.leasefs.recorder.runtime.Notice;
import io.leasefs.recorder.runtime.RecorderLoop;
import io.leasefs.recorder.split.InputMonitor;
import io.leasefs.recorder.split.KeyFrameMatcher;
import io.leasefs.recorder.split.KeyFrameMatcher.Match;
import io.leasefs.recorder.split.SplitSettings;
import io.leasefs.recorder.split.StreamSplitter;
import io.leasefs.recorder.split.StreamSplitter.InputState;
import io.leasefs.recorder.spool.InputReader;
import io.leasefs.recorder.spool.InputSource;
import io.leasefs.recorder.spool.Spool;
import io.leasefs.recorder.spool.SpoolSpace.Level;
import io.leasefs.recorder.spool.SpoolStorage;
import io.leasefs.recorder.upload.ClaimedFeed;
import io.leasefs.recorder.upload.Destination;
import io.leasefs.recorder.upload.SingleFile;
import io.leasefs.recorder.upload.SingleFile.OpenMode;
import io.leasefs.recorder.upload.Uploader;
import io.leasefs.recorder.wire.Checkpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Records one input: into a spool, from there into planned files, and those into the cluster. It has no thread of its own, and
 * takes time and randomness only from its loop, so one process can run hundreds, also in a simulation.
 */
public final class FeedRecorder {
    /** Once an acknowledgement is this late, the recorder reports an outage, and a stop no longer waits for the cluster. */
    private static final Duration OUTAGE_DELAY = Duration.ofSeconds(10);

    /** Once an acknowledgement is this late, new input is synced, and a full spool is reported. */
    private static final int LATE_ACKNOWLEDGEMENT_MILLIS = 1000;

    private static final int MAX_BLOCKS_PER_STEP = 16;

    /** A standby that finds no proof after an upload keeps uploading for a growing time, so that it creates few files. */
    private static final long MIN_DRAIN_EXTENSION_MILLIS = 5000;

    private static final long MAX_DRAIN_EXTENSION_MILLIS = 600_000;

    /** Which files the recorder may write. */
    private enum Authority {
        /** None: a standby that cannot record yet. */
        NONE,
        /** Those of a drain, which fence no other recorder. */
        DRAIN,
        /** Those of the feed. */
        FEED
    }

    /**
     * What the leader wants of the recorder of an ingest server.
     *
     * @param isWriter whether it takes over its feed, also again after a lost lease
     * @param hasOtherReceiver whether it compares its frames with those of another recorder
     * @param isUploadRequested whether it uploads its input although it is a standby
     */
    public record Assignment(boolean isWriter, boolean hasOtherReceiver, boolean isUploadRequested) {}

    private enum Phase {
        RUNNING,
        /** The outcome is known, and the disk operations in progress must end. */
        ENDING,
        ENDED
    }

    private final RecorderLoop loop;
    private final RecorderSettings settings;
    private final RecorderListener listener;
    private final InputSource input;
    private final Spool spool;
    private final InputReader reader;
    private final StreamSplitter splitter;
    private final KeyFrameMatcher matcher;
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private Phase phase = Phase.RUNNING;
    private Authority authority;
    private @Nullable AsyncClient client;
    private @Nullable Uploader uploader;
    private Authority uploaderAuthority = Authority.NONE;
    private boolean isStopRequested;
    private boolean isHandingOver;
    private boolean isClaimAllowed;
    private Assignment assignment = new Assignment(false, true, false);
    private long drainExtensionMillis;
    private long drainEndMillis;
    private boolean isOutageReported;
    private boolean isFullSpoolReported;
    private long waitStartMillis = Long.MAX_VALUE;
    private long maxWaitMillis;
    private Level lastLevel = Level.AVAILABLE;
    private @Nullable IOException uploadError;

    /**
     * Opens the spool in {@code storage}, which reads all of its input, so this must not run on a loop. The caller closes
     * {@code storage} and {@code input} after the recording.
     *
     * @param diskExecutor runs the operations that wait for the disk
     * @param newRecorderId random and not 0; it identifies the recorder if the spool is empty
     */
    public FeedRecorder(
            EventLoop eventLoop,
            Executor diskExecutor,
            SpoolStorage storage,
            InputSource input,
            RecorderSettings settings,
            long newRecorderId,
            RecorderListener listener)
            throws IOException {
        this.input = input;
        this.settings = settings;
        this.listener = listener;
        loop = new RecorderLoop(eventLoop, diskExecutor, listener::onNotice);
        spool = new Spool(
                loop,
                storage,
                new Spool.Settings(
                        settings.clusterId(), settings.names().pattern(), settings.spoolBytes(), newRecorderId));
        reader = new InputReader(loop, spool, input);
        splitter = new StreamSplitter(
                loop,
                spool,
                new SplitSettings(
                        settings.names(),
                        settings.format(),
                        settings.flushInterval(),
                        settings.mayFlushBetweenKeyFrames(),
                        !settings.isSpooled(),
                        settings.role() == Role.STANDBY,
                        !settings.ingestServerName().isEmpty()));
        matcher = new KeyFrameMatcher(spool, splitter);
        isClaimAllowed = settings.ingestServerName().isEmpty();
        if (settings.isDrain()) {
            authority = Authority.DRAIN;
            splitter.setInputState(InputState.ABANDONED);
        } else {
            authority = settings.role() == Role.STANDBY ? Authority.NONE : Authority.FEED;
            spool.registerInput(input.getIdentity());
        }
    }

    /**
     * Starts to read the input, which does not wait for {@code pendingClient}. Any thread may call it, once.
     *
     * @return completes once the input has ended or is stopped, and the cluster has it. It fails with an {@link IOException} if
     *     the cluster lacks some input, or if the input was truncated or does not play.
     */
    public CompletableFuture<Void> startRecording(CompletableFuture<AsyncClient> pendingClient) {
        loop.submitTask(() -> loop.setStep(this::runStep));
        loop.handleOutcome(pendingClient, (value, error) -> {
            client = value;
            if (error != null) {
                endRecording(new IOException(ErrorMessages.describeError(error), error));
            }
        });
        return result;
    }

    /** Ends the recording at the next key frame, or without a spool at the last boundary. Any thread may call it. */
    public void requestStop() {
        loop.submitTask(() -> isStopRequested = true);
    }

    /** Ends the recording at once with {@code error}, and keeps the spool. Any thread may call it. */
    public void abortRecording(IOException error) {
        loop.submitTask(() -> endRecording(error));
    }

    /** This method and the following three must run on the loop. */
    public void setAssignment(Assignment newAssignment) {
        if (!newAssignment.equals(assignment)) {
            assignment = newAssignment;
            isClaimAllowed |= assignment.isWriter();
            loop.requestStep();
        }
    }

    public RecorderStatus takeStatus() {
        InputMonitor monitor = splitter.getMonitor();
        var status = new RecorderStatus(
                spool.getEndOffset(),
                spool.getUnacknowledgedBytes(),
                getWaitMillis(),
                Math.max(maxWaitMillis, getWaitMillis()),
                monitor.isRecordable() && !monitor.isVideoMissing(),
                lastLevel != Level.AVAILABLE,
                monitor.findUnplayableAlert().or(monitor::findKeyFrameAlert));
        maxWaitMillis = 0;
        return status;
    }

    /** Returns the key frame before which the cluster has this recorder's input, for the {@link #discardStoredInput} of a standby. */
    public Optional<StoredKeyFrame> findStoredKeyFrame() throws IOException {
        return phase == Phase.RUNNING && authority == Authority.FEED ? matcher.findStoredKeyFrame() : Optional.empty();
    }

    /**
     * Lets a standby discard the input that the feed's writer has provably stored, and upload the other input before that key frame.
     * Returns whether its input has the key frame.
     */
    public boolean discardStoredInput(StoredKeyFrame report) throws IOException {
        matcher.recordReport(report);
        if (phase != Phase.RUNNING || authority != Authority.NONE || uploader != null) {
            return false;
        }
        Match match = matcher.discardStoredInput(report.getDigest());
        if (match == Match.PROVEN) {
            drainExtensionMillis = 0;
        } else if (match == Match.UNPROVEN) {
            drainEndMillis = loop.getNowMillis() + drainExtensionMillis;
            drainExtensionMillis =
                    Math.clamp(2 * drainExtensionMillis, MIN_DRAIN_EXTENSION_MILLIS, MAX_DRAIN_EXTENSION_MILLIS);
            loop.requestStep();
        }
        return match != Match.NONE;
    }

    private boolean isIngestRecorder() {
        return settings.role() == Role.STANDBY && !settings.ingestServerName().isEmpty();
    }

    private long getWaitMillis() {
        return Math.max(0, loop.getNowMillis() - waitStartMillis);
    }

    private void runStep() {
        try {
            if (phase == Phase.RUNNING) {
                advanceRecording();
            }
        } catch (IOException error) {
            storeWaitingInput();
            endRecording(error);
        } catch (RuntimeException error) {
            // A defect that one input triggers must not end the other recorders of the loop.
            endRecording(new IOException("internal error: " + error, error));
        }
        if (phase == Phase.ENDING && !spool.hasPendingDiskOperation()) {
            phase = Phase.ENDED;
            loop.cancelTimer();
            spool.closeSpool(!isSpoolNeeded(), this::completeResult);
        }
    }

    /** After a pause, the cluster's refusal can overtake the notification of the input that waits in the pipe. */
    private void storeWaitingInput() {
        if (settings.isSpooled() && !isIngestRecorder() && splitter.needsInput() && lastLevel == Level.AVAILABLE) {
            reader.storeUnnotifiedBlocks(MAX_BLOCKS_PER_STEP);
        }
    }

    private void advanceRecording() throws IOException {
        updateInputState();
        splitter.scanInput();
        Level level = spool.getSpace().measureLevel();
        for (int count = 1; tryReadBlock(level); count++) {
            splitter.recordInput();
            splitter.scanInput();
            level = spool.getSpace().measureLevel();
            if (count == MAX_BLOCKS_PER_STEP) {
                loop.requestStep();
                break;
            }
        }
        updateInputState();
        splitter.scanInput();
        lastLevel = level;
        if (isIngestRecorder() && assignment.hasOtherReceiver()) {
            matcher.updateSums();
        }
        updateAuthority(level);
        advanceUpload(level);
        spool.saveIndexIfStale();
        if (phase == Phase.RUNNING) {
            monitorCluster(level);
        }
    }

    private void updateInputState() {
        if (reader.hasUnfinishedBlock()) {
            return;
        }
        if (reader.hasEnded()) {
            InputState endState = input.isRegularFile() ? InputState.COMPLETE : InputState.ENDED;
            splitter.setInputState(isStopRequested ? InputState.ABANDONED : endState);
        } else if (isStopRequested) {
            splitter.setInputState(settings.isSpooled() ? InputState.STOPPING : InputState.ABANDONED);
        }
    }

    private boolean tryReadBlock(Level level) throws IOException {
        if (!settings.isSpooled() && settings.role() == Role.RECORD && (uploader == null || !uploader.hasAccess())) {
            // If the file cannot be opened, input in memory would be lost.
            return false;
        }
        return !settings.isDrain()
                && (reader.hasUnfinishedBlock() || (splitter.needsInput() && hasSpace(level)))
                && reader.tryStoreBlock();
    }

    private boolean hasSpace(Level level) throws IOException {
        if (level == Level.AVAILABLE) {
            return true;
        }
        if (hasBacklog(level) || !splitter.isCaughtUp() || !spool.isIndexSaved()) {
            return false;
        }
        if (level == Level.DISK_FULL) {
            // No event tells that another program has freed space.
            var _ = loop.checkDeadline(loop.getNowMillis() + LATE_ACKNOWLEDGEMENT_MILLIS);
        }
        return level == Level.LOW || splitter.freeSpool(level);
    }

    /** Returns whether input waits for the cluster, as opposed to the next boundary or flush interval. */
    private boolean hasBacklog(Level level) {
        return (uploader != null && uploader.isFlushing()) || splitter.findFlushTarget(level) != null;
    }

    /**
     * A standby fences the other recorder only once it has a key frame of its own, so that every frame is in a file of at least
     * one of the two. Until then it uploads as a drain, and only if it needs the space, will never record, or has frames that
     * the writer may not store.
     */
    private void updateAuthority(Level level) {
        if (settings.role() != Role.STANDBY || authority == Authority.FEED) {
            return;
        }
        // Without a spool, the input from the key frame on has no other file to go to.
        if (isClaimAllowed && splitter.getMonitor().isRecordable() && !(isStopRequested && settings.isSpooled())) {
            authority = Authority.FEED;
        } else if (splitter.isFinished()
                || level != Level.AVAILABLE
                || splitter.isScanBlocked()
                || matcher.hasUnprovenInput()
                || assignment.isUploadRequested()) {
            authority = Authority.DRAIN;
        } else if (isIngestRecorder()
                && splitter.needsInput()
                && !hasBacklog(level)
                && loop.getNowMillis() >= drainEndMillis) {
            authority = Authority.NONE;
        }
    }

    private void advanceUpload(Level level) throws IOException {
        if (authority == Authority.DRAIN
                && uploader == null
                && splitter.isFinished()
                && splitter.findFirstFile() == null
                && !spool.getProgress().hasOpenFile()) {
            endRecording(null);
            return;
        }
        if (uploader == null && client != null && authority != Authority.NONE) {
            uploader = new Uploader(loop, spool, splitter, createDestination(client), listener::onFlush);
            uploaderAuthority = authority;
        }
        Uploader current = uploader;
        if (current == null) {
            return;
        }
        if (uploaderAuthority != authority) {
            isHandingOver = true;
            current.handOver();
        }
        current.advanceUpload(level);
        if (current.isDone() && !isHandingOver) {
            endRecording(null);
        } else if (current.isDone()) {
            uploader = null;
            isHandingOver = false;
            splitter.restartScan();
        }
    }

    private Destination createDestination(AsyncClient asyncClient) {
        if (!settings.isSpooled()) {
            return new SingleFile(
                    asyncClient,
                    settings.names().pattern(),
                    authority == Authority.FEED ? settings.getOpenMode() : OpenMode.NONE,
                    settings.feedName(),
                    settings.isFeedNamed(),
                    !input.isRegularFile(),
                    listener::onFlush);
        }
        var feeds = new FeedClient(asyncClient);
        FeedOwner owner = FeedOwner.newBuilder()
                .setName(settings.feedName())
                .setRecorderId(spool.getRecorderId())
                .build();
        return authority == Authority.FEED
                ? ClaimedFeed.createForRecording(
                        loop,
                        feeds,
                        owner,
                        settings.names(),
                        settings.role() == Role.STANDBY,
                        settings.ingestServerName(),
                        () -> assignment.isWriter())
                : ClaimedFeed.createForDrain(loop, feeds, owner, settings.names());
    }

    /** Reports an outage and its end, and syncs the input that it delays. Without a spool, the client's timeouts apply. */
    private void monitorCluster(Level level) throws IOException {
        if (!settings.isSpooled()) {
            return;
        }
        maxWaitMillis = Math.max(maxWaitMillis, getWaitMillis());
        if (authority == Authority.NONE || !(hasBacklog(level) || splitter.isFinished())) {
            waitStartMillis = Long.MAX_VALUE;
            isFullSpoolReported = false;
            if (isOutageReported && splitter.isCaughtUp()) {
                isOutageReported = false;
                loop.reportNotice(Notice.Kind.OUTAGE_ENDED, "the cluster has caught up with the input");
            }
            spool.syncOldInput(false);
            return;
        }
        waitStartMillis = Math.max(
                Math.min(waitStartMillis, loop.getNowMillis()),
                uploader == null ? 0 : uploader.getLastProgressMillis());
        boolean isLate = loop.checkDeadline(waitStartMillis + LATE_ACKNOWLEDGEMENT_MILLIS);
        spool.syncOldInput(isLate);
        if (isLate && level != Level.AVAILABLE && splitter.needsInput() && !isFullSpoolReported) {
            isFullSpoolReported = true;
            loop.reportNotice(
                    Notice.Kind.SPOOL_FULL,
                    "the spool is full, or its disk is; the input is not read until the cluster takes data again");
        }
        if (loop.checkDeadline(waitStartMillis + OUTAGE_DELAY.toMillis())) {
            String message = "the cluster has acknowledged nothing for " + Units.formatDuration(OUTAGE_DELAY);
            if (isStopRequested && !splitter.needsInput()) {
                throw new IOException(message);
            }
            if (!isOutageReported) {
                isOutageReported = true;
                loop.reportNotice(
                        Notice.Kind.OUTAGE_STARTED,
                        "%s; the input waits in %s".formatted(message, spool.getLocation()));
            }
        }
    }

    private void endRecording(@Nullable IOException error) {
        if (phase != Phase.RUNNING) {
            return;
        }
        phase = Phase.ENDING;
        uploadError = error;
        if (error != null && uploader != null) {
            uploader.abortFiles();
        } else if (error == null && settings.role() == Role.STANDBY && authority != Authority.FEED) {
            loop.reportNotice(
                    Notice.Kind.STANDBY_INACTIVE,
                    "stopped before the input reached a key frame, so no recorder was fenced; data without key frames"
                            + " needs --format raw");
        }
    }

    /** Returns whether the spool has input that the cluster lacks, or the header of a stream that can continue. */
    private boolean isSpoolNeeded() {
        if (!settings.isSpooled() || uploadError != null) {
            return settings.isSpooled();
        }
        Checkpoint checkpoint = spool.getProgress().getCheckpoint();
        boolean mayContinue = settings.role() == Role.DRAIN || splitter.getInputState() == InputState.STOPPED;
        return mayContinue
                && (checkpoint.getOffset() < spool.getEndOffset()
                        || !checkpoint.getHeader().isEmpty());
    }

    private void completeResult(@Nullable IOException spoolError) {
        Optional.ofNullable(uploadError)
                .map(this::describeBacklog)
                .or(() -> Optional.ofNullable(spoolError))
                .or(this::findInputError)
                .ifPresentOrElse(result::completeExceptionally, () -> result.complete(null));
    }

    private IOException describeBacklog(IOException error) {
        long byteCount = spool.getUnacknowledgedBytes();
        return byteCount == 0 || !settings.isSpooled()
                ? error
                : new IOException(
                        "%s; %s keeps %d unacknowledged bytes, which a restart or --drain uploads"
                                .formatted(ErrorMessages.describeError(error), spool.getLocation(), byteCount),
                        error);
    }

    private Optional<IOException> findInputError() {
        InputMonitor monitor = splitter.getMonitor();
        InputState state = splitter.getInputState();
        boolean hasSourceEnded = state == InputState.ENDED || state == InputState.COMPLETE;
        return reader.getReadError()
                .map(error -> new IOException("cannot read stdin: " + error.getMessage(), error))
                .or(() -> monitor.findUnplayableAlert()
                        .or(() -> hasSourceEnded ? monitor.findTruncation() : Optional.empty())
                        .map(IOException::new));
    }
}
