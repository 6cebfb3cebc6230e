package io.leasefs.recorder.split;

import io.leasefs.media.scan.ContainerFormat;
import io.leasefs.media.time.CaptureTimer;
import io.leasefs.media.time.TimeMark;
import io.leasefs.protocol.config.Units;
import io.leasefs.recorder.runtime.Notice;
import io.leasefs.recorder.runtime.RecorderLoop;
import io.leasefs.recorder.split.FilePlanner.Content;
import io.leasefs.recorder.split.InputScan.StreamEnd;
import io.leasefs.recorder.spool.Spool;
import io.leasefs.recorder.spool.SpoolSpace.Level;
import io.leasefs.recorder.wire.Checkpoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides the input in a {@link Spool} into {@link PlannedFile}s, and says when and where to flush them. The plan is not stored:
 * it follows from the input, its arrival times and the spool's progress. Confined to a loop.
 */
public final class StreamSplitter {
    /** The state of the input. Each state but {@link #OPEN} says how the scan finishes. */
    public enum InputState {
        OPEN,
        /** Input is read up to the next key frame, so that a recorder which continues it starts with one. */
        STOPPING,
        /** The last file ends at the last boundary, and the spool keeps the rest. */
        STOPPED,
        /** No more input is read, and the rest is unparsed. */
        ABANDONED,
        /** A pipe or socket has ended, and the rest is unparsed. */
        ENDED,
        /** A regular file has ended. */
        COMPLETE
    }

    /** Beyond this, the scan waits for the upload, and the input still goes to the spool. An entry takes about 200 bytes. */
    private static final int MAX_PLAN_ENTRY_COUNT = 2048;

    private static final int MAX_BLOCKS_PER_STEP = 32;

    /** The scanner takes a larger fragment or cluster for damage. */
    private static final long MAX_UNIT_BYTES = 257 << 20;

    private final RecorderLoop loop;
    private final Spool spool;
    private final SplitSettings settings;
    private final InputMonitor monitor;
    private final FlushSchedule schedule;
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(Spool.MAX_APPEND_BYTES);
    private InputScan scan;
    private InputState state = InputState.OPEN;
    private long stopOffset = Long.MAX_VALUE;
    private long stopDeadlineMillis;

    /** As of the last scan, so that each flush includes the bytes that the scanner withheld. */
    private boolean isFlushDue;

    private @Nullable PlannedFile overdueFile;

    public StreamSplitter(RecorderLoop loop, Spool spool, SplitSettings settings) {
        this.loop = loop;
        this.spool = spool;
        this.settings = settings;
        monitor = new InputMonitor(loop, settings, spool.getRestoredEndOffset());
        schedule = new FlushSchedule(loop, settings);
        scan = new InputScan(spool, settings, monitor, schedule);
    }

    public InputMonitor getMonitor() {
        return monitor;
    }

    public InputState getInputState() {
        return state;
    }

    public boolean needsInput() {
        return state == InputState.OPEN || state == InputState.STOPPING;
    }

    /** Returns whether no file is added or extended any more. */
    public boolean isFinished() {
        return scan.isFinished();
    }

    /** Returns whether the scan has passed all input in the spool. */
    public boolean isCaughtUp() {
        return scan.isFinished() || scan.isAtEndOfSpool();
    }

    /** Returns whether the scan waits for the upload of earlier input, which needs no further scan. */
    public boolean isScanBlocked() {
        PlannedFile file = findFirstFile();
        return file != null && file.hasTarget() && scan.getPlanner().countEntries() >= MAX_PLAN_ENTRY_COUNT;
    }

    public @Nullable PlannedFile findFirstFile() {
        return scan.getPlanner().findFirstFile();
    }

    Iterable<Checkpoint> getEntryPoints() {
        return scan.getPlanner().getEntryPoints();
    }

    /** Discards the input before {@code entryPoint}. No upload may run. */
    void discardInputBefore(Checkpoint entryPoint) {
        spool.setProgress(spool.getProgress().toBuilder()
                .setCheckpoint(scan.addCaptureTime(entryPoint))
                .setRecordedEndOffset(entryPoint.getOffset())
                .setUnparsedEndOffset(entryPoint.getOffset())
                .build());
        restartScan();
    }

    /** Plans the files again from the spool's progress. */
    public void restartScan() {
        scan = new InputScan(spool, settings, monitor, schedule);
        if (state == InputState.STOPPING) {
            scan.stopAtEntryPoint(stopOffset);
        }
        loop.requestStep();
    }

    public void recordInput() {
        schedule.recordInput();
    }

    /** Has no effect once the state needs no input. */
    public void setInputState(InputState nextState) {
        if (needsInput() && nextState != state) {
            state = nextState;
            stopOffset = spool.getEndOffset();
            stopDeadlineMillis = loop.getNowMillis() + FlushSchedule.MAX_KEY_FRAME_WAIT_MILLIS;
            scan.stopAtEntryPoint(state == InputState.STOPPING ? stopOffset : Long.MAX_VALUE);
        }
    }

    /** Scans some of the unscanned input, and finishes the scan if the input state says so. */
    public void scanInput() throws IOException {
        isFlushDue = schedule.isFlushDue();
        FilePlanner planner = scan.getPlanner();
        for (int count = 0; !isCaughtUp() && !isScanBlocked(); count++) {
            if (count == MAX_BLOCKS_PER_STEP) {
                loop.requestStep();
                break;
            }
            scan.scanNextBlock(buffer);
        }
        if (state == InputState.STOPPING
                && (scan.isFinished()
                        || (isCaughtUp() && scan.getFormat() == ContainerFormat.UNSTRUCTURED)
                        || schedule.isInputIdle()
                        || loop.checkDeadline(stopDeadlineMillis))) {
            setInputState(InputState.STOPPED);
        }
        if (scan.isFinished() || !scan.isAtEndOfSpool()) {
            return;
        }
        switch (state) {
            case OPEN, STOPPING -> {
                if (planner.getBoundary() < spool.getEndOffset()
                        && isFlushDue
                        && (planner.getContent() != Content.MEDIA
                                || settings.isVerbatim()
                                || schedule.mayFlushAtBoundary(scan.getFormat()))) {
                    scan.flushPendingBytes();
                }
            }
            case STOPPED -> scan.finishAtBoundary();
            case ABANDONED -> scan.finishAtEnd(StreamEnd.INTERRUPTED);
            case ENDED, COMPLETE -> {
                scan.finishAtEnd(state == InputState.ENDED ? StreamEnd.UNPROVEN : StreamEnd.COMPLETE);
                monitor.endInput();
            }
        }
        if (!isCaughtUp()) {
            loop.requestStep();
        }
    }

    /** Returns the offset up to which the first file is to be flushed now, or null if no flush is due. */
    public @Nullable FlushTarget findFlushTarget(Level level) {
        FilePlanner planner = scan.getPlanner();
        PlannedFile file = planner.findFirstFile();
        if (file == null || file.isEnded()) {
            return file == null ? null : file.findTarget(null);
        }
        long pendingBytes = planner.getBoundary() - file.getAcknowledgedOffset();
        boolean isUrgent = level != Level.AVAILABLE
                || isScanBlocked()
                || pendingBytes
                        >= Math.min(
                                PlannedFile.MAX_FLUSH_BYTES, spool.getSpace().getCapacityBytes() / 4);
        if (pendingBytes <= 0
                || !(isUrgent
                        || (isFlushDue
                                && schedule.mayFlushStreamStart(
                                        scan.getTimer().findUnsettledArrival(file.getAcknowledgedOffset()))))) {
            return null;
        }
        var boundary = new FlushTarget(planner.getBoundary(), planner.getCheckpoint());
        FlushTarget target =
                file.findTarget(isCaughtUp() && schedule.mayFlushAtBoundary(scan.getFormat()) ? boundary : null);
        // A full spool cannot wait for a key frame.
        return target == null && isCaughtUp() && level != Level.AVAILABLE ? boundary : target;
    }

    public void recordFlushStart() {
        schedule.recordFlush();
        isFlushDue = false;
        FilePlanner planner = scan.getPlanner();
        PlannedFile file = planner.findFirstFile();
        if (file != null
                && !file.isEnded()
                && !file.equals(overdueFile)
                && !settings.isCamera()
                && planner.getContent() == Content.MEDIA
                && planner.isRollOverDue(loop.getWallClockMillis())
                && schedule.isKeyFrameOverdue()) {
            overdueFile = file;
            loop.reportNotice(
                    Notice.Kind.KEY_FRAME_OVERDUE,
                    "the next file is due, but the input has no key frame at which it could start");
        }
    }

    /** Records that the cluster has the first file up to {@code target}, and returns whether that completes the file. */
    public boolean acknowledgeTarget(FlushTarget target) {
        Checkpoint checkpoint = scan.addCaptureTime(target.checkpoint());
        scan.getTimer().discardMarksBefore(Math.min(target.offset(), checkpoint.getOffset()));
        return scan.getPlanner().acknowledgeTarget(target, checkpoint);
    }

    /** Returns the capture time of the header of {@code file}, or null if it has no header or no time. */
    public @Nullable TimeMark findHeaderMark(PlannedFile file) {
        TimeMark mark = file.getHeader().isEmpty() ? null : scan.getTimer().findStartMark(file.getStartOffset());
        return mark != null && file.repeatsFrames() ? mark.withDiscontinuity() : mark;
    }

    /** Returns the capture times of the input that a flush of {@code file} at {@code target} adds, in offset order. */
    public List<TimeMark> listMarks(PlannedFile file, FlushTarget target) {
        long startOffset = file.getAcknowledgedOffset();
        TimeMark endMark = scan.getTimer().findEndMark(target.offset());
        if (file.isUnparsed() || endMark == null || startOffset >= target.offset()) {
            return List.of();
        }
        var marks = new ArrayList<>(scan.getTimer().listMarks(startOffset, endMark.offset()));
        if (startOffset == file.getStartOffset()
                && !file.getHeader().isEmpty()
                && !marks.isEmpty()
                && marks.getFirst().isKeyFrame()
                && marks.getFirst().offset() - startOffset <= CaptureTimer.MAX_TABLE_BYTES) {
            // The header has that mark.
            marks.removeFirst();
        }
        marks.add(endMark);
        return marks;
    }

    /**
     * Takes the next step to free a full spool whose input up to the last boundary is acknowledged. Returns whether more input
     * is that step, because only the next boundary can free space.
     */
    public boolean freeSpool(Level level) throws IOException {
        FilePlanner planner = scan.getPlanner();
        long boundary = planner.getBoundary();
        long tailBytes = spool.getEndOffset() - boundary;
        long checkpointOffset = spool.getProgress().getCheckpoint().getOffset();
        long capacityBytes = spool.getSpace().getCapacityBytes();
        boolean isDiskFull = level == Level.DISK_FULL;
        if (spool.hasFileBefore(checkpointOffset)) {
            spool.requestIndexSave();
        } else if (spool.hasFileBefore(boundary) && (isDiskFull || boundary - checkpointOffset > capacityBytes / 2)) {
            releaseKeyFrame();
        } else {
            if (isDiskFull || tailBytes > capacityBytes * 3 / 8) {
                scan.forceBoundary();
            }
            if (planner.getBoundary() == boundary) {
                long maxUnitBytes = settings.isVerbatim() ? MAX_UNIT_BYTES : capacityBytes;
                if (tailBytes == 0 || !(isDiskFull || tailBytes > maxUnitBytes)) {
                    return !isDiskFull;
                }
                monitor.reportUnplayableFile(("the spool has no space for the frame, fragment or cluster at offset %d,"
                                + " which has at least %s; it needs a larger --spool-size or more free disk space")
                        .formatted(boundary, Units.formatSize(tailBytes)));
                scan.skipToOffset(spool.getEndOffset());
            }
        }
        loop.requestStep();
        return false;
    }

    private void releaseKeyFrame() {
        Checkpoint checkpoint = scan.createBoundaryCheckpoint();
        if (scan.getPlanner().getContent() == Content.MEDIA) {
            loop.reportNotice(
                    Notice.Kind.KEY_FRAME_RELEASED,
                    "the spool has no space for the input since the last key frame; after a restart or a lost lease, the"
                            + " frames before the next one go to a " + FileNames.UNPARSED_SUFFIX + " file");
        }
        spool.setProgress(
                spool.getProgress().toBuilder().setCheckpoint(checkpoint).build());
        spool.requestIndexSave();
        if (!scan.getPlanner().hasLiveFile()) {
            // The next file would start at the released key frame.
            restartScan();
        }
    }
}
