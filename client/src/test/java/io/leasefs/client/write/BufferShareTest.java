package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.AsyncClient;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.FeedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.testkit.servers.ClusterOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A feed shares a client with bulk streams that keep the client's buffer full. */
class BufferShareTest {
    private static final int BULK_STREAM_COUNT = 96;
    private static final int BLOCK_BYTES = 64 << 10;

    @ParameterizedTest
    @CsvSource({"true, true", "false, true", "false, false"})
    void feedWaitsAtMostTwiceAsLongAsOnAnotherClient(boolean isNamed, boolean isBulkUnpublished) throws IOException {
        assertThat(measureMaxWaitNanos(isNamed, isBulkUnpublished, true))
                .isLessThan(2 * measureMaxWaitNanos(isNamed, isBulkUnpublished, false));
    }

    private static long measureMaxWaitNanos(boolean isNamed, boolean isBulkUnpublished, boolean sharesClient)
            throws IOException {
        var settings =
                new MetadataSettings(4 << 20, Duration.ofSeconds(30), Duration.ofMinutes(5), Duration.ofHours(1));
        SimulatedCluster cluster = SimulatedCluster.startCluster(
                1,
                ClusterOptions.DEFAULT
                        .withServerCounts(1, 3)
                        .withJournalDisk(true)
                        .withSettings(
                                settings,
                                ClusterOptions.DEFAULT.chunkServerSettings().withJournalBytes(4 << 20)));
        cluster.getChunkServers().forEach(server -> server.getDisks().get(0).setWriteRate(2_000_000));
        AsyncClient bulkClient = cluster.createClient(
                        config -> config.withStreamBufferBytes(1 << 20).withClientBufferBytes(8 << 20))
                .getAsyncClient();
        for (int index = 0; index < BULK_STREAM_COUNT; index++) {
            bulkClient
                    .createFile("/" + index, CreateOptions.DEFAULT.withPublishOnClose(isBulkUnpublished))
                    .thenAccept(writer -> writeContinuously(cluster, writer));
        }
        cluster.runFor(Duration.ofSeconds(10));
        AsyncClient feedClient =
                sharesClient ? bulkClient : cluster.createClient().getAsyncClient();
        AsyncWriter feed = cluster.waitForResult(
                isNamed ? new FeedClient(feedClient).createNamedFeedFile("/feed") : feedClient.createFile("/feed"));
        long maxWaitNanos = 0;
        for (int index = 0; index < 12; index++) {
            long startNanos = cluster.getScheduler().getNanoTime();
            feed.write(ByteBuffer.allocate(10_000));
            cluster.waitUntil(feed.flush()::isDone, Duration.ofSeconds(15));
            // The first flushes create the chunks, and precede the measurement of the pace.
            maxWaitNanos = index < 5
                    ? 0
                    : Math.max(maxWaitNanos, cluster.getScheduler().getNanoTime() - startNanos);
            cluster.runFor(Duration.ofSeconds(1));
        }
        assertThat(feed.getFlushedLength()).isEqualTo(120_000);
        return maxWaitNanos;
    }

    private static void writeContinuously(SimulatedCluster cluster, AsyncWriter writer) {
        writer.write(ByteBuffer.allocate(BLOCK_BYTES))
                .thenRun(() -> cluster.getScheduler().schedule(0, () -> writeContinuously(cluster, writer)));
    }
}
