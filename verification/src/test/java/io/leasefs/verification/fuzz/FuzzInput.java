package io.leasefs.verification.fuzz;

import java.util.Arrays;
import java.util.List;

/** Reads a fuzzer's bytes as a sequence of choices. After the last byte, every choice is 0. */
public final class FuzzInput {
    private static final long[] BOUNDARY_VALUES = {
        0,
        1,
        -1,
        2,
        255,
        1 << 16,
        1 << 20,
        1 << 24,
        1 << 30,
        Integer.MAX_VALUE,
        Integer.MIN_VALUE,
        1L << 32,
        1L << 40,
        1L << 60,
        Long.MAX_VALUE,
        Long.MIN_VALUE
    };

    private final byte[] bytes;
    private int position;

    public FuzzInput(byte[] bytes) {
        this.bytes = bytes;
    }

    public boolean hasRemaining() {
        return position < bytes.length;
    }

    /** Returns a value in {@code [0, bound)}. */
    public int readIndex(int bound) {
        return (int) (readUnsigned(bound <= 1 << 8 ? 1 : bound <= 1 << 16 ? 2 : 4) % bound);
    }

    /** Returns true for one of {@code choiceCount} choices, and false after the last byte. */
    public boolean readChance(int choiceCount) {
        return readIndex(choiceCount) == choiceCount - 1;
    }

    public <T> T readElement(List<T> elements) {
        return elements.get(readIndex(elements.size()));
    }

    /** Returns up to {@code maxLength} bytes. */
    public byte[] readBytes(int maxLength) {
        int start = position;
        position += Math.min(maxLength, bytes.length - position);
        return Arrays.copyOfRange(bytes, start, position);
    }

    /** Returns a value near {@code value}, a value near a boundary, or any value. */
    public long mutateNumber(long value) {
        return switch (readIndex(6)) {
            case 0 -> value + readIndex(9) - 4;
            case 1 -> value ^ (1L << readIndex(64));
            case 2 -> readIndex(16);
            case 3 -> readUnsigned(Long.BYTES);
            default -> BOUNDARY_VALUES[readIndex(BOUNDARY_VALUES.length)] - (readChance(4) ? 1 : 0);
        };
    }

    /** Mutates a big-endian integer of 1, 4 or 8 bytes that starts in {@code [start, end)}. */
    public void mutateBytes(byte[] target, int start, int end) {
        int offset = start + readIndex(end - start);
        int width = Math.min(readElement(List.of(1, 4, 8)), target.length - offset);
        long value =
                mutateNumber(new FuzzInput(Arrays.copyOfRange(target, offset, offset + width)).readUnsigned(width));
        for (int index = width - 1; index >= 0; index--, value >>>= Byte.SIZE) {
            target[offset + index] = (byte) value;
        }
    }

    private long readUnsigned(int byteCount) {
        long value = 0;
        for (int index = 0; index < byteCount; index++) {
            value = value << Byte.SIZE | (hasRemaining() ? bytes[position++] & 0xFF : 0);
        }
        return value;
    }
}
