package io.leasefs.recorder;

import com.google.protobuf.ByteString;
import io.leasefs.media.ContainerFormat;
import io.leasefs.media.EntryPoint;
import io.leasefs.media.SplitListener.Warning;
import io.leasefs.recorder.ContinuationCheck.Decision;
import io.leasefs.recorder.Segment.FlushTarget;
import io.leasefs.recorder.wire.SegmentRecord;
import io.leasefs.recorder.wire.SpoolPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Appends the input to a {@link Spool}, divides it into segments, and sets their flush targets. Thread-safe. */
final class StreamSplitter {
    /** The stream that the input continues, and the segment that receives it. */
    private static final class LiveStream {
        final SegmentScanner scanner;
        Segment segment;
        SpoolPosition lastEntryPoint;

        /** The {@linkplain EntryPoint#getFlushOffset flush offset} of {@code lastEntryPoint}. */
        long entryBoundary;

        long lastTargetOffset;

        /** An earlier process received the stream, and this one's input may be another stream. */
        boolean isRestored;

        /** Set while a restored stream has new input that {@code scanner} must not get yet. */
        @Nullable
        ContinuationCheck check;

        LiveStream(Segment segment) {
            this.segment = segment;
            scanner = new SegmentScanner(segment.record);
            lastEntryPoint = segment.record.getCheckpoint();
            entryBoundary = lastEntryPoint.getOffset();
            lastTargetOffset = lastEntryPoint.getOffset();
        }
    }

    private final Spool spool;
    private final FileNames names;
    private final InstantSource wallClock;
    private final LongSupplier monotonicMillis;
    private final FlushSchedule schedule;
    private final long restoredEndOffset;
    private @Nullable LiveStream stream;
    private @Nullable Segment lastReportedSegment;
    private final Map<Warning, Segment> reportedSegmentsByWarning = new EnumMap<>(Warning.class);
    private long stopDeadlineMillis = Long.MAX_VALUE;
    private boolean isStopped;
    private volatile boolean hasNewKeyFrame;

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
        restoredEndOffset = spool.getLog().getEndOffset();
        Segment segment = spool.findLiveSegment();
        if (segment != null) {
            long restartOffset = segment.record.getRestartOffset();
            boolean isUndecided = segment.record.hasRestartOffset()
                    && restartOffset >= segment.record.getCheckpoint().getOffset();
            restoreStream(segment, isUndecided ? restartOffset : restoredEndOffset);
            // The scan of a backlog can take seconds, which are no pause of the input.
            schedule.recordInput(0, monotonicMillis.getAsLong());
        }
    }

    private void restoreStream(Segment segment, long restartOffset) throws IOException {
        var restoredStream = new LiveStream(segment);
        restoredStream.isRestored = true;
        stream = restoredStream;
        while (restoredStream.scanner.scanStoredBytes(spool.getLog(), restartOffset)) {
            handleScanResults(restoredStream);
            long offset =
                    isHeaderless(restoredStream) ? restoredStream.scanner.getBoundary() : restoredStream.entryBoundary;
            if (offset - restoredStream.lastTargetOffset >= SegmentRestorer.FLUSH_DISTANCE_BYTES
                    && !restoredStream.segment.record.getIsRemainder()) {
                addFlushTarget(restoredStream, offset);
            }
        }
        SegmentRecord record = restoredStream.segment.record;
        if (record.getIsRemainder()
                && record.getPreviousEndOffset() > record.getCheckpoint().getOffset()
                && record.getPreviousEndOffset() <= restoredStream.scanner.getOffset()) {
            spool.setRemainderFallback(
                    restoredStream.segment,
                    restoredStream.scanner.createPosition(record.getPreviousEndOffset(), record.getCheckpoint()));
        }
    }

    private void addFlushTarget(LiveStream live, long offset) {
        live.lastTargetOffset = offset;
        spool.addFlushTarget(live.segment, createFlushTarget(live, offset));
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
        boolean hasAdded = spool.appendFromStdin();
        runTimers();
        return hasAdded;
    }

    /** Scans the new bytes, and sets a flush target or completes a stop if either is due. A retry repeats nothing. */
    synchronized void runTimers() throws IOException {
        long nowMillis = monotonicMillis.getAsLong();
        scanNewBytes(nowMillis, false);
        releaseKeyFrameIfFull();
        LiveStream live = stream;
        if (stopDeadlineMillis != Long.MAX_VALUE
                && !isStopped
                && (live == null
                        || (live.segment.record.getIsRemainder() && live.check == null)
                        || nowMillis >= stopDeadlineMillis
                        || !schedule.mayKeyFrameFollow(live.scanner.getFormat(), nowMillis))) {
            stopAtOffset(live == null ? 0 : live.scanner.getBoundary());
        } else if (live != null
                && !live.segment.record.getIsRemainder()
                && (schedule.isFlushDue(nowMillis) || spool.isFullWithoutBacklog())) {
            // A full spool cannot wait for a key frame.
            boolean isBlocked = live.entryBoundary <= Math.max(live.lastTargetOffset, live.segment.recoveredOffset)
                    && spool.isFullWithoutBacklog();
            long offset = isBlocked
                            || schedule.mayFlushAtBoundary(
                                    live.scanner.getFormat(), live.scanner.hasMultiFragmentGroup(), nowMillis)
                    ? live.scanner.getBoundary()
                    : live.entryBoundary;
            if (offset > live.lastTargetOffset) {
                addFlushTarget(live, offset);
                schedule.recordFlush(nowMillis);
                reportUnsplittableInput(live);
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

    /**
     * If the spool is full and has nothing for the cluster, only the next boundary can make room. The input up to that boundary
     * is then read beyond the capacity, until {@link #exceedsSpool} applies.
     */
    synchronized boolean mayReadInput() {
        releaseKeyFrameIfFull();
        if (spool.hasSpace()) {
            return true;
        }
        LiveStream live = stream;
        if (live == null || (live.segment.record.getIsRemainder() && !hasNewInput())) {
            return spool.isFullWithoutBacklog();
        }
        return !exceedsSpool() && isFullWithoutBoundary(live);
    }

    /** Forces a boundary if the spool is full without one, and returns whether the input after the last one exceeds the capacity. */
    synchronized boolean exceedsSpool() {
        LiveStream live = stream;
        if (live == null
                || live.check != null
                || live.segment.record.getIsRemainder()
                || !isFullWithoutBoundary(live)) {
            return false;
        }
        if (getTailBytes(live) > spool.getCapacityBytes() * 3 / 8) {
            live.scanner.forceBoundary();
            handleScanResults(live);
        }
        return getTailBytes(live) > spool.getCapacityBytes() && isFullWithoutBoundary(live);
    }

    private boolean isFullWithoutBoundary(LiveStream live) {
        return live.scanner.getBoundary() <= Math.max(live.lastTargetOffset, live.segment.recoveredOffset)
                && spool.isFullWithoutBacklog();
    }

    private long getTailBytes(LiveStream live) {
        return spool.getLog().getEndOffset() - live.scanner.getBoundary();
    }

    /** Returns whether this process's input has reached a point from which its files can be played. */
    boolean hasNewKeyFrame() {
        return hasNewKeyFrame;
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
        scanNewBytes(monotonicMillis.getAsLong(), true);
        if (!isStopped && stream != null) {
            long endOffset = getStreamEndOffset(stream, isComplete && hasNewInput());
            boolean isReported = hasNewInput() && !stream.segment.record.getIsRemainder();
            discardedBytes = isReported ? stream.scanner.getOffset() - endOffset : 0;
            if (isReported && !isComplete && discardedBytes == 0 && stream.scanner.mayEndInsideFrame()) {
                SpoolingRecorder.reportUnconfirmedEnd();
            }
            promoteRemainder(stream);
            spool.endLiveSegment(stream.segment, endOffset);
            stream = null;
        }
        isStopped = true;
        spool.closeInput();
        spool.trySaveIndex();
        return discardedBytes;
    }

    /** Like {@link #endInput}, for a process that reads no input. A later recorder can still continue the stream. */
    synchronized void suspendInput() throws IOException {
        scanNewBytes(monotonicMillis.getAsLong(), true);
        long endOffset = 0;
        if (stream != null) {
            endOffset = getStreamEndOffset(stream, false);
            promoteRemainder(stream);
        }
        stopAtOffset(endOffset);
        endInput(false);
    }

    /** The index must have a segment for the next bytes before they leave the input. */
    private void prepareSegment() throws IOException {
        LiveStream live = stream;
        long offset = spool.getLog().getEndOffset();
        if (live == null) {
            stream = new LiveStream(spool.addSegment(createRecord(createPosition(offset), offset)));
        } else if (isHeaderless(live) && live.scanner.getBoundary() == offset && isRollOverDue(live)) {
            startSegment(live, new EntryPoint(offset, ByteString.EMPTY, false), false);
        }
        spool.saveIndexIfStale();
    }

    private boolean hasNewInput() {
        return spool.getLog().getEndOffset() > restoredEndOffset;
    }

    private void scanNewBytes(long nowMillis, boolean hasInputEnded) throws IOException {
        SpoolLog log = spool.getLog();
        LiveStream live = stream;
        for (; live != null && live.isRestored; live = stream) {
            Decision decision = !isStopped && live.scanner.getOffset() < log.getEndOffset()
                    ? examineNewInput(live, nowMillis, hasInputEnded)
                    : null;
            if (decision == null) {
                return;
            }
            if (decision.nextStart() == null) {
                continueStream(live);
            } else {
                replaceRestoredStream(live, decision.nextStart());
            }
        }
        if (live == null) {
            return;
        }
        handleScanResults(live);
        while (live.scanner.scanStoredBytes(log)) {
            handleScanResults(live);
            schedule.recordInput(live.scanner.getBoundary(), nowMillis);
            if (!hasNewKeyFrame && hasNewInput() && live.scanner.hasKeyFrame()) {
                hasNewKeyFrame = true;
                spool.setReserveEnabled(false);
            }
        }
    }

    private @Nullable Decision examineNewInput(LiveStream live, long nowMillis, boolean hasInputEnded)
            throws IOException {
        SpoolLog log = spool.getLog();
        long restartOffset = live.scanner.getOffset();
        ContinuationCheck check = live.check;
        if (check == null) {
            if (!live.scanner.isContinued(log)) {
                return Decision.createNewStream(restartOffset);
            }
            SpoolPosition restartPosition = live.scanner.createPosition(restartOffset, live.lastEntryPoint);
            if (restartPosition.getHeader().isEmpty()
                    || !(live.segment.record.getFollowsGap() || hasElements(live.scanner.getFormat()))) {
                return Decision.CONTINUATION;
            }
            check = new ContinuationCheck(
                    log,
                    live.segment.record.toBuilder()
                            .setCheckpoint(live.lastEntryPoint)
                            .build(),
                    restartPosition,
                    nowMillis);
            live.check = check;
        }
        if (check.getOffset() < log.getEndOffset()) {
            schedule.recordInput(live.scanner.getBoundary(), nowMillis);
        }
        Decision decision = check.examineInput(nowMillis, spool.isFullWithoutBacklog(), hasInputEnded);
        if (decision == null && live.segment.record.getRestartOffset() != restartOffset) {
            spool.changeRecord(live.segment, record -> record.setRestartOffset(restartOffset));
        }
        return decision;
    }

    private void replaceRestoredStream(LiveStream live, SpoolPosition start) throws IOException {
        long restartOffset = live.scanner.getOffset();
        if (start.getOffset() != restartOffset || !start.getHeader().isEmpty()) {
            System.err.printf(
                    "leasefs: input is missing in the spool, at or before offset %d; the next file continues at offset %d%n",
                    restartOffset, start.getOffset());
        }
        long streamStartOffset =
                start.getHeader().isEmpty() ? start.getOffset() : live.segment.record.getStreamStartOffset();
        long endOffset = getStreamEndOffset(live, false);
        promoteRemainder(live);
        Segment segment = spool.replaceLiveSegment(live.segment, endOffset, createRecord(start, streamStartOffset));
        if (start.getOffset() < restartOffset) {
            // The end of the spool may have another gap.
            restoreStream(segment, restartOffset);
        } else {
            stream = new LiveStream(segment);
        }
    }

    private static boolean hasElements(ContainerFormat format) {
        return format == ContainerFormat.FRAGMENTED_MP4 || format == ContainerFormat.MATROSKA;
    }

    private static SpoolPosition createPosition(long offset) {
        return SpoolPosition.newBuilder().setOffset(offset).build();
    }

    private void continueStream(LiveStream live) throws IOException {
        live.scanner.ignoreKeyFramesBeforeGap(spool.getLog());
        live.isRestored = false;
        live.scanner.checkNextFrameTime();
        live.check = null;
        if (live.segment.record.hasRestartOffset()) {
            spool.changeRecord(live.segment, SegmentRecord.Builder::clearRestartOffset);
        }
        if (live.segment.record.getIsRemainder()) {
            spool.changeRecord(live.segment, record -> record.setPeriodMillis(getCurrentPeriod()));
            spool.promoteRemainder(live.segment);
        }
    }

    private void handleScanResults(LiveStream live) {
        live.scanner.applyReplacements(spool.getLog(), Long.MAX_VALUE);
        live.scanner.applySplitReplacements(spool.getLog(), live.segment.record);
        for (Warning warning : live.scanner.drainWarnings()) {
            if (!live.segment.equals(reportedSegmentsByWarning.put(warning, live.segment))) {
                System.err.println("leasefs: " + describeWarning(warning));
            }
        }
        for (EntryPoint entryPoint : live.scanner.drainEntryPoints()) {
            if (entryPoint.offset() < live.lastEntryPoint.getOffset() && !entryPoint.isStreamStart()) {
                // The spool has released this key frame during its overlap.
                continue;
            }
            live.lastEntryPoint = SegmentScanner.convertToPosition(entryPoint);
            live.entryBoundary = entryPoint.getFlushOffset();
            schedule.recordEntryPoint(entryPoint.getFlushOffset(), monotonicMillis.getAsLong());
            SegmentRecord record = live.segment.record;
            if (entryPoint.offset() > record.getStart().getOffset()
                    && entryPoint.getFlushOffset() <= record.getPreviousEndOffset()
                    && !entryPoint.isStreamStart()) {
                spool.moveStart(live.segment, live.lastEntryPoint);
            }
            if (isStopped
                    || entryPoint.offset() <= live.segment.record.getStart().getOffset()) {
                continue;
            }
            isStopped = stopDeadlineMillis != Long.MAX_VALUE;
            boolean isRequired = live.scanner.takeRequiredSplit(entryPoint);
            if (isRequired || isStopped || isRollOverDue(live)) {
                startSegment(live, entryPoint, isRequired);
            }
        }
        if (live.scanner.hasLeadingFrames() && !live.segment.record.getHasLeadingFrames()) {
            spool.changeRecord(live.segment, record -> record.setHasLeadingFrames(true));
        }
    }

    private static String describeWarning(Warning warning) {
        return switch (warning) {
            case DEPENDENT_KEY_FRAME ->
                "the video has an open group of pictures or intra refresh; if a file starts at its last key frame, the"
                        + " frames next to that need both files";
            case SKIPPED_FRAMES ->
                "the video skips time at the restart; if the spool has lost input, the frames up to the next key frame can"
                        + " decode wrongly";
            case EMBEDDED_STREAM ->
                "the input has MP4 or Matroska after binary data; it is stored unchanged and rolls over at any byte, so its"
                        + " files do not play by themselves";
        };
    }

    /** Ends the last file at {@code endOffset}, and keeps a remainder from which the next recorder can continue. */
    private void stopAtOffset(long endOffset) {
        isStopped = true;
        LiveStream live = stream;
        if (live == null || live.segment.record.getIsRemainder()) {
            return;
        }
        SpoolPosition start = isHeaderless(live)
                ? live.lastEntryPoint.toBuilder().setOffset(endOffset).build()
                : live.lastEntryPoint;
        if (isHeaderless(live) && endOffset == spool.getLog().getEndOffset()) {
            spool.endLiveSegment(live.segment, endOffset);
            stream = null;
        } else {
            SegmentRecord.Builder remainder = createRecord(start, live.segment.record.getStreamStartOffset())
                    .setPreviousEndOffset(endOffset);
            if (live.segment.record.hasRestartOffset()) {
                remainder.setRestartOffset(live.segment.record.getRestartOffset());
            }
            live.segment = spool.replaceLiveSegment(live.segment, endOffset, remainder);
        }
    }

    private static long getStreamEndOffset(LiveStream live, boolean isComplete) {
        SegmentRecord record = live.segment.record;
        // A stop cuts a remainder at any offset, and a crash can leave a header without frames.
        boolean isCut = live.scanner.isTruncated()
                || record.getIsRemainder()
                || (live.isRestored
                        && hasElements(live.scanner.getFormat())
                        && live.scanner.getBoundary() <= record.getStreamStartOffset());
        return isComplete || !isCut ? live.scanner.getOffset() : live.scanner.getBoundary();
    }

    /** Makes a restored remainder a segment to upload if it has a boundary beyond its start and the previous file's end. */
    private void promoteRemainder(LiveStream live) {
        promoteRemainder(live, live.scanner.getBoundary());
    }

    private void promoteRemainder(LiveStream live, long boundary) {
        SegmentRecord record = live.segment.record;
        if (live.isRestored
                && record.getIsRemainder()
                && !record.getFollowsGap()
                && boundary > Math.max(record.getStart().getOffset(), record.getPreviousEndOffset())) {
            spool.promoteRemainder(live.segment);
        }
    }

    private void startSegment(LiveStream live, EntryPoint entryPoint, boolean isRequired) {
        SegmentRecord record = live.segment.record;
        if (record.getIsRemainder()) {
            // Only a restart scans a remainder. Its last stream stays a remainder, which the next input may continue.
            if (!isRequired || record.getFollowsGap()) {
                return;
            }
            promoteRemainder(live, entryPoint.previousEndOffset());
        }
        if (entryPoint.previousEndOffset() < entryPoint.offset()) {
            System.err.printf(
                    "leasefs: the encoder restarted inside a fragment or cluster; discarded %d bytes after the last container boundary%n",
                    entryPoint.offset() - entryPoint.previousEndOffset());
        }
        SpoolPosition start = SegmentScanner.convertToPosition(entryPoint);
        long streamStartOffset = entryPoint.isStreamStart() ? entryPoint.offset() : record.getStreamStartOffset();
        SegmentRecord.Builder successor = createRecord(start, streamStartOffset);
        if (record.getIsRemainder()) {
            successor.setIsRemainder(true);
            if (record.hasRestartOffset()) {
                successor.setRestartOffset(record.getRestartOffset());
            }
        }
        live.segment = spool.splitLiveSegment(live.segment, entryPoint, successor);
        live.lastEntryPoint = start;
        live.lastTargetOffset = start.getOffset();
    }

    private SegmentRecord.Builder createRecord(SpoolPosition start, long streamStartOffset) {
        boolean continuesStream = start.getOffset() != streamStartOffset;
        return SegmentRecord.newBuilder()
                .setHasLeadingFrames(continuesStream && stream != null && stream.scanner.hasLeadingFrames())
                .setPeriodMillis(getCurrentPeriod())
                .setStart(start)
                .setStreamStartOffset(streamStartOffset)
                .setIsRemainder(isStopped);
    }

    private FlushTarget createFlushTarget(LiveStream live, long offset) {
        if (isHeaderless(live)) {
            live.lastEntryPoint = live.scanner.createPosition(offset, live.lastEntryPoint);
            live.entryBoundary = offset;
        }
        boolean isKeyFrameDistant = spool.needsFallback(offset - live.lastEntryPoint.getOffset());
        return new FlushTarget(
                offset,
                live.lastEntryPoint,
                isKeyFrameDistant ? live.scanner.createPosition(offset, live.lastEntryPoint) : null);
    }

    /** The spool keeps the input from the checkpoint on, so the checkpoint must also advance in a stream without key frames. */
    private void releaseKeyFrameIfFull() {
        Segment segment = spool.releaseKeyFrameIfFull();
        if (segment == null) {
            return;
        }
        SpoolPosition checkpoint = segment.record.getCheckpoint();
        LiveStream live = stream;
        if (live != null && live.segment.equals(segment) && live.lastEntryPoint.getOffset() < checkpoint.getOffset()) {
            live.lastEntryPoint = checkpoint;
            live.entryBoundary = checkpoint.getOffset();
        }
        System.err.println(
                "leasefs: the spool has no space for the input since the last key frame; after a restart or a"
                        + " lost lease before the next one, the first frames of the next file do not play by themselves");
    }

    private void reportUnsplittableInput(LiveStream live) {
        if (isHeaderless(live) || live.isRestored || live.segment.equals(lastReportedSegment)) {
            return;
        }
        if (hasElements(live.scanner.getFormat())
                && live.scanner
                        .createPosition(0, live.lastEntryPoint)
                        .getHeader()
                        .isEmpty()) {
            System.err.println(
                    "leasefs: the input lacks its container header, so its files cannot roll over or be played");
            lastReportedSegment = live.segment;
        } else if (isRollOverDue(live) && schedule.isKeyFrameOverdue(monotonicMillis.getAsLong())) {
            System.err.println("leasefs: the next file is due, but the input has no key frame at which it could start");
            lastReportedSegment = live.segment;
        }
    }

    /** Returns whether a file can start at any offset. */
    private static boolean isHeaderless(LiveStream live) {
        return live.scanner.needsNoHeader(live.lastEntryPoint);
    }

    private boolean isRollOverDue(LiveStream live) {
        return !live.isRestored && getCurrentPeriod() != live.segment.record.getPeriodMillis();
    }

    private long getCurrentPeriod() {
        return names.getPeriod(wallClock.millis());
    }
}
