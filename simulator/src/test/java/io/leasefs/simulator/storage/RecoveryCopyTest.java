package io.leasefs.simulator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.ChunkServerSettings;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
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

    @Test
    void doesNotRestartSlowCopyThatMakesProgress() throws IOException {
        ClusterOptions options = ClusterOptions.DEFAULT;
        var cluster = SimulatedCluster.startCluster(
                1,
                options.withSettings(
                        new MetadataSettings(
                                4 << 20, Duration.ofSeconds(10), Duration.ofMinutes(5), Duration.ofMinutes(5)),
                        new ChunkServerSettings(Duration.ofDays(21), 16 << 20, 64 << 10, 128 << 20, 16_384)));
        SimulatedClient writerClient = cluster.createClient();
        SimulatedClient readerClient = cluster.createClient();
        writerClient.createFile(PATH).writeAndFlush(cluster.generateBytes(4_000_000));
        cluster.runFor(Duration.ofSeconds(1));
        writerClient.crashProcess();
        cluster.getPipeline(PATH).subList(1, 3).forEach(SimulatedNode::crashProcess);
        cluster.waitForResult(readerClient.getAsyncClient().startLeaseRecovery(PATH));

        cluster.waitUntil(() -> cluster.isFileClosed(PATH), Duration.ofSeconds(80));

        assertThat(cluster.getFile(PATH).flushPoint()).isEqualTo(4_000_000);
    }
}
