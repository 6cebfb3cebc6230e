package io.leasefs.simulator.share;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.ChunkServerSettings;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Running feeds use 40% of the disks' rate. The journal holds 200 s of their writes, as the sizing guide requires. */
class SustainedOverloadTest {
    private static final int DISK_BYTES_PER_SECOND = 500_000;
    private static final int FEED_BYTES_PER_SECOND = 50_000;
    private static final int RUNNING_FEED_COUNT = 4;
    private static final int CHUNK_BYTES = 4 << 20;
    private static final Duration MAX_WAIT = Duration.ofSeconds(5);

    private final SimulatedCluster cluster = SimulatedCluster.startCluster(
            1,
            ClusterOptions.DEFAULT
                    .withServerCounts(1, 3)
                    .withJournalDisk(true)
                    .withSettings(
                            new MetadataSettings(
                                    CHUNK_BYTES, Duration.ofSeconds(30), Duration.ofMinutes(5), Duration.ofHours(1)),
                            new ChunkServerSettings(Duration.ofDays(21), 1 << 10, 1 << 20, 4 << 20, 16_384)
                                    .withJournalBytes(200 * RUNNING_FEED_COUNT * FEED_BYTES_PER_SECOND)));
    private List<SimulatedStream> runningFeeds = List.of();
    private int fileCount;

    @BeforeEach
    void startRunningFeeds() throws IOException {
        for (SimulatedChunkServer server : cluster.getChunkServers()) {
            server.getDisks().getFirst().setServiceTime(Duration.ofMillis(2));
            server.getDisks().getFirst().setWriteRate(DISK_BYTES_PER_SECOND);
        }
        // A running cluster has measured its disks.
        cluster.createClient().writeFile("/archive", cluster.generateBytes(2 * CHUNK_BYTES));
        runningFeeds = startFeeds(RUNNING_FEED_COUNT);
        cluster.runFor(Duration.ofSeconds(30));
        runningFeeds.forEach(SimulatedStream::drainMaxWaitNanos);
    }

    @Test
    void runningFeedsKeepTheirFlushWaitWithoutNewFeeds() {
        assertRunningFeedsKeepTheirFlushWait();
    }

    @Test
    void runningFeedsKeepTheirFlushWaitAtThreeTimesTheCapacity() {
        startFeeds(3 * DISK_BYTES_PER_SECOND / FEED_BYTES_PER_SECOND - RUNNING_FEED_COUNT);

        assertRunningFeedsKeepTheirFlushWait();
    }

    private void assertRunningFeedsKeepTheirFlushWait() {
        for (int second = 0; second < 200; second++) {
            cluster.runFor(Duration.ofSeconds(1));
            for (SimulatedStream feed : runningFeeds) {
                assertThat(Duration.ofNanos(feed.drainMaxWaitNanos()))
                        .as("a running feed's flush wait in second %d", second)
                        .isLessThan(MAX_WAIT);
            }
        }
    }

    private List<SimulatedStream> startFeeds(int feedCount) {
        SimulatedClient client = cluster.createClient();
        return Stream.generate(() -> new SimulatedStream(
                                cluster,
                                () -> client.getAsyncClient().createFile("/" + fileCount++),
                                FEED_BYTES_PER_SECOND)
                        .startPaced())
                .limit(feedCount)
                .toList();
    }
}
