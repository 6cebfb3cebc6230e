package io.leasefs.chunkserver.volume;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.store.JournalStatus;
import io.leasefs.protocol.wire.FeedLoad;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DiskRotationTest {
    /** The median disk has 100 bytes available, and each journal has 100 bytes. */
    @ParameterizedTest
    @CsvSource({
        "100, 50, 8",
        "97, 60, 8",
        "2000, 0, 10",
        "50, 50, 4",
        "1, 50, 2",
        "100, 80, 4",
        "2000, 80, 5",
        "100, 100, 2"
    })
    void weighsDiskByAvailableSpaceAndJournalFill(long availableBytes, long usedBytes, int expectedWeight) {
        var journal = new JournalStatus(
                100, usedBytes, 0, 0, 0, false, false, false, false, List.of(), FeedLoad.getDefaultInstance());

        assertThat(DiskRotation.computeWeight(availableBytes, 100, journal)).isEqualTo(expectedWeight);
    }
}
