package io.leasefs.chunkserver.store.journal;

import io.leasefs.protocol.disk.Disk;
import org.jspecify.annotations.Nullable;

/**
 * Where the journal of one disk should be, and how large.
 *
 * @param device null without {@code journal.directory}
 * @param totalBytes {@code journal.size}, which the server's disks share equally, or 0 for the default
 */
public record JournalOptions(@Nullable JournalDevice device, long totalBytes, int diskCount) {
    /** Lets a disk with 28 feeds sync most files only at their seal, and one with thousands of slow feeds each every few minutes. */
    private static final long DEFAULT_BYTES = 16L << 30;

    private static final int LARGE_DISK_DIVISOR = 1000;
    private static final long SMALL_DISK_BYTES = 1L << 30;
    private static final int SMALL_DISK_DIVISOR = 50;

    /** Returns the size of a journal on a device of {@code capacityBytes}. A default is a power of two, because a capacity can vary. */
    long computeSizeBytes(boolean isExternal, long capacityBytes) {
        long sizeBytes;
        if (totalBytes > 0 && isExternal == (device != null)) {
            sizeBytes = totalBytes / diskCount / Disk.BLOCK_BYTES * Disk.BLOCK_BYTES;
        } else if (isExternal) {
            sizeBytes = Math.min(DEFAULT_BYTES, Long.highestOneBit(capacityBytes / 2 / diskCount));
        } else {
            sizeBytes = Long.highestOneBit(Math.clamp(
                    capacityBytes / LARGE_DISK_DIVISOR,
                    Math.min(SMALL_DISK_BYTES, capacityBytes / SMALL_DISK_DIVISOR),
                    DEFAULT_BYTES));
        }
        return Math.max(Journal.MIN_SIZE_BYTES, sizeBytes);
    }
}
