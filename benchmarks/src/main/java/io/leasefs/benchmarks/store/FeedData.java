package io.leasefs.benchmarks.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Random;
import java.util.function.LongConsumer;

/**
 * The content of one file: each block of 32 KiB is one random table, XORed with a hash of the path and the block's
 * index. No byte sequence repeats, so it is incompressible. It differs between files and runs, and any range can be
 * generated or checked at the speed of a memory copy without being stored.
 */
public final class FeedData {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int READ_BUFFER_BYTES = 128 << 10;
    private static final int BLOCK_BYTES = 32 << 10;
    private static final byte[] TABLE = createTable();

    private final String path;
    private final long key;

    public FeedData(String path) {
        this.path = path;
        this.key = Hashing.farmHashFingerprint64().hashString(path, UTF_8).asLong();
    }

    /** Fills the start of {@code buffer} with the {@code length} bytes at file offset {@code offset}. */
    public void fillBuffer(long offset, byte[] buffer, int length) {
        for (int index = 0; index < length; ) {
            int wordCount = countWholeWords(offset + index, length - index);
            if (wordCount == 0) {
                buffer[index] = computeByte(offset + index);
                index++;
            } else {
                fillWords(
                        buffer, index, (int) ((offset + index) % BLOCK_BYTES), wordCount, computeMask(offset + index));
                index += wordCount * Long.BYTES;
            }
        }
    }

    /** Throws unless {@code buffer} starts with the {@code length} bytes at file offset {@code offset}. */
    public void verifyBuffer(long offset, byte[] buffer, int length) throws IOException {
        for (int index = 0; index < length; ) {
            int wordCount = countWholeWords(offset + index, length - index);
            int endIndex = index + Math.max(1, wordCount * Long.BYTES);
            if (wordCount > 0
                    && matchesWords(
                            buffer,
                            index,
                            (int) ((offset + index) % BLOCK_BYTES),
                            wordCount,
                            computeMask(offset + index))) {
                index = endIndex;
            }
            for (; index < endIndex; index++) {
                if (buffer[index] != computeByte(offset + index)) {
                    throw new IOException("%s: wrong byte at offset %d".formatted(path, offset + index));
                }
            }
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
        long offset = 0;
        for (int count = input.read(actual); count >= 0; count = input.read(actual)) {
            progressListener.accept(offset + count);
            verifyBuffer(offset, actual, count);
            offset += count;
        }
        return offset;
    }

    /** Counts the words from {@code offset} on that lie within its block and {@code length}; 0 if it is unaligned. */
    private static int countWholeWords(long offset, int length) {
        return offset % Long.BYTES != 0 ? 0 : (int) Math.min(length, BLOCK_BYTES - offset % BLOCK_BYTES) / Long.BYTES;
    }

    private static void fillWords(byte[] buffer, int startIndex, int tableIndex, int wordCount, long mask) {
        for (int index = 0; index < wordCount * Long.BYTES; index += Long.BYTES) {
            WORDS.set(buffer, startIndex + index, (long) WORDS.get(TABLE, tableIndex + index) ^ mask);
        }
    }

    /** The loop has no branch, so that the compiler vectorizes it. */
    private static boolean matchesWords(byte[] buffer, int startIndex, int tableIndex, int wordCount, long mask) {
        long difference = 0;
        for (int index = 0; index < wordCount * Long.BYTES; index += Long.BYTES) {
            difference |=
                    (long) WORDS.get(buffer, startIndex + index) ^ (long) WORDS.get(TABLE, tableIndex + index) ^ mask;
        }
        return difference == 0;
    }

    private static byte[] createTable() {
        byte[] table = new byte[BLOCK_BYTES];
        new Random(0).nextBytes(table);
        return table;
    }

    private byte computeByte(long offset) {
        return (byte)
                (TABLE[(int) (offset % BLOCK_BYTES)] ^ (computeMask(offset) >>> (Byte.SIZE * (offset % Long.BYTES))));
    }

    /** The SplitMix64 generator at the index of the block that contains {@code offset}. */
    private long computeMask(long offset) {
        long word = key + offset / BLOCK_BYTES * 0x9e3779b97f4a7c15L;
        word = (word ^ (word >>> 30)) * 0xbf58476d1ce4e5b9L;
        word = (word ^ (word >>> 27)) * 0x94d049bb133111ebL;
        return word ^ (word >>> 31);
    }
}
