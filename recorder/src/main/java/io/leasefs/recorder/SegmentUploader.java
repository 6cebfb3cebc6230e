package io.leasefs.recorder;

import static io.leasefs.recorder.FileOpener.waitForResult;

import io.leasefs.client.FeedClient;
import io.leasefs.client.FeedMembership;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.error.ErrorMessages;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.UnauthenticatedException;
import io.leasefs.protocol.wire.ClaimFeed;
import io.leasefs.protocol.wire.ClaimFeed.Mode;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FeedOwner;
import io.leasefs.protocol.wire.FeedResult;
import io.leasefs.recorder.FileOpener.OpenFile;
import io.leasefs.recorder.Segment.FlushTarget;
import io.leasefs.recorder.wire.SegmentRecord;
import io.leasefs.recorder.wire.SpoolPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Copies the segments of a {@link Spool} to files, in order, on one thread.
 *
 * <p>Every failure is handled by the same steps, with which a restart also begins: claim the feed, which fails after a
 * takeover and otherwise revokes this recorder's leases; wait for the recovered length; continue from there in a new
 * file.
 */
final class SegmentUploader {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /**
     * A recovery that exceeds this timeout is waiting for a server or an operator, so the recording continues in a new
     * file without it.
     */
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(45);

    private static final int COPY_BYTES = 128 << 10;
    private static final Set<ErrorCode> PERMANENT_ERRORS = Set.of(
            ErrorCode.INVALID_ARGUMENT,
            ErrorCode.NOT_DIRECTORY,
            ErrorCode.HANDSHAKE_REJECTED,
            ErrorCode.UNAUTHENTICATED,
            ErrorCode.PERMISSION_DENIED);

    private final Spool spool;
    private final FeedClient feeds;
    private final FeedOwner owner;
    private final FileOpener opener;
    private final LongConsumer acknowledgementListener;
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(COPY_BYTES);

    SegmentUploader(
            Spool spool, FeedClient feeds, String feedName, FileNames names, LongConsumer acknowledgementListener) {
        this.spool = spool;
        this.feeds = feeds;
        this.acknowledgementListener = acknowledgementListener;
        owner = FeedOwner.newBuilder()
                .setName(feedName)
                .setRecorderId(spool.getRecorderId())
                .build();
        opener = new FileOpener(feeds, owner, names);
    }

    static boolean isPermanent(LeaseFsException error) {
        return PERMANENT_ERRORS.contains(error.getCode())
                && !(error instanceof UnauthenticatedException refusal && refusal.isTokenSuspended());
    }

    /** Returns once the spool is drained and all files are closed or in lease recovery. */
    void uploadSegments(Mode firstMode, boolean isSeries) throws IOException, InterruptedException {
        ClaimFeed.Builder claim = ClaimFeed.newBuilder()
                .setMode(firstMode)
                .setRecorderId(owner.getRecorderId())
                .setIsSeries(isSeries);
        String lastMessage = "";
        boolean hasCloseStarted = false;
        do {
            boolean isClaimed = false;
            try {
                if (claim.getMode() != Mode.RESUME && !isSeries) {
                    checkWriterWithoutSpool(claim.getMode());
                }
                waitForResult(feeds.claimFeed(owner.getName(), claim.build()));
                isClaimed = true;
                claim.setMode(Mode.RESUME);
                uploadUntilDrained();
                // If this fails, the next claim has the file closed by lease recovery, with all of its bytes.
                hasCloseStarted = true;
                opener.closeFiles();
                return;
            } catch (LeaseFsException error) {
                opener.abortFiles();
                boolean isRefused = error.getCode() == ErrorCode.LEASE_HELD || error.getCode() == ErrorCode.LEASE_LOST;
                if (isPermanent(error) || (isRefused && !isClaimed)) {
                    throw error;
                }
                String message = ErrorMessages.describeError(error);
                if (message.equals(lastMessage) || !isRefused) {
                    Thread.sleep(RETRY_DELAY);
                }
                if (!message.equals(lastMessage)) {
                    ErrorMessages.printError(error);
                }
                lastMessage = message;
            }
        } while (hasCloseStarted || !spool.isDrained());
    }

    /**
     * Refuses or fences such a writer. It has joined a feed with a wildcard if the path has a date or number, so no claim
     * reaches it.
     */
    private void checkWriterWithoutSpool(Mode mode) throws LeaseFsException {
        String path = owner.getName();
        if (FeedMembership.deriveFeedName(path).equals(path)) {
            return;
        }
        FeedResult feed = waitForResult(feeds.claimFeed(path, ClaimFeed.getDefaultInstance()));
        boolean hasWriter = waitForResult(feeds.findInode(path))
                .filter(file -> file.getIsOpen() && !file.getIsRecovering())
                .filter(file -> !feed.getOpenFileIdsList().contains(file.getInodeId()))
                .isPresent();
        if (hasWriter && mode == Mode.START) {
            throw LeaseFsException.create(ErrorCode.LEASE_HELD, "another recorder is writing %s", path);
        }
        if (hasWriter) {
            waitForResult(feeds.revokeLease(path));
        }
    }

    private void uploadUntilDrained() throws IOException, InterruptedException {
        while (!spool.isDrained()) {
            Segment segment = spool.waitForSegment(POLL_INTERVAL);
            if (segment == null) {
                if (!spool.isDrained()) {
                    opener.openFirstFile();
                }
            } else if (segment.isAcknowledged()) {
                spool.removeSegment(segment);
            } else if (segment.record.getFileId() != 0) {
                detachLostFile(segment);
            } else {
                uploadSegment(segment);
            }
        }
    }

    private void uploadSegment(Segment segment) throws IOException, InterruptedException {
        OpenFile file = opener.takeFile(segment.record.getPeriodMillis());
        AsyncWriter writer = file.writer();
        try {
            while (!segment.isAcknowledged()) {
                if (!segment.record.hasEndOffset()) {
                    opener.openNextFile(segment.record.getPeriodMillis());
                }
                FlushTarget target = spool.waitForFlushTarget(segment, POLL_INTERVAL);
                if (target == null) {
                    // Fails if the writer has been fenced, so that an idle recorder notices a takeover too.
                    waitForResult(writer.write(buffer.limit(0)));
                    continue;
                }
                if (segment.record.getFileId() == 0) {
                    startFile(segment, file);
                }
                copyBytes(segment.acknowledgedOffset, target.offset(), writer);
                acknowledgementListener.accept(waitForResult(writer.flush()));
                spool.acknowledgeFlush(segment, target);
            }
            // A file that is closed while the index still names it would be uploaded again after a crash.
            spool.removeSegment(segment);
        } catch (IOException error) {
            writer.abort();
            throw error;
        }
        opener.startClose(writer);
    }

    private void startFile(Segment segment, OpenFile file) throws IOException, InterruptedException {
        spool.changeRecord(
                segment, record -> record.setFileId(file.writer().getFileId()).setFileFeedName(owner.getName()));
        spool.waitUntilIndexSaved();
        System.err.println("leasefs: recording " + file.path());
        waitForResult(file.writer().write(segment.record.getStart().getHeader().asReadOnlyByteBuffer()));
    }

    private void copyBytes(long startOffset, long endOffset, AsyncWriter writer) throws IOException {
        spool.getLog().verifyBytes(startOffset, endOffset);
        for (long offset = startOffset; offset < endOffset; offset += COPY_BYTES) {
            spool.getLog().readBytes(offset, buffer.clear().limit((int) Math.min(COPY_BYTES, endOffset - offset)));
            waitForResult(writer.write(buffer.flip()));
        }
    }

    private long waitForRecoveredOffset(Segment segment) throws IOException, InterruptedException {
        SegmentRecord record = segment.record;
        // A later recovery of the same file includes the bytes that another writer has appended.
        return waitForRecovery(record).getRecoveredFilesList().stream()
                .filter(file -> file.getFileId() == record.getFileId())
                .findFirst()
                .map(file -> Math.max(record.getCheckpoint().getOffset(), segment.convertToOffset(file.getLength())))
                .orElse(segment.acknowledgedOffset);
    }

    private void detachLostFile(Segment segment) throws IOException, InterruptedException {
        long recoveredOffset = waitForRecoveredOffset(segment);
        // Only the frame after the recovered length tells whether the next file can start there.
        while (!spool.waitForInputAfter(segment, recoveredOffset, POLL_INTERVAL)) {
            opener.openFirstFile();
        }
        recoveredOffset = Math.max(recoveredOffset, spool.pinCheckpoint(segment));
        SpoolPosition entryPoint = SegmentScanner.findEntryPoint(spool.getLog(), segment.record, recoveredOffset);
        spool.restartSegment(segment, recoveredOffset, entryPoint);
        if (!segment.isAcknowledged()) {
            System.err.printf(
                    "leasefs: the last file was closed by lease recovery; the next one repeats %d bytes%n",
                    recoveredOffset - entryPoint.getOffset());
        }
    }

    private FeedResult waitForRecovery(SegmentRecord segment) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
        while (true) {
            FeedResult feed = waitForResult(feeds.claimFeed(segment.getFileFeedName(), ClaimFeed.getDefaultInstance()));
            if (!feed.getOpenFileIdsList().contains(segment.getFileId()) || System.nanoTime() - deadlineNanos > 0) {
                return feed;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
