package io.leasefs.benchmarks.aging;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.benchmarks.aging.AgingReport.Period;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Short runs in simulated time, whose results depend on the seed alone. */
final class AgingBenchmarkTest {
    /** The reserve takes 5% of so small a disk, so 88% live leaves the free space of a large disk at 93%. */
    @ParameterizedTest
    @CsvSource({"UNIFORM, 2", "MIXED, 5", "RANDOM, 4"})
    void refusesNoFlushAndWritesEachByteTwiceAtMostOnFullDisk(DeletionPattern pattern, int fillCount)
            throws IOException {
        List<Period> periods = new AgingBenchmark(pattern, 0.88, 10_000_000_000L, 8 << 20, fillCount, false, 1)
                .runBenchmark()
                .periods();

        assertThat(periods).allMatch(period -> period.refusedFlushCount() == 0);
        assertThat(periods.getLast().liveFraction()).isBetween(0.85, 0.9);
        assertThat(periods.getLast().flushWaits().p99Millis())
                .isLessThan(1.25 * periods.getFirst().flushWaits().p99Millis());
        // The journal is on the same disk, so the empty disk of the first period already has an amplification of 1.6.
        assertThat(periods.getLast().writeAmplification())
                .isBetween(1.0, 1.7)
                .isLessThan(1.05 * periods.getFirst().writeAmplification());
    }

    @Test
    void backlogOfManySlowFeedsStopsGrowing() throws IOException {
        DensityBenchmark.DensityReport report =
                new DensityBenchmark(300, 16 << 10, Duration.ofMinutes(6), true, 1).runBenchmark();

        assertThat(report.errors()).isEmpty();
        assertThat(report.periods().getLast().backlogBytes()).isLessThan(300 * (2L << 20));
    }

    @Test
    void refusesNoFlushWhenDeletionsBecomeRandom() throws IOException {
        List<Period> periods = new AgingBenchmark(DeletionPattern.SHIFTING, 0.88, 10_000_000_000L, 8 << 20, 4, false, 1)
                .runBenchmark()
                .periods();

        assertThat(periods).allMatch(period -> period.refusedFlushCount() == 0);
    }
}
