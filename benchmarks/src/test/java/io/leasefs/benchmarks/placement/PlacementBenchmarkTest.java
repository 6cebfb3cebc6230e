package io.leasefs.benchmarks.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementBenchmarkTest {
    @Test
    void boundsSetsThroughGrowthAndFailures() throws IOException {
        PlacementReport report = runBenchmark(240, 100_000, 3, 10);

        assertThat(report.months())
                .hasSize(13)
                .allMatch(month -> month.setCount() < 1.5 * month.serverCount() * 10 / 3);
        assertThat(report.months().getLast().serverCount()).isEqualTo(264);
        assertThat(report.maxRepairHours()).isPositive();
        assertThat(report.lossProbability().get(3))
                .isLessThan(runBenchmark(240, 100_000, 3, 0).lossProbability().getOrDefault(3, 0.0) / 10);
        assertThat(new ObjectMapper()
                        .readTree(report.formatJson())
                        .get("loss_probability")
                        .fieldNames())
                .toIterable()
                .containsExactly("3", "5", "25");
    }

    @ParameterizedTest
    @CsvSource({"4, 1, 0", "4, 100, 2", "9, 1000, 3", "12, 10, 1"})
    void runsOnTinyClusters(int serverCount, int chunkCount, int zoneCount) {
        PlacementReport report = runBenchmark(serverCount, chunkCount, zoneCount, 2);

        assertThat(report.lossProbability().get(25)).isEqualTo(1);
        assertThat(report.lossProbability().get(3)).isStrictlyBetween(0.0, 1.1);
    }

    @Test
    void estimatesManyDistinctSets() {
        long[] chunks = new SplittableRandom(1).longs(3_000_000).toArray();

        assertThat(LossEstimator.countDistinctSets(chunks)).isCloseTo(3_000_000, withinPercentage(1));
    }

    @Test
    void agreesWithSampledFailures() {
        var random = new SplittableRandom(1);
        long[] sets = LongStream.generate(() -> drawServers(random, 3))
                .distinct()
                .limit(100)
                .toArray();

        long lossCount = LongStream.generate(() -> drawServers(random, 8))
                .limit(100_000)
                .filter(destroyed -> Arrays.stream(sets).anyMatch(set -> (set & destroyed) == set))
                .count();

        assertThat(LossEstimator.computeLossProbability(100, Long.SIZE, 8))
                .isCloseTo(lossCount / 100_000.0, withinPercentage(5));
    }

    /** Returns {@code count} of 64 servers, as bits. */
    private static long drawServers(SplittableRandom random, int count) {
        return random.ints(0, Long.SIZE)
                .distinct()
                .limit(count)
                .mapToLong(index -> 1L << index)
                .sum();
    }

    private static PlacementReport runBenchmark(int serverCount, int chunkCount, int zoneCount, int setsPerServer) {
        return new PlacementBenchmark(new PlacementSettings(
                        serverCount,
                        chunkCount,
                        zoneCount,
                        setsPerServer,
                        0.1,
                        serverCount < 100 ? 0.5 : 0.02,
                        1 << 20,
                        1))
                .runBenchmark();
    }
}
