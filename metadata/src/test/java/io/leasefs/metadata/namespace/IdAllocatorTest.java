package io.leasefs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.wire.IdCounters;
import io.leasefs.protocol.ChunkVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdAllocatorTest {
    /** 0xFFFFFFFF is the version of a chunk that release 0.2.0 recovered after a restore. */
    @ParameterizedTest
    @CsvSource({
        "5, 5, false",
        "5, 6, false",
        "5, 7, true",
        "0, 7, false",
        "1, 0xFFFFFFFF, false",
        "1, 0x100000005, false"
    })
    void distinguishesLeasesOfOneGeneration(long version, long otherVersion, boolean isExpected) {
        assertThat(ChunkVersion.of(version).isOfOtherLease(ChunkVersion.of(otherVersion)))
                .isEqualTo(isExpected);
        assertThat(ChunkVersion.of(otherVersion).isOfOtherLease(ChunkVersion.of(version)))
                .isEqualTo(isExpected);
    }

    @Test
    void stepsStayLargeForThousandsOfTermsAndWithinTheGeneration() {
        var allocator = new IdAllocator(IdCounters.newBuilder().setGeneration(3).build());
        long epoch = allocator.getCreationEpoch(-1);
        for (int termCount = 0; termCount < 100_000; termCount++) {
            assertThat(allocator.getSteppedEpoch(epoch, 1) - epoch).isGreaterThan(termCount < 2000 ? 1 << 15 : 0);
            epoch = allocator.getSteppedEpoch(epoch, -1);
        }
        assertThat(ChunkVersion.of(epoch + (1 << 27)).getGeneration()).isEqualTo(3);
    }
}
