package io.leasefs.chunkserver.store.log;

import java.time.Duration;

/**
 * Limits what bytes and records that no flush waits for may cost the flushes of a log. Both limits follow the measured
 * speed of the disk, and apply only while the log has flushes.
 */
final class BatchBudget {
    static final int MAX_BATCH_BYTES = 8 << 20;

    /** A hard disk transfers this in 13 ms. With less, nearly all the time of a bulk write would be its sync. */
    private static final int MIN_SLICE_BYTES = 2 << 20;

    private static final long SLICE_NANOS = Duration.ofMillis(8).toNanos();

    /** Twice the flush interval of a recording. */
    private static final long FLUSH_EXPIRY_NANOS = Duration.ofSeconds(2).toNanos();

    /**
     * Measured in durations of a batch. Most such waits end early, because a hard disk with 11 feeds starts a batch for
     * a flush within 4 durations.
     */
    private static final int LINGER_BATCH_COUNT = 5;

    private static final long MAX_LINGER_NANOS = Duration.ofMillis(200).toNanos();
    private static final int MAX_LINGERING_BYTES = 256 << 10;
    private static final int SAMPLE_COUNT = 8;

    private long lastFlushNanos;
    private long meanBatchNanos;
    private long sliceBytes = MIN_SLICE_BYTES;

    BatchBudget(long nowNanos) {
        lastFlushNanos = nowNanos - FLUSH_EXPIRY_NANOS;
    }

    void recordFlush(long nowNanos) {
        lastFlushNanos = nowNanos;
    }

    void recordBatch(int payloadBytes, long durationNanos) {
        meanBatchNanos += (durationNanos - meanBatchNanos) / SAMPLE_COUNT;
        if (payloadBytes >= MIN_SLICE_BYTES / 2) {
            long sample = payloadBytes * SLICE_NANOS / Math.max(durationNanos, 1);
            sliceBytes += (Math.clamp(sample, MIN_SLICE_BYTES, MAX_BATCH_BYTES) - sliceBytes) / SAMPLE_COUNT;
        }
    }

    /** Returns how many bulk bytes one batch may hold. */
    int getSliceBytes(long nowNanos) {
        return hasFlushes(nowNanos) ? (int) sliceBytes : MAX_BATCH_BYTES;
    }

    /** Returns how long {@code payloadBytes} that nobody waits for should wait to share the sync of a flush. */
    long getLingerNanos(long payloadBytes, long nowNanos) {
        return hasFlushes(nowNanos) && payloadBytes < MAX_LINGERING_BYTES
                ? Math.min(LINGER_BATCH_COUNT * meanBatchNanos, MAX_LINGER_NANOS)
                : 0;
    }

    private boolean hasFlushes(long nowNanos) {
        return nowNanos - lastFlushNanos < FLUSH_EXPIRY_NANOS;
    }
}
