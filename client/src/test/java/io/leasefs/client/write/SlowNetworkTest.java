package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.testkit.servers.ClusterOptions;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowNetworkTest {
    /** The jitter decides whether the answers to a repeated probe complete the next one. */
    @Test
    void spendsNoReserveWhenTheWholeNetworkBecomesSlow() throws IOException {
        for (long seed = 1; seed <= 20; seed++) {
            var fixture = new SimulatedClientFixture(
                    ClusterOptions.DEFAULT.withServerCounts(3, 60).withLayout(1, 10), seed) {};
            AsyncWriter writer = fixture.startRecording(fixture.writerClient, SimulatedClientFixture.PATH);
            fixture.cluster.getNetwork().setLatency(Duration.ofMillis(20), Duration.ofMillis(25));

            for (int flushIndex = 0; flushIndex < 20; flushIndex++) {
                fixture.flushNext(writer, 100);
            }

            assertThat(fixture.readerClient
                            .getStatus(SimulatedClientFixture.PATH)
                            .chunkCount())
                    .as("chunks with seed %d", seed)
                    .isEqualTo(3);
        }
    }
}
