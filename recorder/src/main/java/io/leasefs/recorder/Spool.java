package io.leasefs.recorder;

import io.leasefs.media.BoundaryScanner;
import io.leasefs.media.EntryPoint;
import io.leasefs.recorder.Segment.FlushTarget;
import io.leasefs.recorder.wire.SegmentRecord;
import io.leasefs.recorder.wire.SpoolIndex;
import io.leasefs.recorder.wire.SpoolPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The queue on local disk between the input and the cluster. All input passes through it, and stays until the cluster
 * has acknowledged it up to a later entry point. Thread-safe.
 *
 * <p>Invariant: the stored index names a file before the file gets a byte, and no longer needs a data file before that
 * is deleted. So a restart can always tell which input the cluster lacks. The index may be stored whenever the lock is
 * free, so each method leaves a segment for all input that the cluster lacks, and at most one segment without an end.
 */
final class Spool {
    private static final int MAX_DATA_FILE_BYTES = 4 << 20;
    private static final int MAX_SEGMENT_COUNT = 4096;
    private static final int MAX_FLUSH_TARGET_COUNT = 1024;
    private static final int MIN_USABLE_DISK_BYTES = 64 << 20;
    private static final int MAX_RESERVE_BYTES = 64 << 20;
    private static final int MIN_USABLE_DISK_BYTES_WITH_RESERVE = 4 << 20;
    private static final int MIN_USABLE_DISK_BYTES_FOR_REMAINDER = 1 << 20;
    private static final int INDEX_RETRY_DELAY_MILLIS = 100;
    private static final int SYNC_AGE_CALL_COUNT = 3;

    /** While the recorder catches up, one flush covers up to this much. */
    private static final int MAX_MERGED_FLUSH_BYTES = 16 << 20;

    private final SpoolDirectory directory;
    private final IndexFiles indexFiles;
    private final SpoolIndex identity;
    private final SpoolLog log;
    private final StdinConsumer stdinConsumer;
    private final long capacityBytes;
    private final ArrayDeque<Segment> segments = new ArrayDeque<>();
    private final ArrayDeque<Long> recentEndOffsets = new ArrayDeque<>();
    private final long restoredEndOffset;
    private boolean isInputClosed;
    private boolean isIndexStale;
    private boolean isReserveEnabled;

    Spool(SpoolDirectory directory, String clusterId, String feedName, long capacityBytes) throws IOException {
        this.directory = directory;
        this.capacityBytes = capacityBytes;
        indexFiles = new IndexFiles(directory);
        SpoolIndex index = indexFiles
                .readIndex()
                .orElseGet(() -> SpoolIndex.newBuilder()
                        .setClusterId(clusterId)
                        .setFeedName(feedName)
                        .setRecorderId(new SecureRandom().nextLong() | 1)
                        .build());
        if (!index.getClusterId().equals(clusterId) || !index.getFeedName().equals(feedName)) {
            throw new IOException("the spool directory %s belongs to %s in cluster %s; each feed needs its own"
                    .formatted(directory.getPath(), index.getFeedName(), index.getClusterId()));
        }
        long firstOffset = index.getSegmentsList().stream()
                .mapToLong(record -> record.getCheckpoint().getOffset())
                .min()
                .orElse(0);
        if (index.getSegmentsCount() == 0) {
            new SpoolLog(directory, 1, Long.MAX_VALUE - 1, 0).deleteAllFiles();
        }
        log = new SpoolLog(
                directory,
                Math.min(MAX_DATA_FILE_BYTES, capacityBytes / 8),
                firstOffset,
                index.getUnverifiedEndOffset());
        stdinConsumer = new StdinConsumer(directory, log);
        identity = index.toBuilder()
                .clearSegments()
                .setUnverifiedEndOffset(log.getUnverifiedEndOffset())
                .build();
        segments.addAll(SegmentRestorer.restoreSegments(log, index.getSegmentsList()));
        // A killed recorder may have left seconds of input in the page cache.
        log.syncBytes();
        restoredEndOffset = log.getEndOffset();
        trySaveIndex();
    }

    /** Appends bytes of a pipe or socket on stdin, and returns false if it took none. One thread may call it. */
    boolean appendFromStdin() throws IOException {
        return stdinConsumer.appendBytes();
    }

    Path getPath() {
        return directory.getPath();
    }

    SpoolLog getLog() {
        return log;
    }

    String getFeedName() {
        return identity.getFeedName();
    }

    long getRecorderId() {
        return identity.getRecorderId();
    }

    long getCapacityBytes() {
        return capacityBytes;
    }

    /** Returns the segment that receives the input. */
    synchronized @Nullable Segment findLiveSegment() {
        Segment segment = segments.peekLast();
        return segment == null || segment.record.hasEndOffset() ? null : segment;
    }

    synchronized long getUnacknowledgedBytes() {
        return log.getEndOffset() - getAcknowledgedOffset();
    }

    private synchronized long getAcknowledgedOffset() {
        Segment segment = findFirstSegment();
        return segment == null ? log.getEndOffset() : segment.acknowledgedOffset;
    }

    /**
     * Syncs the spool if {@code isClusterLate}, or if bytes that arrived at least {@link #SYNC_AGE_CALL_COUNT} calls ago are not
     * acknowledged. While the cluster acknowledges promptly, the spool is therefore never synced. Only one thread may call it.
     */
    void syncOldInput(boolean isClusterLate) throws IOException {
        recentEndOffsets.add(log.getEndOffset());
        boolean hasBacklog =
                recentEndOffsets.size() > SYNC_AGE_CALL_COUNT && recentEndOffsets.remove() > getAcknowledgedOffset();
        if ((isClusterLate || hasBacklog) && log.getEndOffset() > log.getSyncedOffset()) {
            log.syncBytes();
        }
    }

    /** Returns whether bytes are ready for the cluster, as opposed to the start of a frame. */
    boolean hasFlushTarget() {
        return hasFlushTargetAfter(-1);
    }

    /** Returns whether some of this process's input is ready for the cluster. */
    boolean hasNewFlushTarget() {
        return hasFlushTargetAfter(restoredEndOffset);
    }

    private synchronized boolean hasFlushTargetAfter(long offset) {
        return segments.stream()
                .anyMatch(segment -> !segment.flushTargets.isEmpty()
                        && segment.flushTargets.getLast().offset() > offset);
    }

    synchronized List<Segment> listSegments() {
        return List.copyOf(segments);
    }

    /**
     * The reserve extends the limits of {@link #hasSpace}. It is for a standby, which can upload its backlog only after it has
     * read a key frame.
     */
    synchronized void setReserveEnabled(boolean isEnabled) {
        isReserveEnabled = isEnabled;
    }

    /** A backlog leaves space on the disk, because a copy-on-write file system needs some to overwrite the index. */
    synchronized boolean hasSpace() {
        long reserveBytes = isReserveEnabled ? Math.min(capacityBytes, MAX_RESERVE_BYTES) : 0;
        int maxSegmentCount = isReserveEnabled ? 2 * MAX_SEGMENT_COUNT : MAX_SEGMENT_COUNT;
        int minUsableBytes = isReserveEnabled ? MIN_USABLE_DISK_BYTES_WITH_RESERVE : MIN_USABLE_DISK_BYTES;
        return log.getStoredBytes() + SpoolLog.MAX_APPEND_BYTES - reserveBytes <= capacityBytes
                && segments.size() < maxSegmentCount
                && !(hasFlushTarget() && directory.getUsableBytes() < minUsableBytes);
    }

    /** Returns whether the spool is full although it has nothing for the cluster. */
    synchronized boolean isFullWithoutBacklog() {
        return segments.size() <= 1 && !hasFlushTarget() && !hasSpace();
    }

    synchronized Segment addSegment(SegmentRecord.Builder record) {
        var segment = new Segment(record.setCheckpoint(record.getStart()).build());
        segments.add(segment);
        isIndexStale = true;
        notifyAll();
        return segment;
    }

    /** Ends {@code segment} and adds its successor in one step. */
    synchronized Segment replaceLiveSegment(Segment segment, long endOffset, SegmentRecord.Builder successor) {
        endLiveSegment(segment, endOffset);
        return addSegment(successor);
    }

    /** Like {@link #replaceLiveSegment}, at an entry point that may need a replacement in {@code segment}. */
    synchronized Segment splitLiveSegment(Segment segment, EntryPoint entryPoint, SegmentRecord.Builder successor) {
        Segment nextSegment = replaceLiveSegment(segment, entryPoint.previousEndOffset(), successor);
        EntryPoint.Replacement replacement = entryPoint.previousEndReplacement();
        if (replacement != null) {
            SegmentRecord record = segment.record;
            segment.record = record.toBuilder()
                    .setEndReplacementOffset(replacement.offset())
                    .setEndReplacement(replacement.bytes())
                    .build();
            // A file may lack frames of its last fragment only if a restart knows the segment that has them.
            if (trySaveIndex()) {
                log.replaceBytes(replacement.offset(), replacement.bytes());
            } else {
                segment.record = record;
            }
        }
        return nextSegment;
    }

    /** A segment that is still a remainder is dropped. */
    synchronized void endLiveSegment(Segment segment, long endOffset) {
        if (segment.record.getIsRemainder()) {
            dropSegment(segment);
        } else {
            endSegment(segment, endOffset);
        }
    }

    private void endSegment(Segment segment, long endOffset) {
        changeRecord(segment, record -> record.setEndOffset(endOffset));
        if (!segment.isAcknowledged()) {
            FlushTarget last = segment.flushTargets.peekLast();
            addFlushTarget(
                    segment,
                    new FlushTarget(endOffset, last == null ? segment.record.getCheckpoint() : last.entryPoint()));
        }
    }

    synchronized void addFlushTarget(Segment segment, FlushTarget target) {
        if (target.offset() <= segment.recoveredOffset) {
            return;
        }
        if (segment.flushTargets.size() == MAX_FLUSH_TARGET_COUNT) {
            segment.flushTargets.removeLast();
        }
        segment.flushTargets.add(target);
        notifyAll();
    }

    synchronized void changeRecord(Segment segment, Consumer<SegmentRecord.Builder> change) {
        SegmentRecord.Builder record = segment.record.toBuilder();
        change.accept(record);
        segment.record = record.build();
        isIndexStale = true;
        notifyAll();
    }

    /** No segment is added or ended any more. */
    synchronized void closeInput() {
        isInputClosed = true;
        notifyAll();
    }

    synchronized boolean isDrained() {
        return isInputClosed && findFirstSegment() == null;
    }

    /** Returns the next segment to upload, or null after {@code timeout}. */
    @SuppressWarnings("WaitNotInLoop") // The caller polls.
    synchronized @Nullable Segment waitForSegment(Duration timeout) throws InterruptedException {
        if (findFirstSegment() == null && !isInputClosed) {
            wait(timeout.toMillis());
        }
        return findFirstSegment();
    }

    /** Returns the next offset to flush at, or null after {@code timeout} or if the segment is acknowledged. */
    @SuppressWarnings("WaitNotInLoop") // The caller polls.
    synchronized @Nullable FlushTarget waitForFlushTarget(Segment segment, Duration timeout)
            throws InterruptedException {
        if (segment.flushTargets.isEmpty() && !segment.isAcknowledged()) {
            wait(timeout.toMillis());
        }
        FlushTarget result = segment.flushTargets.peekFirst();
        for (FlushTarget target : segment.flushTargets) {
            if (target.offset() - segment.acknowledgedOffset <= MAX_MERGED_FLUSH_BYTES) {
                result = target;
            }
        }
        return result;
    }

    /**
     * Returns whether the segment has ended or has a flush target after {@code offset}, and otherwise waits briefly for
     * a change. The segment's file holds the input up to {@code offset}, so the flush targets in it are acknowledged.
     */
    @SuppressWarnings("WaitNotInLoop") // The caller polls.
    synchronized boolean waitForInputAfter(Segment segment, long offset, Duration timeout) throws InterruptedException {
        FlushTarget target = segment.flushTargets.peekLast();
        if (segment.record.hasEndOffset() || (target != null && target.offset() > offset)) {
            return true;
        }
        if (target != null) {
            acknowledgeFlush(segment, target);
        }
        wait(timeout.toMillis());
        return false;
    }

    synchronized void acknowledgeFlush(Segment segment, FlushTarget target) {
        segment.acknowledgedOffset = target.offset();
        segment.fallbackCheckpoint = target.fallback();
        segment.acknowledgedGroupBytes = target.offset() - target.entryPoint().getOffset();
        segment.flushTargets.removeIf(candidate -> candidate.offset() <= target.offset());
        if (target.entryPoint().getOffset() > segment.record.getCheckpoint().getOffset()) {
            segment.record = segment.record.toBuilder()
                    .setCheckpoint(target.entryPoint())
                    .build();
        }
        if (log.hasFileBefore(getFirstNeededOffset())) {
            trySaveIndex();
        }
    }

    /** Returns whether {@link #mayReleaseKeyFrame} can become true, because the disk can fill while no input arrives. */
    boolean needsFallback(long groupBytes) {
        return groupBytes > Math.min(capacityBytes / 4, MAX_DATA_FILE_BYTES);
    }

    /** Returns whether {@code groupBytes} of input since a key frame take a large share of the spool, or of the space on its disk. */
    private boolean mayReleaseKeyFrame(long groupBytes) {
        return groupBytes > capacityBytes / 4
                || (groupBytes > MAX_DATA_FILE_BYTES && groupBytes > directory.getUsableBytes());
    }

    /**
     * Moves the first segment's checkpoint from its key frame to its fallback if the spool or its disk is nearly full, and then
     * returns that segment. The free eighth takes the input while a restart uploads the frames since the key frame again.
     */
    synchronized @Nullable Segment releaseKeyFrameIfFull() {
        Segment segment = segments.peekFirst();
        SpoolPosition fallback = segment == null ? null : segment.fallbackCheckpoint;
        if (segment == null
                || fallback == null
                || !mayReleaseKeyFrame(segment.acknowledgedGroupBytes)
                || (log.getStoredBytes() + SpoolLog.MAX_APPEND_BYTES <= capacityBytes - capacityBytes / 8
                        && directory.getUsableBytes() >= MIN_USABLE_DISK_BYTES)) {
            return null;
        }
        if (segment.record.getIsRemainder() && directory.getUsableBytes() >= MIN_USABLE_DISK_BYTES_FOR_REMAINDER) {
            // The next input is read beyond the other limits, and may continue the stream from its key frame.
            return null;
        }
        segment.fallbackCheckpoint = null;
        changeRecord(segment, record -> record.setCheckpoint(fallback));
        if (segment.record.getIsRemainder()) {
            moveStart(segment, fallback);
        }
        trySaveIndex();
        return segment;
    }

    /** Lets {@link #releaseKeyFrameIfFull} move the start of a remainder to {@code fallback}, the end of the previous file. */
    synchronized void setRemainderFallback(Segment segment, SpoolPosition fallback) {
        segment.fallbackCheckpoint = fallback;
        segment.acknowledgedGroupBytes =
                fallback.getOffset() - segment.record.getCheckpoint().getOffset();
    }

    /** Makes a remainder a segment to upload. Its start is final then, because the uploader reads it without the lock. */
    synchronized void promoteRemainder(Segment segment) {
        segment.fallbackCheckpoint = null;
        changeRecord(segment, SegmentRecord.Builder::clearIsRemainder);
    }

    /** Returns the offset of the checkpoint, whose input stays in the spool until the next acknowledgement. */
    synchronized long pinCheckpoint(Segment segment) {
        segment.fallbackCheckpoint = null;
        return segment.record.getCheckpoint().getOffset();
    }

    synchronized void moveStart(Segment segment, SpoolPosition entryPoint) {
        segment.acknowledgedOffset = entryPoint.getOffset();
        segment.fallbackCheckpoint = null;
        changeRecord(segment, record -> record.setStart(entryPoint).setCheckpoint(entryPoint));
    }

    /** Detaches a segment from its file, whose lease is lost. Its next file starts at {@code entryPoint}. */
    synchronized void restartSegment(Segment segment, long recoveredOffset, SpoolPosition entryPoint)
            throws InterruptedException {
        moveStart(segment, entryPoint);
        segment.recoveredOffset = recoveredOffset;
        segment.flushTargets.removeIf(target -> target.offset() <= recoveredOffset);
        changeRecord(
                segment, record -> record.clearMaxWrittenOffset().clearFileId().clearFileFeedName());
        waitUntilIndexSaved();
    }

    synchronized void removeSegment(Segment segment) throws InterruptedException {
        dropSegment(segment);
        waitUntilIndexSaved();
    }

    private void dropSegment(Segment segment) {
        segments.remove(segment);
        isIndexStale = true;
    }

    /** Retries for as long as the disk is full or fails. {@link #saveIndexIfStale} reports the error meanwhile. */
    synchronized void waitUntilIndexSaved() throws InterruptedException {
        while (!trySaveIndex()) {
            wait(INDEX_RETRY_DELAY_MILLIS);
        }
    }

    /** After a failure the index is stale, and the next change or timer saves it. */
    synchronized boolean trySaveIndex() {
        try {
            saveIndex();
            return true;
        } catch (IOException _) {
            isIndexStale = true;
            return false;
        }
    }

    synchronized void saveIndexIfStale() throws IOException {
        if (isIndexStale) {
            saveIndex();
        }
    }

    /** Deletes the files of a spool that has no segment. */
    synchronized void deleteIfEmpty() throws IOException {
        if (segments.isEmpty()) {
            log.deleteAllFiles();
            directory.deleteFile(StdinConsumer.MARKER_NAME);
            indexFiles.deleteFiles();
            isIndexStale = false;
        }
    }

    private void saveIndex() throws IOException {
        SpoolIndex.Builder index = identity.toBuilder();
        segments.forEach(segment -> index.addSegments(segment.record));
        indexFiles.writeIndex(index.build());
        isIndexStale = false;
        log.deleteFilesBefore(getFirstNeededOffset());
    }

    /** A new stream is recognized only some bytes after its start, and the checkpoint may have passed that start. */
    private long getFirstNeededOffset() {
        return segments.stream()
                        .mapToLong(segment -> segment.record.getCheckpoint().getOffset())
                        .min()
                        .orElse(log.getEndOffset())
                - BoundaryScanner.MAX_STREAM_SIGNATURE_BYTES;
    }

    private @Nullable Segment findFirstSegment() {
        Segment segment = segments.peekFirst();
        return segment == null || segment.record.getIsRemainder() ? null : segment;
    }
}
