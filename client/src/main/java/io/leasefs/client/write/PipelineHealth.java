package io.leasefs.client.write;

import com.google.common.primitives.Longs;
import java.time.Duration;

/**
 * Decides when a pipeline is probed, when it is late, and when a creation has failed. It performs no I/O
 * and reads no clock. journal/hedged-flush.md has the measurements behind the constants.
 *
 * <p>The hedge delay follows 1.5 times the time that winning pipelines took. A fault that a hedge escapes therefore does
 * not raise it, while an overload of the whole cluster does, which ends the hedging. The probe delay follows 1.5 times the
 * round trip of a probe, which involves no disk, so slow disks do not delay the detection of a silent server.
 */
final class PipelineHealth {

    private static final long MIN_DELAY_NANOS = Duration.ofMillis(80).toNanos();
    private static final long MIN_PROBE_DELAY_NANOS = MIN_DELAY_NANOS / 2;
    private static final long MAX_DELAY_NANOS = Duration.ofSeconds(10).toNanos();
    private static final double DECAY_NANOS = Duration.ofSeconds(6).toNanos();

    /** The factor by which the hedge delay is shortened or lengthened in special cases. */
    static final int DELAY_FACTOR = 4;

    private static final double HEDGE_BACKOFF_FACTOR = 1.5;

    private long delayNanos = MIN_DELAY_NANOS;
    private long probeDelayNanos = MIN_PROBE_DELAY_NANOS;
    private long lastCommitNanos;
    private long lastAnswerNanos;

    PipelineHealth createCopy() {
        var copy = new PipelineHealth();
        copy.delayNanos = delayNanos;
        copy.probeDelayNanos = probeDelayNanos;
        copy.lastCommitNanos = lastCommitNanos;
        return copy;
    }

    /** Records that a pipeline committed {@code latencyNanos} after its transfer, and returns whether that was within the delay. */
    boolean recordCommit(long nowNanos, long latencyNanos) {
        boolean isPrompt = latencyNanos < delayNanos;
        delayNanos = adaptDelay(delayNanos, MIN_DELAY_NANOS, latencyNanos, nowNanos - lastCommitNanos);
        probeDelayNanos = Math.min(probeDelayNanos, delayNanos);
        lastCommitNanos = nowNanos;
        return isPrompt;
    }

    void recordAnswer(long nowNanos, long roundTripNanos) {
        probeDelayNanos =
                adaptDelay(probeDelayNanos, MIN_PROBE_DELAY_NANOS, roundTripNanos, nowNanos - lastAnswerNanos);
        lastAnswerNanos = nowNanos;
    }

    /** Moves a delay toward 1.5 times {@code latencyNanos}, quickly upward and slowly downward. */
    private static long adaptDelay(long nanos, long minNanos, long latencyNanos, long intervalNanos) {
        long sampleNanos =
                Longs.constrainToRange(latencyNanos * 3 / 2, minNanos, Math.min(DELAY_FACTOR * nanos, MAX_DELAY_NANOS));
        double retainedShare = sampleNanos > nanos ? 0.5 : StrictMath.exp(-Math.abs(intervalNanos) / DECAY_NANOS);
        return sampleNanos + (long) ((nanos - sampleNanos) * retainedShare);
    }

    /**
     * Returns how long the newest pipeline may take after its transfer before it is late.
     *
     * @param isFlush false for bytes that no deadline depends on
     * @param isLeaderAbsent whether a spent reserve cannot be replaced
     */
    long computeDelayNanos(int hedgeCount, boolean isFlush, boolean isLeaderAbsent) {
        long nanos = delayNanos * (isFlush ? 1 : DELAY_FACTOR) * (isLeaderAbsent ? DELAY_FACTOR : 1);
        return (long) (nanos * StrictMath.pow(HEDGE_BACKOFF_FACTOR, Math.min(hedgeCount, 8)));
    }

    /** Returns the wait after which a hedge without a target gets a new chunk. A first flush may just be one of thousands. */
    long computeCreationDelayNanos(long hedgeDelayNanos, boolean isSilent, boolean hasReserves) {
        return isSilent ? DELAY_FACTOR * probeDelayNanos : hedgeDelayNanos * (hasReserves ? 1 : 2);
    }

    /** Returns the wait after which a pipeline is probed although it is not late. A member has as long again to answer. */
    long getProbeDelayNanos() {
        return probeDelayNanos;
    }

    /** Without a suspect, the next attempt is no more promising, and would add to an overload. */
    long getCreationTimeoutNanos(boolean isUrgent, boolean hasSuspect) {
        return isUrgent && hasSuspect ? 3 * probeDelayNanos : 24 * delayNanos;
    }
}
