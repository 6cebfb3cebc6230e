package io.leasefs.recorder.split;

import io.leasefs.media.scan.ContainerFormat;
import io.leasefs.recorder.runtime.RecorderLoop;

/**
 * Decides when a recording is flushed, and where. After a lost lease, the next file must start at the key frame before the
 * recovered length, and repeats the frames between the two. So by default a flush waits for a key frame.
 */
final class FlushSchedule {
    /** The cluster reports a recording as stalled after 10 s without a flush. */
    static final long MAX_KEY_FRAME_WAIT_MILLIS = 9000;

    private static final long MAX_IDLE_MILLIS = 2000;
    private static final int MIN_SINGLE_FRAGMENT_GROUP_COUNT = 2;

    private final RecorderLoop loop;
    private final SplitSettings settings;
    private long lastFlushMillis;
    private long lastInputMillis;
    private long lastEntryPointMillis;
    private int groupUnitCount;
    private int singleFragmentGroupCount;

    FlushSchedule(RecorderLoop loop, SplitSettings settings) {
        this.loop = loop;
        this.settings = settings;
        lastFlushMillis = loop.getNowMillis();
        lastInputMillis = lastFlushMillis;
        lastEntryPointMillis = lastFlushMillis;
    }

    /** @param isOverlapping whether the previous file would end after the entry point, as inside a fragment */
    void recordEntryPoint(boolean isOverlapping) {
        lastEntryPointMillis = loop.getNowMillis();
        singleFragmentGroupCount = groupUnitCount == 1 && !isOverlapping ? singleFragmentGroupCount + 1 : 0;
        groupUnitCount = 0;
    }

    void recordUnit() {
        groupUnitCount++;
    }

    void recordInput() {
        long nowMillis = loop.getNowMillis();
        if (nowMillis - lastInputMillis >= MAX_IDLE_MILLIS) {
            // No key frame can arrive during a pause, so the pause is not part of the wait for one.
            lastEntryPointMillis = Math.min(nowMillis, lastEntryPointMillis + nowMillis - lastInputMillis);
        }
        lastInputMillis = nowMillis;
    }

    void recordFlush() {
        lastFlushMillis = loop.getNowMillis();
    }

    /** A flush is due slightly early, so that jitter cannot make it skip a key frame that arrives once per interval. */
    boolean isFlushDue() {
        return loop.checkDeadline(lastFlushMillis + settings.flushInterval().toMillis() * 9 / 10);
    }

    /**
     * The first frames of a stream can be a burst, whose capture times follow from the frames after it. So they wait for those, but like any
     * input for at most one flush interval.
     *
     * @param arrivalMillis the Unix time of the first frame, or 0 if the times are final
     */
    boolean mayFlushStreamStart(long arrivalMillis) {
        long ageMillis = loop.getWallClockMillis() - arrivalMillis;
        long delayMillis = Math.min(MAX_IDLE_MILLIS, settings.flushInterval().toMillis()) - ageMillis;
        return arrivalMillis == 0 || ageMillis < 0 || loop.checkDeadline(loop.getNowMillis() + delayMillis);
    }

    /** Returns whether a flush that is due may be at the last boundary instead of the last entry point. */
    boolean mayFlushAtBoundary(ContainerFormat format) {
        return settings.mayFlushBetweenKeyFrames()
                || (format == ContainerFormat.FRAGMENTED_MP4 && isBoundaryEntryPoint())
                || isInputIdle()
                || isKeyFrameOverdue();
    }

    boolean isKeyFrameOverdue() {
        return loop.checkDeadline(lastEntryPointMillis + MAX_KEY_FRAME_WAIT_MILLIS);
    }

    boolean isInputIdle() {
        return loop.checkDeadline(lastInputMillis + MAX_IDLE_MILLIS);
    }

    /**
     * Predicts from the last groups of pictures whether the next fragment starts with a key frame, which only that whole fragment
     * would prove. Matroska has no such prediction, because its clusters also end by size.
     */
    private boolean isBoundaryEntryPoint() {
        return singleFragmentGroupCount >= MIN_SINGLE_FRAGMENT_GROUP_COUNT && groupUnitCount <= 1;
    }
}
