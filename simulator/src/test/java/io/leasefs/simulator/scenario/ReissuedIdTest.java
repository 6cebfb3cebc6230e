package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.leasefs.chunkserver.store.StoreType;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.image.ImageWriter;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All metadata servers start from old directories, and issue a lost file's id again before its chunk servers connect. */
class ReissuedIdTest {
    private static final String PATH = "/recording";

    private final SimulatedCluster cluster = SimulatedCluster.startCluster(
            1, ClusterOptions.DEFAULT.withServerCounts(3, 6).withLayout(1, 3).withStoreType(StoreType.FILE));

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsReplicasOfLostFileApartFromThoseOfNewFile(boolean isLostFileClosed) throws IOException {
        List<SimulatedChunkServer> lostHolders = cluster.getChunkServers().subList(0, 3);
        List<SimulatedChunkServer> newHolders = cluster.getChunkServers().subList(3, 6);
        newHolders.forEach(SimulatedNode::crashProcess);
        cluster.runFor(Duration.ofSeconds(2));
        ByteString.Output oldImage = ByteString.newOutput();
        ImageWriter.writeImage(cluster.getCommittedState().takeSnapshot(), oldImage);
        byte[] lostBytes = writeFile(isLostFileClosed);
        long lostFileId = cluster.listFiles().getFirst().id();
        cluster.getClients().forEach(SimulatedNode::crashProcess);
        lostHolders.forEach(SimulatedNode::crashProcess);

        cluster.restoreBackup(oldImage.toByteString());
        newHolders.forEach(SimulatedNode::startProcess);
        cluster.runFor(Duration.ofSeconds(2));
        byte[] expectedBytes = writeFile(true);
        assertThat(cluster.listFiles().getFirst().id()).isEqualTo(lostFileId);
        newHolders.forEach(SimulatedNode::crashProcess);
        lostHolders.forEach(SimulatedNode::startProcess);
        cluster.runFor(Duration.ofSeconds(2));
        SimulatedClient client = cluster.createClient();
        cluster.waitForResult(client.getAsyncClient()
                .runAdminCommand(AdminRequest.newBuilder()
                        .setAcceptMetadataLoss(Empty.getDefaultInstance())
                        .build()));
        cluster.runFor(Duration.ofSeconds(30));

        assertThatThrownBy(() -> client.readFile(PATH)).isInstanceOf(LeaseFsException.class);
        newHolders.forEach(SimulatedNode::startProcess);
        cluster.runFor(Duration.ofSeconds(60));
        assertThat(client.readFile(PATH)).isEqualTo(expectedBytes);
        assertThat(lostHolders)
                .allMatch(server ->
                        ScenarioFixture.findStoredBytes(server, lostBytes).isPresent());
    }

    private byte[] writeFile(boolean closesFile) throws IOException {
        byte[] bytes = cluster.generateBytes(1000);
        SimulatedClient.BlockingWriter writer = cluster.createClient().createFile(PATH);
        writer.writeAndFlush(bytes);
        if (closesFile) {
            writer.closeFile();
        }
        cluster.runFor(Duration.ofSeconds(2));
        return bytes;
    }
}
