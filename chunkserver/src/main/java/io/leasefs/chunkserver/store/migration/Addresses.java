package io.leasefs.chunkserver.store.migration;

import com.google.common.primitives.Ints;
import io.leasefs.protocol.disk.Disk;
import org.jspecify.annotations.Nullable;

/** A position in the log: a segment number in the high 32 bits and a byte position in the low 32 bits. */
final class Addresses {
    static final String DIRECTORY = "log";

    /** The address of packet bytes whose append record was lost. No file has its segment number. */
    static final long LOST_ADDRESS = createAddress(-1, 0);

    /** In the addresses of a replica, this segment number means its {@linkplain DedicatedFiles dedicated file}. */
    static final int DEDICATED_SEGMENT = 0;

    /** The rank of a replica without stored bytes, between the segments and the dedicated files. */
    static final long NO_FILE_RANK = 1L << 31;

    private static final String SEGMENT_SUFFIX = ".segment";

    private Addresses() {}

    static long createAddress(int segment, long position) {
        return (long) segment << Integer.SIZE | position;
    }

    static int getSegment(long address) {
        return (int) (address >>> Integer.SIZE);
    }

    static long getPosition(long address) {
        return Integer.toUnsignedLong((int) address);
    }

    /**
     * Returns the rank of the file with {@code address} in the order of the migration: the segments, and then the dedicated files.
     */
    static long getRank(long address, long serialNumber) {
        int segment = getSegment(address);
        return segment == DEDICATED_SEGMENT ? NO_FILE_RANK + 1 + serialNumber : segment;
    }

    static boolean isLost(long address) {
        return getSegment(address) < 0;
    }

    /** Rounds an address, a position or a length up to a multiple of the block size. */
    static long alignToBlock(long value) {
        return Math.ceilDiv(value, Disk.BLOCK_BYTES) * Disk.BLOCK_BYTES;
    }

    static String getSegmentPath(int segment) {
        return DIRECTORY + "/" + segment + SEGMENT_SUFFIX;
    }

    /** Returns the file that holds {@code address} of the replica with {@code serialNumber}. */
    static String getFilePath(long address, long serialNumber) {
        int segment = getSegment(address);
        return segment == DEDICATED_SEGMENT ? DedicatedFiles.getPath(serialNumber) : getSegmentPath(segment);
    }

    /** Returns the number in a segment's file name, or null for any other name. */
    static @Nullable Integer parseSegmentName(String name) {
        Integer segment = Ints.tryParse(name.replace(SEGMENT_SUFFIX, ""));
        return segment != null && segment > 0 && name.equals(segment + SEGMENT_SUFFIX) ? segment : null;
    }
}
