package io.leasefs.benchmarks.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * The content of one file: each 8-byte word is a hash of the path and the word's index. It is incompressible,
 * differs between files and runs, and any range can be recomputed without storing it.
 */
public final class FeedData {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int READ_BUFFER_BYTES = 128 << 10;

    private final String path;
    private final long key;

    public FeedData(String path) {
        this.path = path;
        this.key = Hashing.farmHashFingerprint64().hashString(path, UTF_8).asLong();
    }

    /** Fills the start of {@code buffer} with the {@code length} bytes at file offset {@code offset}. */
    public void fillBuffer(long offset, byte[] buffer, int length) {
        int index = 0;
        for (; index < length && (offset + index) % Long.BYTES != 0; index++) {
            buffer[index] = computeByte(offset + index);
        }
        for (long wordIndex = (offset + index) / Long.BYTES; index <= length - Long.BYTES; index += Long.BYTES) {
            WORDS.set(buffer, index, computeWord(wordIndex++));
        }
        for (; index < length; index++) {
            buffer[index] = computeByte(offset + index);
        }
    }

    /**
     * Compares {@code input} to this content up to the end of the stream, and returns its length.
     *
     * @param progressListener receives the file offset after each read
     * @throws IOException if a byte differs
     */
    public long verifyStream(InputStream input, LongConsumer progressListener) throws IOException {
        byte[] actual = new byte[READ_BUFFER_BYTES];
        byte[] expected = new byte[READ_BUFFER_BYTES];
        long offset = 0;
        for (int count = input.read(actual); count >= 0; count = input.read(actual)) {
            progressListener.accept(offset + count);
            fillBuffer(offset, expected, count);
            int mismatchIndex = Arrays.mismatch(actual, 0, count, expected, 0, count);
            if (mismatchIndex >= 0) {
                throw new IOException("%s: wrong byte at offset %d".formatted(path, offset + mismatchIndex));
            }
            offset += count;
        }
        return offset;
    }

    private byte computeByte(long offset) {
        return (byte) (computeWord(offset / Long.BYTES) >>> (Byte.SIZE * (offset % Long.BYTES)));
    }

    /** The SplitMix64 generator at position {@code wordIndex}. */
    private long computeWord(long wordIndex) {
        long word = key + wordIndex * 0x9e3779b97f4a7c15L;
        word = (word ^ (word >>> 30)) * 0xbf58476d1ce4e5b9L;
        word = (word ^ (word >>> 27)) * 0x94d049bb133111ebL;
        return word ^ (word >>> 31);
    }
}
