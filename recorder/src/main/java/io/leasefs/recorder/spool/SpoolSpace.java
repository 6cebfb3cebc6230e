package io.leasefs.recorder.spool;

import com.google.common.math.LongMath;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Compares the size of a spool with its capacity and with the free space of its disk. Confined to a loop. */
public final class SpoolSpace {
    public enum Level {
        AVAILABLE,
        /** The disk is nearly full, so input that waits for the cluster must not grow. */
        LOW,
        AT_CAPACITY,
        DISK_FULL
    }

    static final String RESERVE_NAME = "reserve";

    private static final int MIN_DATA_FILE_BYTES = 32 << 10;
    private static final int MAX_DATA_FILE_BYTES = 4 << 20;
    private static final int MIN_DATA_FILE_COUNT = 8;

    /** A backlog leaves this much free, because a copy-on-write file system needs space to overwrite the index. */
    private static final int FREE_DISK_BYTES = 64 << 20;

    /** What a backlog may use on a disk with less than {@link #FREE_DISK_BYTES}, so that a flush does not stop the input. */
    private static final int MIN_BACKLOG_BYTES = 4 << 20;

    private static final int RESERVE_BYTES = 4 << 20;
    private static final int MIN_APPEND_DISK_BYTES = 2 * Spool.MAX_APPEND_BYTES;
    private static final ByteBuffer ZEROS =
            ByteBuffer.allocateDirect(Spool.MAX_APPEND_BYTES).asReadOnlyBuffer();

    private final SpoolStorage storage;
    private final SpoolLog log;
    private final long capacityBytes;
    private long reservedBytes;
    private long dataFileBytes;

    SpoolSpace(SpoolStorage storage, SpoolLog log, long capacityBytes) {
        this.storage = storage;
        this.log = log;
        this.capacityBytes = capacityBytes;
        reservedBytes = storage.getFileLength(RESERVE_NAME);
    }

    public long getCapacityBytes() {
        return capacityBytes;
    }

    /** Returns the current level, after it has released the reserve file if the disk is almost full. */
    public Level measureLevel() {
        long storedBytes = log.getStoredBytes();
        long usableBytes = storage.getUsableBytes();
        if (reservedBytes > 0 && usableBytes < MIN_BACKLOG_BYTES) {
            releaseReserve();
            usableBytes = storage.getUsableBytes();
        }
        if (usableBytes < MIN_APPEND_DISK_BYTES) {
            return Level.DISK_FULL;
        }
        if (storedBytes + Spool.MAX_APPEND_BYTES > capacityBytes) {
            return Level.AT_CAPACITY;
        }
        return usableBytes < FREE_DISK_BYTES && storedBytes >= Math.min(MIN_BACKLOG_BYTES, usableBytes)
                ? Level.LOW
                : Level.AVAILABLE;
    }

    /** Only whole data files are deleted, so their size follows the space that the spool can get. */
    void prepareAppend() {
        if (log.prepareFile(dataFileBytes)) {
            long usableBytes = storage.getUsableBytes();
            dataFileBytes = Math.clamp(
                    Math.min(capacityBytes, LongMath.saturatedAdd(log.getStoredBytes(), usableBytes))
                            / MIN_DATA_FILE_COUNT,
                    MIN_DATA_FILE_BYTES,
                    MAX_DATA_FILE_BYTES);
            if (reservedBytes == 0
                    && usableBytes > 2L * FREE_DISK_BYTES
                    && usableBytes != Long.MAX_VALUE
                    && capacityBytes > FREE_DISK_BYTES) {
                allocateReserve();
            }
        }
    }

    void releaseReserve() {
        try {
            storage.deleteFile(RESERVE_NAME);
            reservedBytes = 0;
        } catch (IOException _) {
            // The next call of measureLevel tries again.
        }
    }

    /** The reserve lets the recording continue after another program has filled the disk. */
    private void allocateReserve() {
        reservedBytes = RESERVE_BYTES;
        try {
            for (int position = 0; position < RESERVE_BYTES; position += ZEROS.capacity()) {
                storage.writeFile(RESERVE_NAME, position, ZEROS);
            }
        } catch (IOException _) {
            releaseReserve();
        }
    }
}
