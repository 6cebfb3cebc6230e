package io.leasefs.metadata.raft.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowDiskDetectorTest {
    /** One entry is appended per millisecond, and each disk syncs it after its delay. */
    @ParameterizedTest
    @CsvSource({"5, 5, false", "400, 5, false", "3000, 3000, false", "5, 3000, false", "600, 5, true", "100000, 5, true"
    })
    void detectsOnlyDiskThatIsSlowerThanMajority(
            long ownDelayMillis, long majorityDelayMillis, boolean isExpectedSlow) {
        var detector = new SlowDiskDetector();

        boolean isSlow = LongStream.range(0, 10_000)
                .anyMatch(nowMillis -> detector.checkLag(
                        Math.max(0, nowMillis - majorityDelayMillis),
                        Math.max(0, nowMillis - ownDelayMillis),
                        nowMillis));

        assertThat(isSlow).isEqualTo(isExpectedSlow);
    }
}
