package io.leasefs.client.write;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.List;

/**
 * Decides when a pipeline is late, and which reserved chunk then receives the hedge. It performs no I/O and reads no
 * clock. journal/hedged-flush.md has the measurements behind the constants.
 *
 * <p>The hedge delay follows 1.5 times the time that winning pipelines took, quickly upward and slowly downward.
 * A fault that a hedge
 * escapes therefore does not raise it, while an overload of the whole cluster does, which ends the hedging.
 */
final class PipelineHealth {
    static final int NO_RESERVE = -1;

    private static final long MIN_DELAY_NANOS = Duration.ofMillis(80).toNanos();
    private static final long MAX_DELAY_NANOS = Duration.ofSeconds(10).toNanos();
    private static final double DECAY_NANOS = Duration.ofSeconds(6).toNanos();

    /** The ratio between the hedge delay and each of its shorter and longer variants. */
    private static final int DELAY_FACTOR = 4;

    private static final double HEDGE_BACKOFF_FACTOR = 1.5;

    /** A pipeline is also allowed the time that its bytes in flight take at 100 MB/s. */
    private static final long NANOS_PER_BYTE = 10;

    /**
     * What a writer waits for.
     *
     * @param hedgeCount the hedges that are in flight already
     * @param byteCount the unacknowledged bytes that the newest pipeline was sent
     * @param isFlush false for the back pressure and the close of a bulk write, which no deadline depends on
     * @param hasSuspect whether the newest pipeline has a suspect
     * @param isLeaderAbsent whether a spent reserve cannot be replaced
     */
    record Wait(int hedgeCount, long byteCount, boolean isFlush, boolean hasSuspect, boolean isLeaderAbsent) {}

    /**
     * A reserved chunk during a probe.
     *
     * @param isAnswered whether all members have answered, which proves that the writer itself is not cut off
     * @param mayShareCause whether it shares a member with a late pipeline whose probe is still in flight
     */
    record Reserve(boolean hasSuspect, boolean isAnswered, boolean mayShareCause) {}

    private long delayNanos = MIN_DELAY_NANOS;
    private long lastCommitNanos;

    /** Records that a pipeline committed {@code byteCount} bytes after {@code waitNanos}, and returns whether that was within the delay. */
    boolean recordCommit(long nowNanos, long waitNanos, long byteCount) {
        long latencyNanos = waitNanos - byteCount * NANOS_PER_BYTE;
        boolean isPrompt = latencyNanos < delayNanos;
        long sampleNanos = Longs.constrainToRange(
                latencyNanos * 3 / 2, MIN_DELAY_NANOS, Math.min(DELAY_FACTOR * delayNanos, MAX_DELAY_NANOS));
        double retainedShare =
                sampleNanos > delayNanos ? 0.5 : StrictMath.exp(-Math.abs(nowNanos - lastCommitNanos) / DECAY_NANOS);
        delayNanos = sampleNanos + (long) ((delayNanos - sampleNanos) * retainedShare);
        lastCommitNanos = nowNanos;
        return isPrompt;
    }

    /** Returns how long the newest pipeline may take before it is late. */
    long computeDelayNanos(Wait wait) {
        long nanos = wait.isFlush ? delayNanos : delayNanos * DELAY_FACTOR;
        nanos = (long) (nanos * StrictMath.pow(HEDGE_BACKOFF_FACTOR, wait.hedgeCount));
        if (wait.hasSuspect) {
            return nanos / DELAY_FACTOR;
        }
        return nanos * (wait.isLeaderAbsent ? 2 : 1) + wait.byteCount * NANOS_PER_BYTE;
    }

    /** Returns after how long the first member that has not answered a probe is a suspect. */
    long getProbeTimeoutNanos() {
        return delayNanos / 2;
    }

    /** Returns the wait after which earlier observations, of suspects or of slow creations, no longer count. */
    long getStallNanos() {
        return DELAY_FACTOR * delayNanos;
    }

    /**
     * Returns for how long a server stays a suspect, for a writer without a commit for {@code stallNanos}. In a small
     * cluster every pipeline may have an old suspect, so a long stall counts only those that were found during it.
     */
    long getSuspectAgeNanos(long stallNanos) {
        return stallNanos < getStallNanos()
                ? SuspectServers.MAX_AGE_NANOS
                : Math.min(stallNanos, SuspectServers.MAX_AGE_NANOS);
    }

    /** Returns the index of the reserve to hedge to now. Skipped reserves are lost, so it waits for the first good one. */
    static int chooseReserve(List<Reserve> reserves) {
        for (int index = 0; index < reserves.size(); index++) {
            Reserve reserve = reserves.get(index);
            if (!reserve.hasSuspect) {
                return reserve.isAnswered && !reserve.mayShareCause ? index : NO_RESERVE;
            }
        }
        return NO_RESERVE;
    }
}
