package io.leasefs.simulator.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedClient.BlockingWriter;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.StuckRecovery;
import io.leasefs.simulator.scenario.DirectConnection;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An accepted loss keeps every byte that a server may still deliver, and none that is lost. */
class AcceptedLossTest extends StorageFixture {
    private final SimulatedClient writerClient = cluster.createClient();
    private final byte[] expectedBytes = cluster.generateBytes(1000);
    private BlockingWriter writer;
    private List<SimulatedChunkServer> pipeline;

    @BeforeEach
    void startRecording() throws IOException {
        writer = writerClient.createFile(PATH);
        writer.writeAndFlush(expectedBytes);
        pipeline = cluster.getPipeline(PATH);
        cluster.runFor(Duration.ofSeconds(1));
    }

    @Test
    void refusesUntilConnectedMembersHaveAnswered() throws IOException {
        MessageRule fences = cluster.getNetwork()
                .holdMessages(Envelope.matchMessage(ReportCommand.class, command -> command.getFencesCount() > 0));
        startRecovery();
        assertThatThrownBy(this::acceptLoss).hasMessageContaining("is not stuck");
        cluster.runFor(Duration.ofSeconds(3));

        assertThatThrownBy(this::acceptLoss).hasMessageContaining("have not answered");

        fences.removeRule();
        assertThat(client.recoverLease(PATH)).isEqualTo(expectedBytes.length);
    }

    @Test
    void newLeaderRefusesWhileTheHolderHasNotConnected() throws IOException {
        waitForStuckCopy();
        pipeline.getFirst().pauseProcess();
        cluster.getMetadataServers().forEach(SimulatedNode::restartProcess);
        cluster.waitForLeader();
        cluster.runFor(Duration.ofSeconds(4));

        assertThatThrownBy(this::acceptLoss).hasMessageContaining("declare-dead");

        pipeline.getFirst().resumeProcess();
        cluster.runFor(Duration.ofSeconds(5));
        declareServersDead();
        acceptLoss();
        assertThat(client.readFile(PATH)).isEqualTo(expectedBytes);
    }

    @Test
    void refusesToKeepLessThanItShowedUntilTheHolderIsDeclaredDead() throws IOException {
        waitForStuckCopy();
        assertThat(previewLoss().getAvailableLength()).isEqualTo(expectedBytes.length);
        pipeline.getFirst().crashProcess();
        cluster.runFor(Duration.ofSeconds(1));

        assertThatThrownBy(this::acceptLoss).hasMessageContaining("declare-dead");

        declareServersDead();
        assertThatThrownBy(() -> runAdminCommand(AdminRequest.newBuilder()
                        .setAcceptDataLossPath(PATH)
                        .setMinAvailableLength(expectedBytes.length)))
                .hasMessageContaining("only 0 of the expected 1000 bytes");
        acceptLoss();
        assertThat(client.readFile(PATH)).isEmpty();
    }

    @Test
    void endsBeforeLostSealedChunk() throws IOException {
        pipeline.forEach(SimulatedNode::crashProcess);
        for (int index = 0; index < 5; index++) {
            writer.writeAndFlush(cluster.generateBytes(40_000));
            cluster.runFor(Duration.ofSeconds(1));
        }
        assertThat(cluster.getFile(PATH).extents().getLength()).isGreaterThan(100_000);
        writerClient.crashProcess();
        cluster.getChunkServers().forEach(SimulatedNode::crashProcess);
        pipeline.forEach(SimulatedNode::startProcess);
        cluster.waitUntil(() -> cluster.listSealedReplicaHolders(
                                new ChunkId(cluster.getFile(PATH).id(), 0))
                        .size()
                == 3);
        startRecovery();
        cluster.runFor(Duration.ofSeconds(4));
        assertThatThrownBy(this::acceptLoss).hasMessageContaining("declare-dead");

        declareServersDead();

        assertThat(previewLoss().getAvailableLength()).isEqualTo(expectedBytes.length);
        assertThat(previewLoss().getKnownFlushPoint()).isGreaterThan(100_000);
        acceptLoss();
        assertThat(client.readFile(PATH)).isEqualTo(expectedBytes);
    }

    /** Leaves the head as the only running chunk server. */
    private void waitForStuckCopy() throws IOException {
        writerClient.crashProcess();
        cluster.getChunkServers().stream()
                .filter(server -> !server.equals(pipeline.getFirst()))
                .forEach(SimulatedNode::crashProcess);
        startRecovery();
        cluster.runFor(Duration.ofSeconds(4));
    }

    private void startRecovery() throws IOException {
        writerClient.crashProcess();
        cluster.waitForResult(client.getAsyncClient().startLeaseRecovery(PATH));
    }

    private void declareServersDead() throws IOException {
        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
        cluster.runFor(Duration.ofSeconds(2));
    }

    private void acceptLoss() throws IOException {
        runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));
    }

    private StuckRecovery previewLoss() throws IOException {
        return cluster.waitForResult(new DirectConnection(cluster, cluster.waitForLeader())
                        .sendRequest(MetadataRequest.newBuilder()
                                .setAdmin(AdminRequest.newBuilder().setListStuckRecoveriesAfterFileId(0))))
                .getRecoveryPage()
                .getRecoveries(0);
    }
}
