package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A feed that fills the fixture's chunks as fast as 100 Mbit/s fill 64 MiB, in one burst per second. */
class LeaderOutageWriterTest extends SimulatedClientFixture {
    private static final int FLUSH_BYTES = 12_500_000 / 1024;
    private static final int OUTAGE_SECONDS = 120;

    private AsyncWriter writer;

    LeaderOutageWriterTest() {
        super(ClusterOptions.DEFAULT.withServerCounts(3, 9));
    }

    @BeforeEach
    void startFeed() throws IOException {
        writer = startRecording(writerClient, PATH);
        recordFeed(30, _ -> {});
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 800})
    void outlastsOutageAlthoughDisksAreLate(int stallMillis) throws IOException {
        List<SimulatedChunkServer> servers = cluster.getChunkServers();
        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);

        recordFeed(
                OUTAGE_SECONDS,
                second -> servers.get(second * 4 % servers.size())
                        .getDisks()
                        .forEach(disk -> disk.stallFor(Duration.ofMillis(stallMillis))));

        assertRecordingIsComplete();
    }

    @Test
    void outlastsOutageThatFollowsLossOfReserves() throws IOException {
        List<SimulatedChunkServer> servers = cluster.getChunkServers().subList(0, 2);
        servers.forEach(SimulatedNode::crashProcess);
        cluster.runFor(Duration.ofMillis(10));
        servers.forEach(SimulatedNode::startProcess);
        recordFeed(1, _ -> {});
        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);

        recordFeed(OUTAGE_SECONDS, _ -> {});

        assertRecordingIsComplete();
    }

    @Test
    void outlastsOutageThatFollowsRollOver() throws IOException {
        cluster.waitForResult(writer.close());
        writer = writerClient.createFile(PATH + ".next").getAsyncWriter();
        flushNext(writer, 1000);
        cluster.runFor(Duration.ofMillis(100));
        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);

        recordFeed(10, _ -> {});
    }

    private void recordFeed(int durationSeconds, IntConsumer fault) {
        for (int second = 0; second < durationSeconds; second++) {
            fault.accept(second);
            writeNext(writer, FLUSH_BYTES);
            CompletableFuture<Long> flush = writer.flush();
            cluster.runFor(Duration.ofSeconds(1));
            assertThat(flush).as("the flush of second %d", second).isCompleted();
        }
    }

    private void assertRecordingIsComplete() throws IOException {
        cluster.getMetadataServers().forEach(SimulatedNode::resumeProcess);
        assertContent(PATH, Math.toIntExact(cluster.waitForResult(writer.close())));
    }
}
