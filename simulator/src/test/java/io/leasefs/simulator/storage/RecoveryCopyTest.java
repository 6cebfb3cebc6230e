package io.leasefs.simulator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryCopyTest {
    private static final String PATH = "/recording";

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void replacesReplicasThatCannotStoreTheNewVersionWhenNoOtherServerExists(int failedCount) throws IOException {
        var cluster = SimulatedCluster.startCluster(1, ClusterOptions.DEFAULT.withServerCounts(3, 3));
        SimulatedClient writerClient = cluster.createClient();
        SimulatedClient readerClient = cluster.createClient();
        byte[] expectedBytes = cluster.generateBytes(1000);
        writerClient.createFile(PATH).writeAndFlush(expectedBytes);
        writerClient.crashProcess();

        // A restarted server syncs its open replicas. The bytes are intact, but a failed sync fails the replica.
        for (SimulatedChunkServer server : cluster.getChunkServers().subList(0, failedCount)) {
            server.crashProcess();
            server.getDisks().getFirst().failNextSyncs(1);
            server.startProcess();
        }

        assertThat(readerClient.recoverLease(PATH)).isEqualTo(expectedBytes.length);
        assertThat(readerClient.readFile(PATH)).isEqualTo(expectedBytes);
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH));
    }
}
