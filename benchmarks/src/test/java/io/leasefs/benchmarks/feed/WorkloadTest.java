package io.leasefs.benchmarks.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkloadTest {
    private static final int FEED_COUNT = 1000;

    @Test
    void mixesBitRatesAroundEightMegabitsPerSecond() {
        Workload workload = createWorkload(OptionalLong.empty());
        IntSummaryStatistics sizes =
                IntStream.range(0, FEED_COUNT).map(workload::getFlushSizeBytes).summaryStatistics();
        assertThat(sizes.getMin() * 8).isEqualTo(300_000);
        assertThat(sizes.getMax() * 8).isEqualTo(100_000_000);
        assertThat(sizes.getAverage() * 8).isBetween(7.8e6, 8.3e6);
    }

    @Test
    void prefillsSoThatChunkBoundariesOccurAtTheSteadyStateRate() {
        Workload workload = createWorkload(OptionalLong.of(1000));
        long chunkSizeBytes = 100_000;
        int[] boundaryCountsBySecond = new int[20];
        IntStream.range(0, FEED_COUNT)
                .map(index -> workload.getPrefillBytes(index, chunkSizeBytes))
                .filter(prefillBytes -> prefillBytes > 0)
                .forEach(prefillBytes -> boundaryCountsBySecond[(int) (chunkSizeBytes - prefillBytes - 1) / 1000]++);
        assertThat(IntStream.of(boundaryCountsBySecond))
                .allSatisfy(count -> assertThat(count).isBetween(8, 12));
    }

    @Test
    void followsTheRequestedNumberOfFeeds() {
        assertThat(IntStream.range(0, FEED_COUNT).filter(createWorkload(OptionalLong.empty())::isFollowed))
                .hasSize(7);
    }

    private static Workload createWorkload(OptionalLong flushSizeBytes) {
        Duration second = Duration.ofSeconds(1);
        return new Workload(
                FEED_COUNT,
                flushSizeBytes,
                1,
                second,
                Duration.ZERO,
                Duration.ofSeconds(20),
                true,
                List.of(),
                7,
                1,
                1,
                second,
                1,
                0,
                1);
    }
}
