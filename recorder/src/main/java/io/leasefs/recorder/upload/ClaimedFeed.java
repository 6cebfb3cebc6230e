package io.leasefs.recorder.upload;

import io.leasefs.client.FeedClient;
import io.leasefs.client.runtime.Failures;
import io.leasefs.protocol.DrainNames;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.UnauthenticatedException;
import io.leasefs.protocol.wire.ClaimFeed;
import io.leasefs.protocol.wire.ClaimFeed.Mode;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FeedAlert;
import io.leasefs.protocol.wire.FeedOwner;
import io.leasefs.protocol.wire.RecoveredFile;
import io.leasefs.recorder.runtime.RecorderLoop;
import io.leasefs.recorder.split.FileNames;
import io.leasefs.recorder.split.PlannedFile;
import io.leasefs.recorder.upload.FileOpener.IndexedFile;
import io.leasefs.recorder.wire.OpenFileRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The series of files of a feed that this recorder claims. It creates files ahead of their time and closes them in the
 * background, so that a roll-over does not wait for the leader. The cluster deletes a file that closes empty.
 */
public final class ClaimedFeed implements Destination {
    private static final int RETRY_DELAY_MILLIS = 1000;
    private static final int RECOVERY_QUERY_INTERVAL_MILLIS = 200;

    /** A longer recovery is waiting for a server or an operator, so the recording continues in a new file without it. */
    private static final int RECOVERY_TIMEOUT_MILLIS = 45_000;

    private static final Set<ErrorCode> PERMANENT_ERRORS = Set.of(
            ErrorCode.INVALID_ARGUMENT,
            ErrorCode.NOT_DIRECTORY,
            ErrorCode.HANDSHAKE_REJECTED,
            ErrorCode.UNAUTHENTICATED,
            ErrorCode.PERMISSION_DENIED);

    private final RecorderLoop loop;
    private final FeedClient feeds;
    private final FeedOwner owner;
    private final FileNames names;
    private final FileOpener recordingOpener;
    private final FileOpener unparsedOpener;

    /** Random, so that thousands of recorders do not create their files at once. */
    private final long leadMillis;

    private final List<CompletableFuture<?>> closes = new ArrayList<>();
    private final boolean isDrain;
    private final String ingestServerName;
    private final BooleanSupplier isAssignedWriter;
    private Mode mode;
    private @Nullable IndexedFile lastRecording;
    private @Nullable CompletableFuture<IndexedFile> nextFile;
    private long nextFilePeriodMillis;
    private long nextFileRetryMillis;

    private ClaimedFeed(
            RecorderLoop loop,
            FeedClient feeds,
            FeedOwner owner,
            FileNames names,
            Mode mode,
            boolean isDrain,
            String ingestServerName,
            BooleanSupplier isAssignedWriter) {
        this.isAssignedWriter = isAssignedWriter;
        this.loop = loop;
        this.feeds = feeds;
        this.owner = owner;
        this.names = names;
        this.mode = mode;
        this.isDrain = isDrain;
        this.ingestServerName = ingestServerName;
        recordingOpener = new FileOpener(feeds, names, "", path -> feeds.createFile(owner, path));
        unparsedOpener = new FileOpener(feeds, names, FileNames.UNPARSED_SUFFIX, path -> feeds.createFile(owner, path));
        leadMillis = loop.getRandom().nextLong(30_000, 90_000);
    }

    /** If {@code ingestServerName} is not empty, the claims need its assignment, and the leader monitors the camera itself. */
    public static ClaimedFeed createForRecording(
            RecorderLoop loop,
            FeedClient feeds,
            FeedOwner owner,
            FileNames names,
            boolean shouldTakeOver,
            String ingestServerName,
            BooleanSupplier isAssignedWriter) {
        return new ClaimedFeed(
                loop,
                feeds,
                owner,
                names,
                shouldTakeOver ? Mode.TAKE_OVER : Mode.START,
                false,
                ingestServerName,
                isAssignedWriter);
    }

    /** Another recorder may own the feed of {@code owner}, so the files of a drain form a feed of their own. */
    public static ClaimedFeed createForDrain(RecorderLoop loop, FeedClient feeds, FeedOwner owner, FileNames names) {
        String name = DrainNames.formatName(owner.getName(), owner.getRecorderId());
        return new ClaimedFeed(
                loop, feeds, owner.toBuilder().setName(name).build(), names, Mode.START, true, "", () -> false);
    }

    @Override
    public String getFeedName() {
        return owner.getName();
    }

    @Override
    public CompletableFuture<?> acquireAccess() {
        // The removal of an open file ends the ownership, but only the leader's assignment stops an ingest server.
        Mode claimMode = isAssignedWriter.getAsBoolean() ? Mode.TAKE_OVER : mode;
        return loop.moveToLoop(claimFeed(owner.getName(), claimMode)).thenRun(() -> mode = Mode.RESUME);
    }

    @Override
    public boolean canRecover(LeaseFsException error, boolean isAcquired) {
        boolean isRefused = error.getCode() == ErrorCode.LEASE_HELD || error.getCode() == ErrorCode.LEASE_LOST;
        // The recorder of an ingest server keeps spooling, because nobody would restart it with the same spool.
        return (!isPermanent(error) || !ingestServerName.isEmpty()) && (isAcquired || !isRefused);
    }

    @Override
    public CompletableFuture<OptionalLong> fetchRecoveredLength(OpenFileRecord file) {
        return queryRecovery(
                file,
                loop.getNowMillis() + RECOVERY_TIMEOUT_MILLIS,
                file.getFeedName().equals(owner.getName()));
    }

    @Override
    public void prepareFile(@Nullable PlannedFile liveFile) throws LeaseFsException {
        if (isDrain) {
            return;
        }
        checkNextFile();
        long wallClockMillis = loop.getWallClockMillis();
        long periodMillis = names.getPeriod(wallClockMillis);
        long nextPeriodMillis = periodMillis + names.segmentMillis();
        long rollOverMillis = loop.getNowMillis() + nextPeriodMillis - wallClockMillis;
        if (liveFile == null || liveFile.getPeriodMillis() != periodMillis) {
            openAhead(periodMillis);
        } else if (names.isSeries() && loop.checkDeadline(rollOverMillis - leadMillis)) {
            openAhead(nextPeriodMillis);
        }
    }

    @Override
    public CompletableFuture<OpenFile> openFile(PlannedFile file) {
        long periodMillis = file.getPeriodMillis();
        if (file.isUnparsed()) {
            return loop.moveToLoop(createUnparsedFile(periodMillis)).thenApply(IndexedFile::file);
        }
        CompletableFuture<IndexedFile> recording = nextFile;
        if (recording == null || nextFilePeriodMillis != periodMillis || recording.isCompletedExceptionally()) {
            recording = createRecording(periodMillis);
        } else {
            nextFile = null;
        }
        return loop.moveToLoop(recording).thenApply(opened -> {
            lastRecording = opened;
            return opened.file();
        });
    }

    @Override
    public void startClose(OpenFile file) {
        addClose(file.writer().close());
    }

    @Override
    public CompletableFuture<?> closeFiles() {
        discardNextFile();
        return CompletableFuture.allOf(closes.toArray(CompletableFuture[]::new));
    }

    @Override
    public void abortFiles() {
        if (nextFile != null) {
            nextFile.thenAccept(opened -> opened.file().writer().abort());
            nextFile = null;
        }
        closes.clear();
    }

    @Override
    public CompletableFuture<?> setAlert(FeedAlert.Kind kind, String message) {
        if (isDrain) {
            return CompletableFuture.completedFuture(true);
        }
        return message.isEmpty() ? feeds.clearAlert(owner, kind) : feeds.raiseAlert(owner, kind, message);
    }

    @Override
    public CompletableFuture<?> markSourceEnded(boolean isTruncated) {
        return isDrain || !ingestServerName.isEmpty()
                ? CompletableFuture.completedFuture(true)
                : feeds.markSourceEnded(owner);
    }

    @Override
    public boolean isPermanent(LeaseFsException error) {
        return PERMANENT_ERRORS.contains(error.getCode())
                && !(error instanceof UnauthenticatedException refusal && refusal.isTokenSuspended());
    }

    /** Returns the index of {@code file} if it belongs to the period, and otherwise -1. */
    private static int getIndex(@Nullable IndexedFile file, long periodMillis) {
        return file != null && file.periodMillis() == periodMillis ? file.index() : -1;
    }

    /** The names of a series sort in the order of the input, so a recording does not take the index of earlier unparsed input. */
    private CompletableFuture<IndexedFile> createRecording(long periodMillis) {
        return names.isSeries()
                ? unparsedOpener
                        .findNextIndex(periodMillis)
                        .thenCompose(index -> recordingOpener.createFile(periodMillis, index))
                : recordingOpener.createFile(periodMillis, 0);
    }

    /** The file gets the name of the recording before it, if that name is unused. */
    private CompletableFuture<IndexedFile> createUnparsedFile(long periodMillis) {
        if (!names.isSeries()) {
            return unparsedOpener.createFile(periodMillis, getIndex(lastRecording, periodMillis));
        }
        CompletableFuture<?> discard = CompletableFuture.completedFuture(true);
        if (nextFile != null && nextFilePeriodMillis == periodMillis) {
            // Its name could sort before that of the unparsed file, whose input is earlier.
            discardNextFile();
            discard = closes.getLast();
        }
        return discard.thenCompose(_ -> recordingOpener.findNextIndex(periodMillis))
                .thenCompose(nextIndex -> unparsedOpener.createFile(periodMillis, nextIndex - 1));
    }

    private CompletableFuture<?> claimFeed(String name, Mode claimMode) {
        return feeds.claimFeed(
                name,
                ClaimFeed.newBuilder()
                        .setMode(claimMode)
                        .setRecorderId(owner.getRecorderId())
                        .setIngestServerName(name.equals(owner.getName()) ? ingestServerName : "")
                        .setIsSeries(names.isSeries()
                                && ingestServerName.isEmpty()
                                && !name.endsWith(DrainNames.formatName("", owner.getRecorderId())))
                        .build());
    }

    /** @param isRevoked false for a file of another feed, whose lease the claim of this feed has not revoked */
    private CompletableFuture<OptionalLong> queryRecovery(OpenFileRecord file, long deadlineMillis, boolean isRevoked) {
        return loop.moveToLoop(feeds.claimFeed(file.getFeedName(), ClaimFeed.getDefaultInstance()))
                .thenCompose(feed -> {
                    // A later recovery of the same file includes the bytes that another writer has appended.
                    OptionalLong length = feed.getRecoveredFilesList().stream()
                            .filter(recovered -> recovered.getFileId() == file.getFileId())
                            .mapToLong(RecoveredFile::getLength)
                            .findFirst();
                    if (length.isPresent()
                            || !feed.getOpenFileIdsList().contains(file.getFileId())
                            || loop.getNowMillis() > deadlineMillis) {
                        return CompletableFuture.completedFuture(length);
                    }
                    // RESUME fences no other recorder: it fails if one has claimed the feed, which revoked the lease
                    // too.
                    CompletableFuture<?> wait = isRevoked
                            ? loop.createDelay(RECOVERY_QUERY_INTERVAL_MILLIS)
                            : claimFeed(file.getFeedName(), Mode.RESUME).handle((_, _) -> true);
                    return wait.thenCompose(_ -> queryRecovery(file, deadlineMillis, true));
                });
    }

    private void checkNextFile() throws LeaseFsException {
        if (nextFile == null || !nextFile.isDone()) {
            return;
        }
        CompletableFuture<?> outcome = nextFile.isCompletedExceptionally()
                ? nextFile
                : nextFile.resultNow().file().closeResult();
        if (outcome.isCompletedExceptionally()) {
            LeaseFsException error = Failures.unwrapError(outcome.exceptionNow());
            if (error.getCode() == ErrorCode.LEASE_LOST || isPermanent(error)) {
                throw error;
            }
            if (loop.checkDeadline(nextFileRetryMillis)) {
                nextFile = null;
            }
        }
    }

    private void openAhead(long periodMillis) {
        // A pending creation is waiting for a leader, and a second one would wait just as long.
        if (nextFile == null || (nextFilePeriodMillis != periodMillis && nextFile.isDone())) {
            discardNextFile();
            nextFile = createRecording(periodMillis);
            nextFilePeriodMillis = periodMillis;
            nextFileRetryMillis = loop.getNowMillis() + RETRY_DELAY_MILLIS;
            loop.handleOutcome(nextFile, (_, _) -> {});
            loop.handleOutcome(nextFile.thenCompose(opened -> opened.file().closeResult()), (_, _) -> {});
        }
    }

    private void discardNextFile() {
        if (nextFile != null) {
            addClose(nextFile.thenCompose(opened -> opened.file().writer().close())
                    .exceptionally(_ -> 0L));
            nextFile = null;
        }
    }

    /** Lease recovery completes an earlier close that has failed, and the file has all its bytes. */
    private void addClose(CompletableFuture<?> close) {
        closes.removeIf(CompletableFuture::isDone);
        closes.add(close);
    }
}
