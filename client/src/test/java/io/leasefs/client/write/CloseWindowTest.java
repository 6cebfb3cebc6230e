package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.testkit.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Starts with 2,000 closes per second and a round trip of 100 ms, which is three times what the initial window carries. */
class CloseWindowTest extends SimulatedClientFixture {
    /** The client has two loops, and each starts with a window of 32. */
    private static final int INITIAL_WINDOW_SIZE = 64;

    private final Queue<CompletableFuture<AsyncWriter>> writers = new ArrayDeque<>();
    private final List<CompletableFuture<Long>> closes = new ArrayList<>();
    private final Set<Long> sentRequestIds = new HashSet<>();

    @BeforeEach
    void runSustainedLoad() throws IOException {
        for (int index = 0; index < 4200; index++) {
            writers.add(writerClient.getAsyncClient().createFile(PATH + index));
        }
        cluster.waitForResult(CompletableFuture.allOf(writers.toArray(CompletableFuture[]::new)));
        cluster.getNetwork().setLatency(Duration.ofMillis(49), Duration.ofMillis(50));
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof MetadataRequest request
                    && request.getEdit().hasClose()) {
                sentRequestIds.add(request.getEdit().getRequestId());
            }
        });
        for (int stepIndex = 0; stepIndex < 200; stepIndex++) {
            startCloses(20);
            cluster.runFor(Duration.ofMillis(10));
        }
    }

    @Test
    void growsUntilNoCloseIsQueued() {
        assertThat(sentRequestIds).hasSize(4000);
    }

    @Test
    void resetsWhenClosesStopFinishing() throws IOException {
        cluster.runFor(Duration.ofMillis(150));
        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);
        cluster.runFor(Duration.ofMillis(350));
        sentRequestIds.clear();

        startCloses(200);
        cluster.runFor(Duration.ofMillis(200));

        assertThat(sentRequestIds).hasSize(INITIAL_WINDOW_SIZE);
        cluster.getMetadataServers().forEach(SimulatedNode::resumeProcess);
        for (CompletableFuture<Long> close : closes) {
            assertThat(cluster.waitForResult(close)).isZero();
        }
    }

    private void startCloses(int closeCount) {
        for (int index = 0; index < closeCount; index++) {
            closes.add(writers.remove().join().close());
        }
    }
}
