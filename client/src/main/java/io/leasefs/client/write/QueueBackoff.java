package io.leasefs.client.write;

import java.time.Duration;

/**
 * Decides when a writer leaves a pipeline on which it waits for its turn. A feed leaves at once, because only that disk may be
 * overloaded, but ever more rarely. Any other stream would wait elsewhere too, and add to the load that it waits for. It performs no I/O
 * and reads no clock.
 */
final class QueueBackoff {
    private static final long MIN_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long MAX_INTERVAL_NANOS = Duration.ofSeconds(32).toNanos();

    private final long maxWaitNanos;
    private long intervalNanos;
    private long lastHedgeNanos;

    /** @param maxWaitNanos the wait after which any stream leaves */
    QueueBackoff(long maxWaitNanos) {
        this.maxWaitNanos = maxWaitNanos;
    }

    boolean allowsHedge(boolean isFeed, long waitNanos, long nowNanos) {
        return waitNanos >= maxWaitNanos
                || (isFeed && (intervalNanos == 0 || nowNanos - lastHedgeNanos >= intervalNanos));
    }

    void recordHedge(long nowNanos) {
        boolean isRepeated = nowNanos - lastHedgeNanos < 2 * MAX_INTERVAL_NANOS;
        intervalNanos = Math.max(MIN_INTERVAL_NANOS, isRepeated ? Math.min(2 * intervalNanos, MAX_INTERVAL_NANOS) : 0);
        lastHedgeNanos = nowNanos;
    }
}
