package io.leasefs.client.runtime;

import java.time.Duration;

/** Derives a timeout from the moving mean and deviation of observed latencies. Confined to one loop. */
public final class AdaptiveTimeout {
    private static final long MAX_NANOS = Duration.ofSeconds(10).toNanos();

    private final long minNanos;
    private long meanNanos;
    private long deviationNanos;

    public AdaptiveTimeout(Duration minTimeout) {
        this.minNanos = minTimeout.toNanos();
    }

    public void recordLatency(long latencyNanos) {
        long errorNanos = Math.min(latencyNanos, MAX_NANOS) - meanNanos;
        meanNanos += errorNanos / 16;
        deviationNanos += (Math.abs(errorNanos) - deviationNanos) / 16;
    }

    public long getMeanNanos() {
        return meanNanos;
    }

    /** Returns the timeout, doubled {@code backoffCount} times, and at most 10 s. */
    public long getTimeoutNanos(int backoffCount) {
        long timeoutNanos = Math.max(minNanos, 2 * meanNanos + 4 * deviationNanos);
        return Math.min(MAX_NANOS, timeoutNanos << Math.min(backoffCount, 10));
    }
}
