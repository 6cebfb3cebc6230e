package io.leasefs.simulator.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All times are simulated, so the limits do not depend on the machine. */
class FeedSimulationTest {
    @ParameterizedTest
    @CsvSource({
        "NONE, 150",
        "RACK_CUT_OFF, 250",
        "SLOW_DISK, 250",
        "TWO_SLOW_DISKS, 400",
        "PACKET_LOSS, 250",
        "ROLL_OVER, 400",
        "ROLL_OVER_LEADER_PAUSED, 800",
        "NO_LEADER, 150"
    })
    void boundsWorstFlushWaitAndResentBytes(FeedFault fault, long maxWaitMillis) {
        FeedSimulation.Result result = FeedSimulation.runSimulation(
                1, new FeedSimulation.Options(12, 0, 0, 1, false, false, false, false), fault);

        assertThat(result.getWait(1)).isLessThan(Duration.ofMillis(maxWaitMillis));
        assertThat((double) result.storedBytes / result.writtenBytes).isBetween(2.9, 3.3);
    }

    @ParameterizedTest
    @CsvSource({"3, ZONE_CUT_OFF, 250", "3, RACK_CUT_OFF, 250", "3, NO_LEADER, 150"})
    void boundsWorstFlushWaitInZones(int zoneCount, FeedFault fault, long maxWaitMillis) {
        FeedSimulation.Result result = FeedSimulation.runSimulation(
                1, new FeedSimulation.Options(12, zoneCount, 0, 1, false, false, false, false), fault);

        assertThat(result.getWait(1)).isLessThan(Duration.ofMillis(maxWaitMillis));
    }

    /** Without a fault a feed uses about 0.3 chunks in this time. */
    @ParameterizedTest
    @CsvSource({
        "0, SERVER_PAUSED, 50, 2",
        "0, SLOW_NETWORK, 200, 1",
        "0, JITTER, 100, 1.5",
        "0, OVERLOAD, 150, 1.5",
        "3, ROLL_OVER_BUSY_LEADER, 1500, 10"
    })
    void boundsWorstFlushWaitAndChunksWithJournal(
            int zoneCount, FeedFault fault, long maxWaitMillis, double maxChunksPerFeed) {
        FeedSimulation.Result result = FeedSimulation.runSimulation(
                1, new FeedSimulation.Options(12, zoneCount, 0, 1, false, true, false, false), fault);

        assertThat(result.getWait(1)).isLessThan(Duration.ofMillis(maxWaitMillis));
        assertThat(result.chunkCount / (12 * FeedSimulation.FEEDS_PER_SERVER)).isLessThan(maxChunksPerFeed);
    }

    @Test
    void frequentStallsUseUpNoReserveThatAnAbsentLeaderRequires() {
        FeedSimulation.Result result = FeedSimulation.runSimulation(
                1, new FeedSimulation.Options(12, 0, 0, 1, true, false, false, false), FeedFault.NO_LEADER);

        assertThat(result.getWait(1)).isLessThan(Duration.ofMillis(400));
    }
}
