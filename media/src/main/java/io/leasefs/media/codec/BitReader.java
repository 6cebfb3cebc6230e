package io.leasefs.media.codec;

import java.nio.ByteBuffer;

/** Reads the fields of a NAL unit, and throws {@link java.nio.BufferUnderflowException} at its end. */
final class BitReader {
    private static final int EMULATION_PREVENTION_BYTE = 3;

    private final ByteBuffer bytes;
    private int zeroCount;
    private int currentByte;
    private int remainingBitCount;

    BitReader(ByteBuffer bytes) {
        this.bytes = bytes;
    }

    /** Returns the last 32 of the next {@code bitCount} bits. */
    int readBits(int bitCount) {
        int value = 0;
        for (int index = 0; index < bitCount; index++) {
            value = value << 1 | (readFlag() ? 1 : 0);
        }
        return value;
    }

    boolean readFlag() {
        if (remainingBitCount == 0) {
            currentByte = bytes.get();
            if (zeroCount >= 2 && currentByte == EMULATION_PREVENTION_BYTE) {
                zeroCount = 0;
                currentByte = bytes.get();
            }
            zeroCount = currentByte == 0 ? zeroCount + 1 : 0;
            remainingBitCount = Byte.SIZE;
        }
        return (currentByte >> --remainingBitCount & 1) != 0;
    }

    int readExpGolomb() {
        int zeroBitCount = 0;
        while (!readFlag()) {
            zeroBitCount++;
        }
        return (1 << zeroBitCount) - 1 + readBits(zeroBitCount);
    }

    void skipExpGolombs(int fieldCount) {
        for (int index = 0; index < fieldCount; index++) {
            readExpGolomb();
        }
    }
}
