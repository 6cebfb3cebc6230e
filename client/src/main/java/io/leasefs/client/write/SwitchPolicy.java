package io.leasefs.client.write;

import io.leasefs.client.runtime.AdaptiveTimeout;
import java.time.Duration;

/**
 * Decides when a writer leaves a pipeline that is late but not broken. Each switch costs a chunk for good, and adds
 * load, so three things keep overload from becoming a storm: the timeout follows the latency of all writers on the
 * loop, it doubles after a switch until acknowledgements are prompt again, and switches draw from a token bucket.
 */
final class SwitchPolicy {
    private static final int SWITCH_BURST_COUNT = 3;
    private static final long SWITCH_REFILL_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long MIN_SILENCE_NANOS = Duration.ofSeconds(1).toNanos();

    private final AdaptiveTimeout timeout;
    private int backoffCount;

    /** The time at which the token bucket is full again. */
    private long bucketFullNanos;

    SwitchPolicy(AdaptiveTimeout timeout, long nowNanos) {
        this.timeout = timeout;
        this.bucketFullNanos = nowNanos;
    }

    void recordAcknowledgement(long waitNanos) {
        if (waitNanos < timeout.getTimeoutNanos(0)) {
            backoffCount = Math.max(0, backoffCount - 1);
        }
        timeout.recordLatency(waitNanos);
    }

    boolean isLate(long waitNanos) {
        return waitNanos >= timeout.getTimeoutNanos(backoffCount);
    }

    /** Returns whether a pipeline has acknowledged nothing for so long that any other one is a better choice. */
    boolean isSilent(long waitNanos) {
        return waitNanos >= Math.max(MIN_SILENCE_NANOS, timeout.getTimeoutNanos(backoffCount + 2));
    }

    /** Takes a token, and returns whether there was one. */
    boolean tryStartSwitch(long nowNanos) {
        long debtNanos = Math.max(0, bucketFullNanos - nowNanos);
        if (debtNanos > (SWITCH_BURST_COUNT - 1) * SWITCH_REFILL_NANOS) {
            return false;
        }
        bucketFullNanos = nowNanos + debtNanos + SWITCH_REFILL_NANOS;
        backoffCount++;
        return true;
    }
}
