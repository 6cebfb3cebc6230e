package io.leasefs.chunkserver;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.chunkserver.store.journal.Journal;
import java.time.Duration;

/**
 * The rates and bounds of a chunk server.
 *
 * @param scrubPeriod the shortest time in which the scrubber verifies every sealed replica once
 * @param scrubBytesPerSecond the highest rate at which the scrubber reads from each disk
 * @param copyBytesPerSecond the highest rate at which the server receives copies
 * @param writeBufferBytes the unacknowledged packet bytes above which the windows of write streams are smallest
 * @param sliceReplicaCount the most replicas in one slice of a full report
 * @param heapBytes the maximum heap size, which bounds the number of replicas and the {@link BufferLimits}
 * @param journalBytes the size of the journals of all disks together, or 0 for the default
 */
public record ChunkServerSettings(
        Duration scrubPeriod,
        long scrubBytesPerSecond,
        long copyBytesPerSecond,
        long writeBufferBytes,
        int sliceReplicaCount,
        long heapBytes,
        long journalBytes) {
    /** A sealed replica takes up to 150 bytes. The rest is for start-up and for the garbage collector. */
    private static final int HEAP_BYTES_PER_REPLICA = 200;

    private static final long BASE_HEAP_BYTES = 256 << 20;

    /** The index caches and the buffer of a migration. */
    private static final long HEAP_BYTES_PER_DISK = 48 << 20;

    public static final ChunkServerSettings DEFAULT =
            new ChunkServerSettings(Duration.ofDays(21), 16 << 20, 64 << 20, 128 << 20, 16_384);

    public ChunkServerSettings {
        checkArgument(
                scrubPeriod.compareTo(Duration.ofSeconds(1)) >= 0 && scrubPeriod.compareTo(Duration.ofDays(3650)) <= 0,
                "scrub period must be between 1s and 3650d");
        checkRate("scrub rate", scrubBytesPerSecond);
        checkRate("copy rate", copyBytesPerSecond);
        checkJournalBytes(journalBytes);
    }

    public static void checkJournalBytes(long byteCount) {
        checkArgument(
                byteCount == 0 || (byteCount >= Journal.MIN_SIZE_BYTES && byteCount <= 1L << 40),
                "journal size must be between 128KiB and 1TiB, got %s bytes",
                byteCount);
    }

    /** Has the heap size of this process. */
    public ChunkServerSettings(
            Duration scrubPeriod,
            long scrubBytesPerSecond,
            long copyBytesPerSecond,
            long writeBufferBytes,
            int sliceReplicaCount) {
        this(
                scrubPeriod,
                scrubBytesPerSecond,
                copyBytesPerSecond,
                writeBufferBytes,
                sliceReplicaCount,
                Runtime.getRuntime().maxMemory(),
                0);
    }

    /** Returns the number of replicas at which a server with {@code diskCount} disks takes no more. */
    public long computeMaxReplicaCount(int diskCount) {
        long replicaBytes = Math.max(heapBytes / 4, heapBytes - BASE_HEAP_BYTES - diskCount * HEAP_BYTES_PER_DISK);
        return replicaBytes / HEAP_BYTES_PER_REPLICA;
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
                period,
                scrubBytesPerSecond,
                copyBytesPerSecond,
                writeBufferBytes,
                sliceReplicaCount,
                heapBytes,
                journalBytes);
    }

    public ChunkServerSettings withHeapBytes(long byteCount) {
        return new ChunkServerSettings(
                scrubPeriod,
                scrubBytesPerSecond,
                copyBytesPerSecond,
                writeBufferBytes,
                sliceReplicaCount,
                byteCount,
                journalBytes);
    }

    public ChunkServerSettings withJournalBytes(long byteCount) {
        return new ChunkServerSettings(
                scrubPeriod,
                scrubBytesPerSecond,
                copyBytesPerSecond,
                writeBufferBytes,
                sliceReplicaCount,
                heapBytes,
                byteCount);
    }

    public ChunkServerSettings withSliceReplicaCount(int count) {
        return new ChunkServerSettings(
                scrubPeriod, scrubBytesPerSecond, copyBytesPerSecond, writeBufferBytes, count, heapBytes, journalBytes);
    }
}
