package io.leasefs.cli.record;

import io.leasefs.cli.record.Segment.FlushTarget;
import io.leasefs.cli.wire.SegmentRecord;
import io.leasefs.cli.wire.SpoolPosition;
import io.leasefs.client.recording.ContainerFormat;
import io.leasefs.client.recording.EntryPoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Appends the input to a {@link Spool}, divides it into segments, and sets their flush targets. Thread-safe. */
final class StreamSplitter {
    /** The stream that the input continues, and the segment that receives it. */
    private static final class LiveStream {
        final SegmentScanner scanner;
        Segment segment;
        SpoolPosition lastEntryPoint;
        long lastTargetOffset;

        /** An earlier process received the stream, and this one's input may be another stream. */
        boolean isRestored;

        LiveStream(Segment segment) {
            this.segment = segment;
            scanner = new SegmentScanner(segment.record);
            lastEntryPoint = segment.record.getCheckpoint();
            lastTargetOffset = lastEntryPoint.getOffset();
        }
    }

    private final Spool spool;
    private final FileNames names;
    private final InstantSource wallClock;
    private final LongSupplier monotonicMillis;
    private final FlushSchedule schedule;
    private @Nullable LiveStream stream;
    private long stopDeadlineMillis = Long.MAX_VALUE;
    private boolean isStopped;

    StreamSplitter(
            Spool spool,
            FileNames names,
            FlushSchedule.Settings flushSettings,
            InstantSource wallClock,
            LongSupplier monotonicMillis)
            throws IOException {
        this.spool = spool;
        this.names = names;
        this.wallClock = wallClock;
        this.monotonicMillis = monotonicMillis;
        this.schedule = new FlushSchedule(flushSettings, monotonicMillis.getAsLong());
        Segment segment = spool.findLiveSegment();
        if (segment != null) {
            var restoredStream = new LiveStream(segment);
            restoredStream.isRestored = true;
            stream = restoredStream;
            while (restoredStream.scanner.scanStoredBytes(spool.getLog())) {
                handleScanResults(restoredStream);
            }
        }
    }

    /** Stores the remaining bytes of {@code bytes}. If that fails, they are not consumed, and a retry continues. */
    synchronized void addBytes(ByteBuffer bytes) throws IOException {
        prepareSegment();
        spool.getLog().appendBytes(bytes);
        runTimers();
    }

    /** Stores some of the bytes that a pipe or socket on stdin has, and returns false if stdin must be read instead. */
    synchronized boolean addBytesFromStdin() throws IOException {
        if (isStopped) {
            return true;
        }
        prepareSegment();
        boolean hasAdded = spool.getLog().appendFromStdin();
        runTimers();
        return hasAdded;
    }

    /** Scans the new bytes, and sets a flush target or completes a stop if either is due. A retry repeats nothing. */
    synchronized void runTimers() throws IOException {
        long nowMillis = monotonicMillis.getAsLong();
        scanNewBytes(nowMillis);
        LiveStream live = stream;
        if (stopDeadlineMillis != Long.MAX_VALUE
                && !isStopped
                && (live == null
                        || live.isRestored
                        || nowMillis >= stopDeadlineMillis
                        || !schedule.isKeyFrameAwaited(live.scanner.getFormat(), nowMillis))) {
            stopAtBoundary();
        } else if (live != null && !live.segment.record.getIsRemainder() && schedule.isFlushDue(nowMillis)) {
            long offset = schedule.mayFlushAtBoundary(live.scanner.getFormat(), nowMillis)
                    ? live.scanner.getBoundary()
                    : live.lastEntryPoint.getOffset();
            if (offset > live.lastTargetOffset) {
                live.lastTargetOffset = offset;
                spool.addFlushTarget(live.segment, new FlushTarget(offset, selectCheckpoint(live, offset)));
                schedule.recordFlush(nowMillis);
            }
        }
        spool.saveIndexIfStale();
    }

    /**
     * Ends the last file at the next key frame, so that a recorder which continues the input starts with one. Without a
     * key frame in time, it ends at the last boundary.
     */
    synchronized void requestStop() {
        stopDeadlineMillis = monotonicMillis.getAsLong() + FlushSchedule.MAX_KEY_FRAME_WAIT_MILLIS;
    }

    /** Returns whether the bytes after the last boundary fill so much of the spool that no upload can make room. */
    synchronized boolean exceedsSpool() {
        return stream != null
                && spool.getLog().getEndOffset() - stream.scanner.getBoundary() > spool.getCapacityBytes() * 3 / 8;
    }

    synchronized boolean isStopped() {
        return isStopped;
    }

    /**
     * Ends the last segment, and returns the number of bytes after it.
     *
     * @param isComplete whether the stream cannot have been cut, so that a truncated end is kept too
     */
    synchronized long endInput(boolean isComplete) throws IOException {
        long discardedBytes = 0;
        scanNewBytes(monotonicMillis.getAsLong());
        if (!isStopped && stream != null) {
            discardedBytes = endStream(stream, isComplete && !stream.isRestored);
            stream = null;
        }
        isStopped = true;
        spool.closeInput();
        spool.saveIndexIfStale();
        return discardedBytes;
    }

    /** The index must have a segment for the next bytes before they leave the input. */
    private void prepareSegment() throws IOException {
        LiveStream live = stream;
        long offset = spool.getLog().getEndOffset();
        if (live == null) {
            stream = startStream(offset);
        } else if (isHeaderless(live) && live.scanner.getBoundary() == offset && isRollOverDue(live)) {
            startSegment(live, createPosition(offset), live.segment.record.getStreamStartOffset());
        }
        spool.saveIndexIfStale();
    }

    private void scanNewBytes(long nowMillis) throws IOException {
        LiveStream live = stream;
        if (live == null) {
            return;
        }
        SpoolLog log = spool.getLog();
        if (live.isRestored && !isStopped && live.scanner.getOffset() < log.getEndOffset()) {
            if (live.scanner.isContinued(log)) {
                continueStream(live);
            } else {
                LiveStream previous = live;
                live = startStream(previous.scanner.getOffset());
                stream = live;
                endStream(previous, false);
            }
        }
        handleScanResults(live);
        while (live.scanner.scanStoredBytes(log)) {
            handleScanResults(live);
            schedule.recordInput(live.scanner.getBoundary(), nowMillis);
        }
    }

    private LiveStream startStream(long offset) {
        return new LiveStream(addSegment(createPosition(offset), offset));
    }

    private static SpoolPosition createPosition(long offset) {
        return SpoolPosition.newBuilder().setOffset(offset).build();
    }

    private void continueStream(LiveStream live) {
        live.isRestored = false;
        if (live.segment.record.getIsRemainder()) {
            spool.changeRecord(live.segment, record -> record.clearIsRemainder().setPeriodMillis(getCurrentPeriod()));
        }
    }

    private void handleScanResults(LiveStream live) throws IOException {
        live.scanner.applyReplacements(spool.getLog());
        for (EntryPoint entryPoint : live.scanner.drainEntryPoints()) {
            live.lastEntryPoint = SegmentScanner.convertToPosition(entryPoint);
            schedule.recordEntryPoint(entryPoint.offset(), monotonicMillis.getAsLong());
            SegmentRecord record = live.segment.record;
            if (entryPoint.offset() > record.getStart().getOffset()
                    && entryPoint.offset() <= record.getPreviousEndOffset()
                    && !entryPoint.isStreamStart()) {
                spool.moveStart(live.segment, live.lastEntryPoint);
            }
            if (isStopped
                    || entryPoint.offset() <= live.segment.record.getStart().getOffset()) {
                continue;
            }
            isStopped = stopDeadlineMillis != Long.MAX_VALUE;
            if (entryPoint.isStreamStart()) {
                startSegment(live, live.lastEntryPoint, entryPoint.offset());
            } else if (isStopped || isRollOverDue(live)) {
                startSegment(live, live.lastEntryPoint, live.segment.record.getStreamStartOffset());
            }
        }
    }

    private void stopAtBoundary() {
        isStopped = true;
        LiveStream live = stream;
        if (live == null || live.segment.record.getIsRemainder()) {
            return;
        }
        long boundary = live.scanner.getBoundary();
        spool.endSegment(live.segment, boundary);
        SpoolPosition start = isHeaderless(live)
                ? live.lastEntryPoint.toBuilder().setOffset(boundary).build()
                : live.lastEntryPoint;
        if (isHeaderless(live) && boundary == spool.getLog().getEndOffset()) {
            stream = null;
        } else {
            live.segment = addSegment(start, live.segment.record.getStreamStartOffset());
            spool.changeRecord(live.segment, record -> record.setPreviousEndOffset(boundary));
        }
    }

    private long endStream(LiveStream live, boolean isComplete) {
        long streamEndOffset = live.scanner.getOffset();
        if (live.segment.record.getIsRemainder()) {
            spool.dropSegment(live.segment);
            return 0;
        }
        long endOffset = isComplete || !live.scanner.isTruncated() ? streamEndOffset : live.scanner.getBoundary();
        spool.endSegment(live.segment, endOffset);
        return live.isRestored ? 0 : streamEndOffset - endOffset;
    }

    private void startSegment(LiveStream live, SpoolPosition start, long streamStartOffset) {
        if (live.segment.record.getIsRemainder()) {
            return;
        }
        spool.endSegment(live.segment, start.getOffset());
        live.segment = addSegment(start, streamStartOffset);
        live.lastEntryPoint = start;
        live.lastTargetOffset = start.getOffset();
    }

    private Segment addSegment(SpoolPosition start, long streamStartOffset) {
        return spool.addSegment(SegmentRecord.newBuilder()
                .setPeriodMillis(getCurrentPeriod())
                .setStart(start)
                .setStreamStartOffset(streamStartOffset)
                .setIsRemainder(isStopped));
    }

    /**
     * The spool keeps the input from the checkpoint on, so the checkpoint must also advance in a stream without key
     * frames.
     */
    private SpoolPosition selectCheckpoint(LiveStream live, long flushOffset) {
        if (isHeaderless(live) || flushOffset - live.lastEntryPoint.getOffset() > spool.getCapacityBytes() / 4) {
            live.lastEntryPoint =
                    live.lastEntryPoint.toBuilder().setOffset(flushOffset).build();
        }
        return live.lastEntryPoint;
    }

    /** Returns whether a file can start at any offset. */
    private static boolean isHeaderless(LiveStream live) {
        return live.scanner.getFormat() == ContainerFormat.UNSTRUCTURED
                && live.lastEntryPoint.getHeader().isEmpty();
    }

    private boolean isRollOverDue(LiveStream live) {
        return !live.isRestored && getCurrentPeriod() != live.segment.record.getPeriodMillis();
    }

    private long getCurrentPeriod() {
        return names.getPeriod(wallClock.millis());
    }
}
