package io.leasefs.client.write;

import java.time.Duration;

/** Sizes a writer's reserve: enough chunks for 30 s at its observed rate, so that no flush waits for a leader. */
final class ReservePolicy {
    static final int MIN_RESERVE_COUNT = 2;
    private static final int MAX_RESERVE_COUNT = 32;
    private static final double RESERVE_NANOS = 30e9;
    private static final long MIN_SAMPLE_NANOS = Duration.ofMillis(500).toNanos();

    private final long chunkSizeBytes;
    private boolean hasSampleStart;
    private long sampleStartNanos;
    private long sampleStartOffset;
    private double bytesPerNano;

    ReservePolicy(long chunkSizeBytes) {
        this.chunkSizeBytes = chunkSizeBytes;
    }

    /** The estimate follows a rising rate at once, and a falling one gradually. */
    void recordProgress(long nowNanos, long acknowledgedOffset) {
        if (hasSampleStart) {
            if (nowNanos - sampleStartNanos < MIN_SAMPLE_NANOS) {
                return;
            }
            double sample = (double) (acknowledgedOffset - sampleStartOffset) / (nowNanos - sampleStartNanos);
            bytesPerNano = Math.max(sample, (3 * bytesPerNano + sample) / 4);
        }
        hasSampleStart = true;
        sampleStartNanos = nowNanos;
        sampleStartOffset = acknowledgedOffset;
    }

    int getReserveCount() {
        return Math.max(MIN_RESERVE_COUNT, countChunks((long) (bytesPerNano * RESERVE_NANOS)));
    }

    /** Returns how many chunks hold {@code byteCount}, up to the bound of the reserve. */
    int countChunks(long byteCount) {
        return byteCount <= 0 ? 0 : (int) Math.min(MAX_RESERVE_COUNT, (byteCount - 1) / chunkSizeBytes + 1);
    }
}
