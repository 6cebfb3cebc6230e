package io.leasefs.chunkserver;

/**
 * The limits of the buffers that a chunk server keeps outside its heap. Together they fit into its direct memory, which the JVM limits
 * to the heap size.
 *
 * @param writeBytes see {@link ChunkServerSettings#writeBufferBytes}. Streams fail at four times as much
 * @param readBytes the most bytes that running reads and unsent responses hold, for clients and again for copies
 * @param copyBytesPerDisk the requested and unwritten bytes of the copies to one disk, from which they request no more
 */
record BufferLimits(long writeBytes, long readBytes, long copyBytesPerDisk) {
    /** The sockets' buffers, and the first chunk of each arena of the allocator. */
    private static final long BASE_BYTES = 64 << 20;

    /** Three steps of destaging, and the window of one copy. */
    private static final long BYTES_PER_DISK = 32 << 20;

    /** The transport lets incomplete frames take this share of the direct memory. */
    private static final int FRAME_DIVISOR = 4;

    /** A packet retains the whole buffer in which it arrived, and the allocator's chunks are partly empty. */
    private static final double OVERHEAD_FACTOR = 1.5;

    /** Writes take 4 times 2 shares, reads 2 times 3, and the received copies 1. */
    private static final int SHARE_COUNT = 15;

    private static final long MIN_SHARE_BYTES = 2 << 20;
    private static final long MAX_SHARE_BYTES = 64 << 20;
    private static final long MIN_COPY_BYTES = 8 << 20;

    static BufferLimits computeLimits(ChunkServerSettings settings, int diskCount) {
        long heapBytes = settings.heapBytes();
        long usableBytes = heapBytes - heapBytes / FRAME_DIVISOR - BASE_BYTES - diskCount * BYTES_PER_DISK;
        long shareBytes =
                Math.clamp((long) (usableBytes / OVERHEAD_FACTOR / SHARE_COUNT), MIN_SHARE_BYTES, MAX_SHARE_BYTES);
        return new BufferLimits(
                Math.min(settings.writeBufferBytes(), 2 * shareBytes),
                3 * shareBytes,
                MIN_COPY_BYTES + shareBytes / diskCount);
    }
}
