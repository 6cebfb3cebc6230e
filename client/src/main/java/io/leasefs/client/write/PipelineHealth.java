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
 *
 * <p>Both have a floor that follows the mean latency, because one stream has too few samples to know its tail. A hedge
 * below the highest floor is <i>early</i>. Early hedges have a budget, which bounds their cost on a jittery network.
 */
final class PipelineHealth {

    private static final long MIN_FLOOR_NANOS = Duration.ofMillis(24).toNanos();

    /** Suits hard disks. Creations, bulk writes and flushes without a leader never use a lower floor. */
    private static final long MAX_FLOOR_NANOS = Duration.ofMillis(80).toNanos();

    private static final int FLOOR_PER_MEAN_LATENCY = 4;
    private static final int MEAN_SAMPLE_COUNT = 4;

    /** The budget grows by one early hedge in this interval. */
    private static final long EARLY_HEDGE_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

    private static final long MAX_BUDGET_NANOS = 8 * EARLY_HEDGE_INTERVAL_NANOS;
    private static final long MAX_DELAY_NANOS = Duration.ofSeconds(10).toNanos();
    private static final double DECAY_NANOS = Duration.ofSeconds(6).toNanos();

    /** The factor by which the hedge delay is shortened or lengthened in special cases. */
    static final int DELAY_FACTOR = 4;

    private static final double HEDGE_BACKOFF_FACTOR = 1.5;

    private long meanLatencyNanos = MAX_FLOOR_NANOS / FLOOR_PER_MEAN_LATENCY;
    private long budgetNanos = MAX_BUDGET_NANOS;
    private long delayNanos = MAX_FLOOR_NANOS;
    private long probeDelayNanos = MIN_FLOOR_NANOS / 2;
    private long lastCommitNanos;
    private long lastAnswerNanos;

    PipelineHealth createCopy() {
        var copy = new PipelineHealth();
        copy.meanLatencyNanos = meanLatencyNanos;
        copy.delayNanos = delayNanos;
        copy.probeDelayNanos = probeDelayNanos;
        copy.lastCommitNanos = lastCommitNanos;
        return copy;
    }

    /** Records that a pipeline committed {@code latencyNanos} after its transfer, and returns whether that was within the delay. */
    boolean recordCommit(long nowNanos, long latencyNanos) {
        boolean isPrompt = latencyNanos < getLongDelayNanos();
        delayNanos = adaptDelay(delayNanos, getFloorNanos(), latencyNanos, nowNanos - lastCommitNanos);
        // A commit includes a round trip, and a healthy stream sends no probe that would lower the delay.
        probeDelayNanos = Math.min(
                Math.min(probeDelayNanos, delayNanos),
                adaptDelay(probeDelayNanos, MIN_FLOOR_NANOS / 2, latencyNanos, nowNanos - lastCommitNanos));
        budgetNanos = Math.min(MAX_BUDGET_NANOS, budgetNanos + Math.abs(nowNanos - lastCommitNanos));
        lastCommitNanos = nowNanos;
        return isPrompt;
    }

    /** Records the same latency, if a flush waited for it. */
    void recordFlushLatency(long latencyNanos) {
        meanLatencyNanos +=
                (Longs.constrainToRange(latencyNanos, 0, MAX_FLOOR_NANOS) - meanLatencyNanos) / MEAN_SAMPLE_COUNT;
    }

    void recordHedge(long waitNanos) {
        if (waitNanos < MAX_FLOOR_NANOS) {
            budgetNanos = Math.max(0, budgetNanos - EARLY_HEDGE_INTERVAL_NANOS);
        }
    }

    void recordAnswer(long nowNanos, long roundTripNanos) {
        probeDelayNanos =
                adaptDelay(getProbeDelayNanos(), MIN_FLOOR_NANOS / 2, roundTripNanos, nowNanos - lastAnswerNanos);
        lastAnswerNanos = nowNanos;
    }

    /** Moves a delay toward 1.5 times {@code latencyNanos}, quickly upward and slowly downward. */
    private static long adaptDelay(long nanos, long minNanos, long latencyNanos, long intervalNanos) {
        long sampleNanos = Longs.constrainToRange(
                latencyNanos * 3 / 2,
                minNanos,
                Math.min(DELAY_FACTOR * Math.max(nanos, MAX_FLOOR_NANOS / 2), MAX_DELAY_NANOS));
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
        long nanos = isFlush && !isLeaderAbsent
                ? Math.max(delayNanos, getFloorNanos())
                : getLongDelayNanos() * (isFlush ? 1 : DELAY_FACTOR) * (isLeaderAbsent ? DELAY_FACTOR : 1);
        return (long) (nanos * StrictMath.pow(HEDGE_BACKOFF_FACTOR, Math.min(hedgeCount, 8)));
    }

    /** Returns the wait after which a hedge without a target gets a new chunk. A first flush may just be one of thousands. */
    long computeCreationDelayNanos(long hedgeDelayNanos, boolean isSilent, boolean hasReserves) {
        return isSilent
                ? DELAY_FACTOR * getLongProbeDelayNanos()
                : Math.max(hedgeDelayNanos, MAX_FLOOR_NANOS) * (hasReserves ? 1 : 2);
    }

    /** Returns the wait after which a pipeline is probed although it is not late. A member has as long again to answer. */
    long getProbeDelayNanos() {
        return Math.max(probeDelayNanos, getFloorNanos() / 2);
    }

    /** Returns the probe delay for a pipeline that may still be connecting, or that carries a bulk write. */
    long getLongProbeDelayNanos() {
        return Math.max(probeDelayNanos, MAX_FLOOR_NANOS / 2);
    }

    /** Without a suspect, the next attempt is no more promising, and would add to an overload. */
    long getCreationTimeoutNanos(boolean isUrgent, boolean hasSuspect) {
        return isUrgent && hasSuspect ? 3 * getLongProbeDelayNanos() : 24 * getLongDelayNanos();
    }

    /** Returns the hedge delay at the highest floor. */
    long getLongDelayNanos() {
        return Math.max(delayNanos, MAX_FLOOR_NANOS);
    }

    private long getFloorNanos() {
        return budgetNanos < EARLY_HEDGE_INTERVAL_NANOS
                ? MAX_FLOOR_NANOS
                : Longs.constrainToRange(FLOOR_PER_MEAN_LATENCY * meanLatencyNanos, MIN_FLOOR_NANOS, MAX_FLOOR_NANOS);
    }
}
