package io.leasefs.client.metadata;

import com.google.common.primitives.Longs;
import java.time.Duration;

/**
 * The wait after which a call is late, so that the client pings the metadata servers. It follows the leader's last response
 * time, because the pings of thousands of waiting clients would otherwise take most of a busy leader's capacity.
 */
final class ProbeDelay {
    static final long MIN_NANOS = Duration.ofMillis(150).toNanos();
    private static final long MAX_NANOS = Duration.ofSeconds(8).toNanos();
    private static final long MIN_SAMPLE_LIFETIME_NANOS = Duration.ofSeconds(2).toNanos();

    private long delayNanos = MIN_NANOS;
    private long expiryNanos = Long.MIN_VALUE;

    void recordResponse(long responseTimeNanos, long nowNanos) {
        delayNanos = Longs.constrainToRange(2 * responseTimeNanos, MIN_NANOS, MAX_NANOS);
        expiryNanos = nowNanos + 2 * delayNanos + MIN_SAMPLE_LIFETIME_NANOS;
    }

    void reset() {
        expiryNanos = Long.MIN_VALUE;
    }

    long getNanos(long nowNanos) {
        return nowNanos < expiryNanos ? delayNanos : MIN_NANOS;
    }

    /** Returns whether a recent response has taken over half of {@link #MIN_NANOS}. */
    boolean isLeaderSlow(long nowNanos) {
        return getNanos(nowNanos) > MIN_NANOS;
    }

    /** Returns the time between two pings of a leader that answers them, while a call has waited for {@code waitNanos}. */
    long getPingIntervalNanos(long waitNanos, long nowNanos) {
        return Longs.constrainToRange(waitNanos / 2, getNanos(nowNanos), MAX_NANOS);
    }
}
