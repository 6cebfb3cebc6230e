package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A feed whose caller is never idle, because it flushes what has arrived during its previous flush. Rates are divided by 1,024. */
class BusyFeedOutageTest extends SimulatedClientFixture {
    BusyFeedOutageTest() {
        super(ClusterOptions.DEFAULT.withServerCounts(3, 6));
    }

    @AfterEach
    void resumeMetadataServers() {
        cluster.getMetadataServers().forEach(SimulatedNode::resumeProcess);
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 100})
    void feedThatFlushesContinuouslyOutlastsOutage(int megabitsPerSecond) throws IOException {
        cluster.getChunkServers()
                .forEach(server -> server.getDisks()
                        .forEach(disk -> disk.setLatency(Duration.ofMillis(10), Duration.ofMillis(11))));
        int bytesPerSecond = megabitsPerSecond * 1_000_000 / 8 / 1024;
        AsyncWriter writer = startRecording(writerClient, PATH);
        recordFeed(writer, bytesPerSecond, 20);

        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);

        recordFeed(writer, bytesPerSecond, 120);
    }

    private void recordFeed(AsyncWriter writer, int bytesPerSecond, int durationSeconds) {
        long startMillis = getSimulatedTime().toMillis();
        long startOffset = writer.getPosition();
        long elapsedMillis = 0;
        while (elapsedMillis < durationSeconds * 1000L) {
            long endOffset = startOffset + elapsedMillis * bytesPerSecond / 1000;
            writeNext(writer, (int) Math.max(1, endOffset - writer.getPosition()));
            CompletableFuture<Long> flush = writer.flush();
            long deadlineMillis = getSimulatedTime().toMillis() + 2000;
            while (!flush.isDone() && getSimulatedTime().toMillis() < deadlineMillis) {
                cluster.runFor(Duration.ofMillis(1));
            }
            assertThat(flush).as("the flush after %d ms", elapsedMillis).isCompleted();
            elapsedMillis = getSimulatedTime().toMillis() - startMillis;
        }
    }
}
