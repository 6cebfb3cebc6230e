package io.leasefs.chunkserver.store.journal;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/**
 * Spaces the batches of a journal that many slow streams share. A sync costs about the same CPU and device time whatever it
 * covers, so a fast disk would otherwise spend thousands of them per second on one or two flushes each.
 *
 * <p>The interval grows with the number of replicas that were continued in the last second. A few streams that each
 * wait for their own sync, and files that are written in one piece, are therefore not delayed.
 */
final class CommitPacer {
    private static final long PERIOD_NANOS = 1_000_000_000;
    private static final int MIN_STREAM_COUNT = 32;
    private static final long INTERVAL_NANOS_PER_STREAM = 16_000;
    private static final long MAX_INTERVAL_NANOS = 10_000_000;

    private final LongOpenHashSet continuedSerialNumbers = new LongOpenHashSet();
    private long periodStartNanos;
    private long lastBatchNanos;
    private long intervalNanos;

    CommitPacer(long nowNanos) {
        periodStartNanos = nowNanos;
        lastBatchNanos = nowNanos;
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

    /** Returns how long the next batch should still wait, or a value of at most 0. */
    long computeDelayNanos(long nowNanos) {
        return lastBatchNanos + intervalNanos - nowNanos;
    }
}
