package io.leasefs.mount;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.FileStatus;
import io.leasefs.protocol.wire.FileHealth;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The directory has 100 files, whose inode numbers are in the reverse order of their names. */
class DirectoryScanTest {
    private final List<FileStatus> entries =
            IntStream.range(0, 100).mapToObj(DirectoryScanTest::createEntry).toList();
    private final DirectoryScan scan = new DirectoryScan(entries);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void predictsEachLaterEntryOnceAndAtMostSixteenAhead(boolean isInodeOrder) {
        List<FileStatus> accesses = isInodeOrder ? entries.reversed() : entries;
        var predictions = new ArrayList<FileStatus>();
        for (int index = 0; index < accesses.size(); index++) {
            predictions.addAll(scan.recordAccess(accesses.get(index).inodeId()));
            assertThat(3 + predictions.size()).isLessThanOrEqualTo(index + 1 + 16);
        }
        assertThat(predictions).isEqualTo(accesses.subList(3, 100));
    }

    @Test
    void predictsNothingForScatteredOrRepeatedAccesses() {
        for (int index : List.of(5, 5, 5, 40, 41, 90, 7, 20, 33)) {
            assertThat(scan.recordAccess(entries.get(index).inodeId())).isEmpty();
        }
    }

    private static FileStatus createEntry(int index) {
        return new FileStatus(
                "/%03d".formatted(index),
                1000 - index,
                false,
                1,
                false,
                false,
                false,
                0,
                1,
                1,
                FileHealth.getDefaultInstance());
    }
}
