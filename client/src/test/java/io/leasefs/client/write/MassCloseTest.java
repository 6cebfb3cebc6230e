package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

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
        Set<Long> sentRequestIds = new HashSet<>();
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof MetadataRequest request
                    && request.getEdit().hasClose()) {
                sentRequestIds.add(request.getEdit().getRequestId());
            }
        });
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
}
