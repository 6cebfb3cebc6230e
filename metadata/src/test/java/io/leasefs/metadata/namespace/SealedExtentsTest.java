package io.leasefs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.wire.FileRecord;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SealedExtentsTest {
    private static final int CHUNK_COUNT = 100;

    /** Without a shortening, chunks end exactly at multiples of 2^32. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 1 << 29})
    void keepsOffsetsAbove32BitsThroughTruncationAndAnImage(int maxShorteningBytes) {
        var random = new Random(1);
        long[] expectedOffsets = new long[CHUNK_COUNT + 1];
        SealedExtents extents = SealedExtents.EMPTY;
        for (int chunkIndex = 0; chunkIndex < CHUNK_COUNT; chunkIndex++) {
            expectedOffsets[chunkIndex + 1] = expectedOffsets[chunkIndex];
            if (random.nextInt(4) != 0) {
                expectedOffsets[chunkIndex + 1] +=
                        MetadataSettings.MAX_CHUNK_SIZE_BYTES - random.nextInt(maxShorteningBytes + 1);
                extents = extents.appendChunk(chunkIndex, expectedOffsets[chunkIndex + 1], 1);
            }
        }
        checkOffsets(extents, expectedOffsets);

        for (long length : new long[] {1, (1L << 32) - 1, 1L << 32, (1L << 32) + 1, 5L << 32, extents.getLength()}) {
            long[] truncatedOffsets = LongStream.of(expectedOffsets)
                    .map(offset -> Math.min(offset, length))
                    .toArray();
            FileRecord.Builder record = FileRecord.newBuilder();
            extents.truncateTo(length).encodeInto(record);
            checkOffsets(extents.truncateTo(length), truncatedOffsets);
            checkOffsets(SealedExtents.decodeFrom(record.build()), truncatedOffsets);
        }
    }

    private static void checkOffsets(SealedExtents extents, long[] expectedOffsets) {
        for (int chunkIndex = 0; chunkIndex < CHUNK_COUNT; chunkIndex++) {
            long startOffset = expectedOffsets[chunkIndex];
            long endOffset = expectedOffsets[chunkIndex + 1];
            assertThat(extents.getStartOffset(chunkIndex)).isEqualTo(startOffset);
            assertThat(extents.getEndOffset(chunkIndex)).isEqualTo(endOffset);
            assertThat(extents.isEmpty(chunkIndex)).isEqualTo(startOffset == endOffset);
            if (startOffset < endOffset) {
                assertThat(extents.findChunk(startOffset)).isEqualTo(chunkIndex);
                assertThat(extents.findChunk(endOffset - 1)).isEqualTo(chunkIndex);
            }
        }
    }
}
