package io.leasefs.client.read;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Limits the read-ahead of one reader. While responses are fast, a small limit hides their latency, and a large
 * one only evicts received bytes from the processor's cache. A disk, a long link or a slow consumer lets the last fast
 * response expire, which restores the full limit. Thread-safe.
 */
final class ReadAheadPolicy {
    /** At {@link #FAST_RESPONSE_NANOS} this allows 2 GB/s, which is about what one thread can receive. */
    private static final long SINGLE_THREAD_LIMIT_BYTES = 2 << 20;

    private static final long FAST_RESPONSE_NANOS = Duration.ofMillis(1).toNanos();
    private static final long EXPIRY_NANOS = Duration.ofMillis(20).toNanos();

    private final LongSupplier clock;
    private final long fullLimitBytes;
    private final BooleanSupplier isSingleThreaded;
    private volatile long lastFastResponseNanos;

    /** Unless {@code isSingleThreaded}, several loops receive a stream in parallel, and always need the full limit. */
    ReadAheadPolicy(LongSupplier nanoClock, long fullLimitBytes, BooleanSupplier isSingleThreaded) {
        this.clock = nanoClock;
        this.fullLimitBytes = fullLimitBytes;
        this.isSingleThreaded = isSingleThreaded;
        this.lastFastResponseNanos = nanoClock.getAsLong() - EXPIRY_NANOS;
    }

    void recordLatency(long latencyNanos) {
        if (latencyNanos < FAST_RESPONSE_NANOS) {
            lastFastResponseNanos = clock.getAsLong();
        }
    }

    long getLimitBytes() {
        return isSingleThreaded.getAsBoolean() && clock.getAsLong() - lastFastResponseNanos < EXPIRY_NANOS
                ? Math.min(fullLimitBytes, SINGLE_THREAD_LIMIT_BYTES)
                : fullLimitBytes;
    }
}
