package io.leasefs.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/** An endless, incompressible byte sequence in which each byte depends only on the seed and its offset. */
public record SeededContent(long seed) {
    private static final int BLOCK_BYTES = 4096;
    private static final HashFunction BLOCK_HASH = Hashing.farmHashFingerprint64();

    public byte[] generateBytes(long offset, int length) {
        int skipCount = (int) (offset % BLOCK_BYTES);
        var blocks = ByteBuffer.allocate(Math.ceilDiv(skipCount + length, BLOCK_BYTES) * BLOCK_BYTES);
        for (long blockIndex = offset / BLOCK_BYTES; blocks.hasRemaining(); blockIndex++) {
            var random = new SplittableRandom(BLOCK_HASH
                    .newHasher()
                    .putLong(seed)
                    .putLong(blockIndex)
                    .hash()
                    .asLong());
            for (int index = 0; index < BLOCK_BYTES; index += Long.BYTES) {
                blocks.putLong(random.nextLong());
            }
        }
        return Arrays.copyOfRange(blocks.array(), skipCount, skipCount + length);
    }

    /** Asserts that all of {@code input} is a prefix of this content, and returns its length. */
    public long verifyStream(InputStream input) throws IOException {
        byte[] buffer = new byte[1 << 20];
        long offset = 0;
        for (int count; (count = input.readNBytes(buffer, 0, buffer.length)) > 0; offset += count) {
            assertThat(Arrays.mismatch(buffer, 0, count, generateBytes(offset, count), 0, count))
                    .as("index of the first wrong byte after offset %d of content %d", offset, seed)
                    .isEqualTo(-1);
        }
        return offset;
    }
}
