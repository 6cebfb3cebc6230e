package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.testkit.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MassCloseTest extends SimulatedClientFixture {
    /** The client has two loops, and each allows 32 closes of recordings. */
    @ParameterizedTest
    @CsvSource({"true, 500, 64", "true, 1500, 80", "false, 500, 80"})
    void boundsClosesInFlightUntilQueueTimeout(boolean isRecording, int outageMillis, int expectedSentCount)
            throws IOException {
        List<AsyncWriter> writers = new ArrayList<>();
        for (int index = 0; index < 80; index++) {
            writers.add(
                    isRecording
                            ? startRecording(writerClient, PATH + index)
                            : writerClient.createFile(PATH + index).getAsyncWriter());
        }
        Set<Long> sentRequestIds = recordSentCloses();
        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);

        List<CompletableFuture<Long>> closes =
                writers.stream().map(AsyncWriter::close).toList();
        cluster.runFor(Duration.ofMillis(outageMillis));

        assertThat(sentRequestIds).hasSize(expectedSentCount);
        cluster.getMetadataServers().forEach(SimulatedNode::resumeProcess);
        for (CompletableFuture<Long> close : closes) {
            assertThat(cluster.waitForResult(close)).isEqualTo(isRecording ? 1000 : 0);
        }
    }

    /** At 2,000 closes per second and a round trip of 100 ms, the bound for recordings would carry a third of them. */
    @Test
    void queuesNoCloseOfASustainedBulkLoad() throws IOException {
        List<CompletableFuture<AsyncWriter>> writers = IntStream.range(0, 4000)
                .mapToObj(index -> writerClient.getAsyncClient().createFile(PATH + index))
                .toList();
        cluster.waitForResult(CompletableFuture.allOf(writers.toArray(CompletableFuture[]::new)));
        cluster.getNetwork().setLatency(Duration.ofMillis(49), Duration.ofMillis(50));
        Set<Long> sentRequestIds = recordSentCloses();

        List<CompletableFuture<Long>> closes = new ArrayList<>();
        for (List<CompletableFuture<AsyncWriter>> batch : Lists.partition(writers, 20)) {
            batch.forEach(writer -> closes.add(writer.join().close()));
            cluster.runFor(Duration.ofMillis(10));
        }

        assertThat(sentRequestIds).hasSize(4000);
        for (CompletableFuture<Long> close : closes) {
            assertThat(cluster.waitForResult(close)).isZero();
        }
    }

    /** The round trip is 100 ms, so without a refill of the window the last closes would wait for the queue's timeout. */
    @Test
    void sendsQueuedClosesOfRecordingsAsEarlierOnesFinish() throws IOException {
        List<AsyncWriter> writers = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            writers.add(startRecording(writerClient, PATH + index));
        }
        cluster.getNetwork().setLatency(Duration.ofMillis(49), Duration.ofMillis(50));
        Set<Long> sentRequestIds = recordSentCloses();

        List<CompletableFuture<Long>> closes =
                writers.stream().map(AsyncWriter::close).toList();
        cluster.runFor(Duration.ofMillis(900));

        assertThat(sentRequestIds).hasSize(200);
        for (CompletableFuture<Long> close : closes) {
            assertThat(cluster.waitForResult(close)).isEqualTo(1000);
        }
    }

    private Set<Long> recordSentCloses() {
        Set<Long> sentRequestIds = new HashSet<>();
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof MetadataRequest request
                    && request.getEdit().hasClose()) {
                sentRequestIds.add(request.getEdit().getRequestId());
            }
        });
        return sentRequestIds;
    }
}
