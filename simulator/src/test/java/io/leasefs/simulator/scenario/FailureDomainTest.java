package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.ChunkId;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A file that was written while only one failure domain was available must come to survive that domain's loss. */
class FailureDomainTest {
    private static final String PATH = "/file";
    private static final int CHUNK_COUNT = 4;

    private final SimulatedCluster cluster = SimulatedCluster.startCluster(
            1, ClusterOptions.DEFAULT.withServerCounts(3, 4).withLayout(1, 1));
    private final List<SimulatedChunkServer> firstDomain = List.copyOf(cluster.getChunkServers());
    private final SimulatedClient client = cluster.createClient();
    private final byte[] content = cluster.generateBytes(CHUNK_COUNT << 16);

    @Test
    void spreadsChunksWhenSecondDomainJoins() throws IOException {
        client.writeFile(PATH, content);
        cluster.runFor(Duration.ofSeconds(5));

        cluster.addChunkServer("rack-2").startProcess();

        assertFileSurvivesLossOfFirstDomain();
    }

    @Test
    void spreadsChunksThatWereWrittenWhileSecondDomainWasSilent() throws IOException {
        SimulatedChunkServer server = cluster.addChunkServer("rack-2");
        server.startProcess();
        cluster.runFor(Duration.ofSeconds(5));
        server.pauseProcess();
        cluster.runFor(Duration.ofSeconds(3));
        client.writeFile(PATH, content);
        cluster.runFor(Duration.ofSeconds(3));

        server.resumeProcess();

        assertFileSurvivesLossOfFirstDomain();
    }

    private void assertFileSurvivesLossOfFirstDomain() throws IOException {
        cluster.runFor(Duration.ofSeconds(20));
        for (int chunkIndex = 0; chunkIndex < CHUNK_COUNT; chunkIndex++) {
            assertThat(cluster.listSealedReplicaHolders(
                            new ChunkId(cluster.getFile(PATH).id(), chunkIndex)))
                    .extracting(SimulatedChunkServer::getFailureDomain)
                    .containsExactlyInAnyOrder("rack-1", "rack-1", "rack-2");
        }
        firstDomain.forEach(SimulatedChunkServer::destroyHost);
        assertThat(client.readFile(PATH)).isEqualTo(content);
    }
}
