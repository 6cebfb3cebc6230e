package io.leasefs.recorder;

import io.leasefs.media.ContainerFormat;
import java.time.Duration;

/**
 * Decides where a spooled recording is flushed. After a lost lease, the next file must start at the key frame before the
 * recovered length, and repeats the frames between the two. So by default a flush waits for a key frame.
 */
public final class FlushSchedule {
    public static final Duration DEFAULT_INTERVAL = Duration.ofSeconds(1);

    /** {@code mayFlushBetweenKeyFrames} states whether a flush that is due never waits for a key frame */
    public record Settings(Duration interval, boolean mayFlushBetweenKeyFrames) {}

    /** The cluster reports a recording as stalled after 10 s without a flush. */
    static final long MAX_KEY_FRAME_WAIT_MILLIS = 9000;

    private static final long MAX_IDLE_MILLIS = 2000;
    private static final int MIN_SINGLE_FRAGMENT_GROUP_COUNT = 2;

    private final Settings settings;
    private long lastFlushMillis;
    private long lastInputMillis;
    private long lastEntryPointMillis;
    private long lastBoundary;
    private int boundaryCountSinceEntryPoint;
    private int singleFragmentGroupCount;

    FlushSchedule(Settings settings, long nowMillis) {
        this.settings = settings;
        this.lastFlushMillis = nowMillis;
        this.lastInputMillis = nowMillis;
        this.lastEntryPointMillis = nowMillis;
    }

    void recordEntryPoint(long offset, long nowMillis) {
        lastEntryPointMillis = nowMillis;
        singleFragmentGroupCount = boundaryCountSinceEntryPoint <= 1 ? singleFragmentGroupCount + 1 : 0;
        boundaryCountSinceEntryPoint = 0;
        lastBoundary = offset;
    }

    void recordInput(long boundary, long nowMillis) {
        if (isInputIdle(nowMillis)) {
            // No key frame can arrive during a pause, so the pause is not part of the wait for one.
            lastEntryPointMillis = Math.min(nowMillis, lastEntryPointMillis + nowMillis - lastInputMillis);
        }
        if (boundary > lastBoundary) {
            lastBoundary = boundary;
            boundaryCountSinceEntryPoint++;
        }
        lastInputMillis = nowMillis;
    }

    void recordFlush(long nowMillis) {
        lastFlushMillis = nowMillis;
    }

    boolean isFlushDue(long nowMillis) {
        // A flush is due slightly early, so that jitter cannot make it skip a key frame that arrives once per flush
        // interval.
        return nowMillis - lastFlushMillis >= settings.interval().toMillis() * 9 / 10;
    }

    /**
     * Returns whether a flush that is due may be at the last boundary instead of the last entry point.
     *
     * @param hasMultiFragmentGroup also covers fragments that arrive in one read, which {@link #recordInput} counts as one
     */
    boolean mayFlushAtBoundary(ContainerFormat format, boolean hasMultiFragmentGroup, long nowMillis) {
        return settings.mayFlushBetweenKeyFrames()
                || isKeyFrameOverdue(nowMillis)
                || !isKeyFrameAwaited(format, hasMultiFragmentGroup, nowMillis);
    }

    boolean isKeyFrameOverdue(long nowMillis) {
        return nowMillis - lastEntryPointMillis >= MAX_KEY_FRAME_WAIT_MILLIS;
    }

    /** A stop relies on no prediction, because it can wait for the key frame itself. */
    boolean mayKeyFrameFollow(ContainerFormat format, long nowMillis) {
        return format != ContainerFormat.UNSTRUCTURED && !isInputIdle(nowMillis);
    }

    /** Returns false if the last boundary will be an entry point, or if no input arrives. */
    private boolean isKeyFrameAwaited(ContainerFormat format, boolean hasMultiFragmentGroup, long nowMillis) {
        return !isInputIdle(nowMillis)
                && switch (format) {
                    case UNSTRUCTURED -> false;
                    case MPEG_TS, MATROSKA -> true;
                    case FRAGMENTED_MP4 -> hasMultiFragmentGroup || !isBoundaryEntryPoint();
                };
    }

    private boolean isInputIdle(long nowMillis) {
        return nowMillis - lastInputMillis >= MAX_IDLE_MILLIS;
    }

    /** Predicts from the last groups of pictures whether the next fragment starts with a key frame. Matroska has no such
     * prediction, because its clusters also end by size. */
    private boolean isBoundaryEntryPoint() {
        return singleFragmentGroupCount >= MIN_SINGLE_FRAGMENT_GROUP_COUNT && boundaryCountSinceEntryPoint <= 1;
    }
}
