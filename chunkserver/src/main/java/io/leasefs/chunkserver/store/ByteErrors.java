package io.leasefs.chunkserver.store;

/** Recognizes damage that is confined to one byte. */
public final class ByteErrors {

    private ByteErrors() {}

    /** Returns whether at most one of the four bytes of {@code difference} is not zero. */
    public static boolean isWithinOneByte(int difference) {
        return difference >>> (Integer.numberOfTrailingZeros(difference) & -Byte.SIZE) >>> Byte.SIZE == 0;
    }
}
