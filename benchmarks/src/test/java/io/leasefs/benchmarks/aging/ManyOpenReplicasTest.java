package io.leasefs.benchmarks.aging;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.benchmarks.aging.DensityBenchmark.Period;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Slow feeds write at most 25 MB/s to one modelled hard disk, in simulated time. */
class ManyOpenReplicasTest {
    private static final Duration START_TIME_TARGET = Duration.ofSeconds(5);
    private static final double MAX_WAIT_MILLIS = 250;

    @Test
    void storeStartsWithinItsTargetAfterCrash() throws IOException {
        ModelledServer server = ModelledServer.formatServer(24_000_000_000_000L, 1);
        server.disk().setKeptContent(SparseDisk.KeptContent.ALL);
        var feeds = new ModelledFeeds(server, 64 << 20, (_, _) -> {});
        feeds.enableChecksums();
        feeds.startEqualFeeds(100, 128 << 10);
        server.loop().runFor(Duration.ofSeconds(150));

        ModelledServer restartedServer = ModelledServer.attachDisk(server.disk(), 2);
        server.disk().setCachingReads(true);
        long startReadBytes = server.disk().getReadBytes();
        restartedServer.loop().waitFor(restartedServer.store().loadReplicas());

        assertThat(Duration.ofNanos(restartedServer.loop().getNanoTime()))
                .as("the disk time of a start that read %d bytes", server.disk().getReadBytes() - startReadBytes)
                .isLessThanOrEqualTo(START_TIME_TARGET);
    }

    @Test
    void journalDoesNotFill() throws IOException {
        assertThat(new DensityBenchmark(1000, 24 << 10, Duration.ofMinutes(15), true, 1)
                        .runBenchmark()
                        .errors())
                .isEmpty();
    }

    @Test
    void smallSsdJournalAdmitsAllFeedsForWhoseSyncsItLasts() throws IOException {
        assertThat(runWithSmallSsdJournal(12 << 10)).allSatisfy(period -> {
            assertThat(period.maxExcessBytesPerSecond()).isZero();
            assertThat(period.flushWaits().maxMillis()).isLessThan(MAX_WAIT_MILLIS);
        });
    }

    @Test
    void feedsBeyondThatDoNotStallTheOldest() throws IOException {
        assertThat(runWithSmallSsdJournal(20 << 10))
                .anyMatch(period -> period.maxExcessBytesPerSecond() > 0)
                .allSatisfy(period -> assertThat(period.maxOldWaitMillis()).isLessThan(MAX_WAIT_MILLIS));
    }

    private static List<Period> runWithSmallSsdJournal(int flushBytes) throws IOException {
        return new DensityBenchmark(1050, flushBytes, Duration.ofMinutes(3), true, 1 << 30, true, 1)
                .runBenchmark()
                .periods();
    }
}
