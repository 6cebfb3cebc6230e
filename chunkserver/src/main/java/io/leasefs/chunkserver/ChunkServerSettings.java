package io.leasefs.chunkserver;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * The rates and bounds of a chunk server.
 *
 * @param scrubPeriod the shortest time in which the scrubber verifies every sealed replica once
 * @param scrubBytesPerSecond the highest rate at which the scrubber reads
 * @param copyBytesPerSecond the highest rate at which the server receives copies
 * @param writeBufferBytes the unacknowledged packet bytes above which the server stops reading from writers
 * @param maxSegmentBytes the greatest size at which a shared log starts its next file
 * @param sliceReplicaCount the most replicas in one slice of a full report
 */
public record ChunkServerSettings(
        Duration scrubPeriod,
        long scrubBytesPerSecond,
        long copyBytesPerSecond,
        long writeBufferBytes,
        long maxSegmentBytes,
        int sliceReplicaCount) {

    public static final ChunkServerSettings DEFAULT =
            new ChunkServerSettings(Duration.ofDays(21), 16 << 20, 64 << 20, 128 << 20, 1 << 30, 16_384);

    public ChunkServerSettings {
        checkArgument(
                scrubPeriod.compareTo(Duration.ofSeconds(1)) >= 0 && scrubPeriod.compareTo(Duration.ofDays(3650)) <= 0,
                "scrub period must be between 1s and 3650d");
        checkRate("scrub rate", scrubBytesPerSecond);
        checkRate("copy rate", copyBytesPerSecond);
    }

    private static void checkRate(String name, long bytesPerSecond) {
        checkArgument(
                bytesPerSecond >= 1 << 10 && bytesPerSecond <= 1L << 40,
                "%s must be between 1KiB and 1TiB per second, got %s bytes",
                name,
                bytesPerSecond);
    }

    public ChunkServerSettings withScrubPeriod(Duration period) {
        return new ChunkServerSettings(
                period, scrubBytesPerSecond, copyBytesPerSecond, writeBufferBytes, maxSegmentBytes, sliceReplicaCount);
    }

    public ChunkServerSettings withSliceReplicaCount(int count) {
        return new ChunkServerSettings(
                scrubPeriod, scrubBytesPerSecond, copyBytesPerSecond, writeBufferBytes, maxSegmentBytes, count);
    }
}
