package io.leasefs.chunkserver.store.journal;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/**
 * Spaces the batches of a journal that many slow streams share. A sync costs about the same CPU and device time whatever it
 * covers, so a fast disk would otherwise spend thousands of them per second on one or two flushes each.
 *
 * <p>The interval grows with the number of replicas that were continued in the last second. A few streams that each
 * wait for their own sync, and files that are written in one piece, are therefore not delayed.
 *
 * <p>Consecutive syncs take most of a hard disk's time. A journal on that disk therefore also pauses between them while it is filling up,
 * or while destaging falls behind many streams, whose syncs never leave a gap.
 */
final class CommitPacer {
    private static final long PERIOD_NANOS = 1_000_000_000;
    private static final int MIN_STREAM_COUNT = 32;
    private static final long INTERVAL_NANOS_PER_STREAM = 16_000;
    private static final long MAX_INTERVAL_NANOS = 10_000_000;

    private static final double MIN_PAUSE_FILL = 0.64;
    private static final double MAX_PAUSE_FILL = 0.8;

    /** Pauses of up to 50 ms leave destaging and reads over half of the disk. See journal/open-replicas.md. */
    private static final double MAX_SHORTAGE_PRESSURE = 0.5;

    private static final int MAX_PAUSE_FACTOR = 4;
    private static final long MAX_PAUSE_NANOS = 100_000_000;

    private final LongOpenHashSet continuedSerialNumbers = new LongOpenHashSet();
    private long periodStartNanos;
    private long lastBatchNanos;
    private long intervalNanos;
    private long pauseEndNanos;

    CommitPacer(long nowNanos) {
        periodStartNanos = nowNanos;
        lastBatchNanos = nowNanos;
        pauseEndNanos = nowNanos;
    }

    /** Records an append to a replica that has packets already. */
    void recordContinuation(long serialNumber) {
        continuedSerialNumbers.add(serialNumber);
    }

    void recordBatchStart(long nowNanos) {
        lastBatchNanos = nowNanos;
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            long streamCount = Math.max(0, continuedSerialNumbers.size() - MIN_STREAM_COUNT);
            intervalNanos = Math.min(streamCount * INTERVAL_NANOS_PER_STREAM, MAX_INTERVAL_NANOS);
            continuedSerialNumbers.clear();
            periodStartNanos = nowNanos;
        }
    }

    /**
     * Records the end of a batch of a journal on the data disk, of which {@code usedFraction} cannot be reused.
     *
     * @param shortage see {@link RecordQueue#getDestagingShortage}
     */
    void recordLocalBatchEnd(long nowNanos, double usedFraction, double shortage) {
        double pressure = Math.clamp((usedFraction - MIN_PAUSE_FILL) / (MAX_PAUSE_FILL - MIN_PAUSE_FILL), 0, 1);
        pressure = Math.max(pressure, intervalNanos > 0 ? shortage * MAX_SHORTAGE_PRESSURE : 0);
        pauseEndNanos = nowNanos
                + (long) (pressure * Math.min(MAX_PAUSE_FACTOR * (nowNanos - lastBatchNanos), MAX_PAUSE_NANOS));
    }

    /** Returns how long the next batch should still wait, or a value of at most 0. */
    long computeDelayNanos(long nowNanos) {
        return Math.max(lastBatchNanos + intervalNanos - nowNanos, pauseEndNanos - nowNanos);
    }
}
