package io.leasefs.client.runtime;

import io.leasefs.protocol.runtime.EventLoop;
import java.time.Duration;

/**
 * Derives a timeout from the moving mean and deviation of observed latencies. Both cover about the last 16 samples, or
 * the last 3 s if those have fewer samples, so that a client with a single feed notices an overload as soon as a busy
 * one. Confined to one loop.
 */
public final class AdaptiveTimeout {
    private static final long MAX_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long WINDOW_NANOS = Duration.ofSeconds(3).toNanos();
    private static final int MIN_SAMPLE_COUNT = 3;
    private static final int MAX_SAMPLE_COUNT = 16;

    private final EventLoop loop;
    private final long minNanos;
    private long lastSampleNanos;
    private long meanNanos;
    private long deviationNanos;

    public AdaptiveTimeout(EventLoop loop, Duration minTimeout) {
        this.loop = loop;
        this.minNanos = minTimeout.toNanos();
        this.lastSampleNanos = loop.getNanoTime();
    }

    public void recordLatency(long latencyNanos) {
        long intervalNanos = loop.getNanoTime() - lastSampleNanos;
        lastSampleNanos += intervalNanos;
        long sampleCount = Math.max(MIN_SAMPLE_COUNT, Math.min(MAX_SAMPLE_COUNT, WINDOW_NANOS / (intervalNanos + 1)));
        long errorNanos = Math.min(latencyNanos, MAX_NANOS) - meanNanos;
        meanNanos += errorNanos / sampleCount;
        deviationNanos += (Math.abs(errorNanos) - deviationNanos) / sampleCount;
    }

    /** Returns the timeout, doubled {@code backoffCount} times if that is positive, and at most 10 s. */
    public long getTimeoutNanos(int backoffCount) {
        long timeoutNanos = Math.max(minNanos, 2 * meanNanos + 4 * deviationNanos);
        return Math.min(MAX_NANOS, timeoutNanos << Math.max(0, Math.min(backoffCount, 10)));
    }
}
