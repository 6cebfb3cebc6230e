package io.leasefs.cli.record;

import io.leasefs.client.recording.ContainerFormat;
import java.time.Duration;
import java.util.Optional;

/**
 * Decides where a spooled recording is flushed. After a lost lease, the next file must start at the key frame before the
 * recovered length, and repeats the frames between the two. So by default a flush waits for a key frame.
 */
final class FlushSchedule {
    static final Duration DEFAULT_INTERVAL = Duration.ofSeconds(1);

    /** Key frames that come once per interval must not miss their flush by jitter. */
    private static final long MIN_KEY_FRAME_INTERVAL_MILLIS = DEFAULT_INTERVAL.toMillis() * 9 / 10;

    static final long MAX_KEY_FRAME_WAIT_MILLIS = 5000;
    private static final long MAX_IDLE_MILLIS = 2000;

    private final Optional<Duration> fixedInterval;
    private long lastFlushMillis;
    private long lastInputMillis;
    private long lastBoundary;
    private int boundaryCountSinceEntryPoint;
    private boolean hasOneFragmentPerEntryPoint = true;

    FlushSchedule(Optional<Duration> fixedInterval, long nowMillis) {
        this.fixedInterval = fixedInterval;
        this.lastFlushMillis = nowMillis;
        this.lastInputMillis = nowMillis;
    }

    void recordEntryPoint(long offset) {
        hasOneFragmentPerEntryPoint = boundaryCountSinceEntryPoint <= 1;
        boundaryCountSinceEntryPoint = 0;
        lastBoundary = offset;
    }

    void recordInput(long boundary, long nowMillis) {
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
        return nowMillis - lastFlushMillis
                >= fixedInterval.map(Duration::toMillis).orElse(MIN_KEY_FRAME_INTERVAL_MILLIS);
    }

    /** Returns whether a flush that is due may be at the last boundary instead of the last entry point. */
    boolean mayFlushAtBoundary(ContainerFormat format, long nowMillis) {
        return fixedInterval.isPresent()
                || nowMillis - lastFlushMillis >= MAX_KEY_FRAME_WAIT_MILLIS
                || !isKeyFrameAwaited(format, nowMillis);
    }

    /** Returns false if the last boundary will be an entry point, or if no input arrives. */
    boolean isKeyFrameAwaited(ContainerFormat format, long nowMillis) {
        return !isInputIdle(nowMillis)
                && switch (format) {
                    case UNSTRUCTURED -> false;
                    case MPEG_TS -> true;
                    case FRAGMENTED_MP4, MATROSKA -> !isBoundaryEntryPoint();
                };
    }

    boolean isInputIdle(long nowMillis) {
        return nowMillis - lastInputMillis >= MAX_IDLE_MILLIS;
    }

    /** Predicts from the last group of pictures whether the next fragment starts with a key frame. */
    boolean isBoundaryEntryPoint() {
        return hasOneFragmentPerEntryPoint && boundaryCountSinceEntryPoint <= 1;
    }
}
