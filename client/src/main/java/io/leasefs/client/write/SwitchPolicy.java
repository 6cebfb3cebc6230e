package io.leasefs.client.write;

import io.leasefs.client.runtime.AdaptiveTimeout;
import java.time.Duration;

/**
 * Decides when a writer leaves a pipeline that is not broken. Each switch costs a chunk for good, and adds load.
 *
 * <p>A server that sends nothing at all, not even the answer to a probe, is paused or cut off; an overloaded one keeps
 * sending. Silence therefore has a short timeout. Mere lateness has one that follows the latency of all writers on the
 * loop. Both double after a switch until acknowledgements are prompt again, and all switches draw from a token bucket.
 */
final class SwitchPolicy {
    private static final int SWITCH_BURST_COUNT = 3;
    private static final long SWITCH_REFILL_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long MIN_PROBE_WAIT_NANOS = Duration.ofMillis(30).toNanos();
    private static final long MIN_SILENCE_NANOS = Duration.ofMillis(100).toNanos();
    private static final long MIN_STALL_NANOS = Duration.ofSeconds(1).toNanos();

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

    /** Returns whether a wait is unusual enough for a probe, which takes more messages than a flush. */
    boolean needsProbe(long waitNanos, boolean hasUnresponsiveMember) {
        // The switches away from such a member raise the mean, which must not delay the remaining writers.
        return waitNanos >= Math.max(MIN_PROBE_WAIT_NANOS, hasUnresponsiveMember ? 0 : 4 * timeout.getMeanNanos());
    }

    long getSilenceTimeoutNanos() {
        return Math.max(MIN_SILENCE_NANOS, 2 * timeout.getMeanNanos()) << Math.min(backoffCount, 5);
    }

    boolean isLate(long waitNanos) {
        return waitNanos >= timeout.getTimeoutNanos(backoffCount);
    }

    /** Returns whether a pipeline has acknowledged nothing for so long that any other one is a better choice. */
    boolean isStalled(long waitNanos) {
        return waitNanos >= Math.max(MIN_STALL_NANOS, timeout.getTimeoutNanos(backoffCount + 2));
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
