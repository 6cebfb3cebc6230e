package io.leasefs.verification.chunkserver;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.verification.simulation.SimulatedCluster;
import io.leasefs.verification.simulation.SimulatedHost;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import org.junit.jupiter.api.Test;

class RepairPacingTest {
    @Test
    void serverLeavesSlowNetworkIdleForHalfOfTheRepair() throws IOException {
        SimulatedCluster cluster = SimulatedCluster.startCluster(1);
        cluster.createClient().writeFile("/file", cluster.generateBytes(4 << 20));
        cluster.waitUntil(() -> cluster.isFullyReplicated("/file"));
        Duration latency = Duration.ofMillis(20);
        cluster.getNetwork().setLatency(latency, latency.plusMillis(1));
        var lastReadNanos = new HashMap<SimulatedHost, Long>();
        var readIntervals = new ArrayList<Duration>();
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof ReadRequest) {
                long nowNanos = cluster.getScheduler().getNanoTime();
                Long previousNanos = lastReadNanos.put(envelope.source(), nowNanos);
                if (previousNanos != null) {
                    readIntervals.add(Duration.ofNanos(nowNanos - previousNanos));
                }
            }
        });

        cluster.getChunkServers().getFirst().destroyHost();
        cluster.waitUntil(() -> !readIntervals.isEmpty() && cluster.isFullyReplicated("/file"));

        assertThat(readIntervals).allMatch(interval -> interval.compareTo(latency.multipliedBy(4)) >= 0);
    }
}
