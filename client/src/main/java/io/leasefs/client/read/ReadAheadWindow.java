package io.leasefs.client.read;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Sizes the read-ahead of one cursor by the rate at which it is consumed. A hard disk reaches its rate only with several
 * reads of 8 MiB queued. A slow consumer or link gains nothing from that memory, and neither does a cached file.
 */
final class ReadAheadWindow {
    private static final long BASE_BYTES = 8 << 20;
    private static final long SAMPLE_BYTES = 2 * BASE_BYTES;
    private static final long WINDOW_NANOS = Duration.ofMillis(400).toNanos();

    /** A shorter sample means more than 420 MB/s, which no hard disk delivers. */
    private static final long MIN_SAMPLE_NANOS = Duration.ofMillis(40).toNanos();

    private final LongSupplier clock;
    private final long maxBytes;
    private long sizeBytes = BASE_BYTES;
    private long sampleStartNanos;
    private long sampledBytes;

    ReadAheadWindow(LongSupplier nanoClock, long maxBytes) {
        this.clock = nanoClock;
        this.maxBytes = maxBytes;
        this.sampleStartNanos = nanoClock.getAsLong();
    }

    long getSizeBytes() {
        return Math.min(sizeBytes, maxBytes);
    }

    void recordConsumption(int byteCount) {
        sampledBytes += byteCount;
        if (sampledBytes >= SAMPLE_BYTES) {
            long elapsedNanos = clock.getAsLong() - sampleStartNanos;
            sizeBytes = elapsedNanos < MIN_SAMPLE_NANOS
                    ? BASE_BYTES
                    : Math.max(BASE_BYTES, sampledBytes * WINDOW_NANOS / elapsedNanos);
            sampleStartNanos += elapsedNanos;
            sampledBytes = 0;
        }
    }
}
