package io.leasefs.chunkserver.store.log;

import com.google.common.primitives.Ints;
import org.jspecify.annotations.Nullable;

/** A position in the log: a segment number in the high 32 bits and a byte position in the low 32 bits. */
final class Addresses {
    static final String DIRECTORY = "log";

    /** The address of packet bytes whose append record was lost. No file has its segment number. */
    static final long LOST_ADDRESS = createAddress(-1, 0);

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

    static String getSegmentPath(int segment) {
        return DIRECTORY + "/" + segment + SEGMENT_SUFFIX;
    }

    /** Returns the number in a segment's file name, or null for any other name. */
    static @Nullable Integer parseSegmentName(String name) {
        Integer segment = Ints.tryParse(name.replace(SEGMENT_SUFFIX, ""));
        return segment != null && segment > 0 && name.equals(segment + SEGMENT_SUFFIX) ? segment : null;
    }
}
