package io.leasefs.client.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartialLocationsTest {
    private static final String PATH = "/recording";

    @Test
    void readWaitsForIntactReplicaWhileOnlyADamagedOneHasReported() throws IOException {
        var cluster = SimulatedCluster.startCluster(1, ClusterOptions.DEFAULT.withServerCounts(1, 3));
        SimulatedClient client = cluster.createClient();
        byte[] expectedBytes = cluster.generateBytes(1000);
        client.writeFile(PATH, expectedBytes);
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH));
        SimulatedHost damagedHost = cluster.getChunkServers().getFirst().getHost();
        List<SimulatedChunkServer> intactServers = cluster.getChunkServers().subList(1, 3);
        intactServers.forEach(SimulatedNode::crashProcess);
        cluster.crashLeader().startProcess();
        MessageRule damage = cluster.getNetwork()
                .corruptMessages(envelope -> envelope.source().equals(damagedHost));
        cluster.getScheduler()
                .schedule(Duration.ofSeconds(10).toNanos(), () -> intactServers.forEach(SimulatedNode::startProcess));

        assertThat(client.readFile(PATH)).isEqualTo(expectedBytes);
        assertThat(damage.getMatchCount()).isGreaterThan(3);
    }
}
