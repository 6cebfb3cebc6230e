package io.leasefs.benchmarks.aging;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.benchmarks.aging.DensityBenchmark.Period;
import io.leasefs.testkit.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The 84 replicas of 28 feeds per disk write 1 MB/s each to a modelled hard disk with too small a journal, in simulated time. */
class JournalSizeTest {
    private static final double MAX_WAIT_MILLIS = 250;

    @Test
    void smallJournalSlowsOnlyNewerFeedsInSteadyState() throws IOException {
        assertThat(runFeeds(512 << 20).stream().skip(1)).allSatisfy(period -> {
            assertThat(period.maxExcessBytesPerSecond()).isPositive();
            assertThat(period.maxOldWaitMillis()).isLessThan(MAX_WAIT_MILLIS);
        });
    }

    @Test
    @ExpectedFailure("the admitted rate swings so far that it stalls feeds which the disk sustains")
    void oldestFeedsKeepTheirFlushWaitWithTinyJournal() throws IOException {
        assertThat(runFeeds(256 << 20))
                .allSatisfy(period -> assertThat(period.maxOldWaitMillis()).isLessThan(MAX_WAIT_MILLIS));
    }

    private static List<Period> runFeeds(long journalBytes) throws IOException {
        return new DensityBenchmark(84, 1_000_000, Duration.ofSeconds(90), true, journalBytes, true, 1)
                .runBenchmark()
                .periods();
    }
}
