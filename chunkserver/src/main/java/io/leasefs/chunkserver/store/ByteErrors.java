package io.leasefs.chunkserver.store;

/** Recognizes damage that is confined to one byte. */
public final class ByteErrors {
    private static final int REFLECTED_CRC32C_POLYNOMIAL = 0x82F63B78;

    private ByteErrors() {}

    /** Returns whether at most one of the four bytes of {@code difference} is not zero. */
    public static boolean isWithinOneByte(int difference) {
        return difference >>> (Integer.numberOfTrailingZeros(difference) & -Byte.SIZE) >>> Byte.SIZE == 0;
    }

    /**
     * Returns whether one wrong byte, in a message or in its CRC32C, explains a mismatch. For another error the result is true
     * with a probability of {@code messageBytes} / 2^24.
     *
     * @param syndrome the stored checksum XOR the computed one
     */
    public static boolean explainsChecksum(int syndrome, int messageBytes) {
        // A CRC is linear, so running its register backwards from the syndrome arrives at the error byte.
        int register = syndrome;
        for (int distance = 0; distance < messageBytes; distance++) {
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                register = register < 0 ? (register ^ REFLECTED_CRC32C_POLYNOMIAL) << 1 | 1 : register << 1;
            }
            if (register >>> Byte.SIZE == 0) {
                return true;
            }
        }
        return isWithinOneByte(syndrome);
    }
}
