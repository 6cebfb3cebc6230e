package io.leasefs.simulator.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedClient.BlockingWriter;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.error.LeaseLostException;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.simulator.scenario.ScenarioFixture;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest extends StorageFixture {
    private final SimulatedClient writerClient = cluster.createClient();
    private final byte[] expectedBytes = cluster.generateBytes(1000);
    private BlockingWriter writer;
    private List<SimulatedChunkServer> pipeline;

    @BeforeEach
    void startRecording() throws IOException {
        writer = writerClient.createFile(PATH);
        writer.writeAndFlush(expectedBytes);
        pipeline = cluster.getPipeline(PATH);
    }

    @Test
    void copiesBytesOfSingleHolderBeforeClosingTheFile() throws IOException {
        writerClient.crashProcess();
        pipeline.subList(0, 2).forEach(SimulatedNode::crashProcess);

        assertThat(client.recoverLease(PATH)).isEqualTo(expectedBytes.length);
        pipeline.getLast().crashProcess();

        assertThat(client.readFile(PATH)).isEqualTo(expectedBytes);
    }

    @Test
    void lateCallerGetsTheRecoveredLengthAndNotTheNextWriters() throws IOException {
        SimulatedClient lateClient = cluster.createClient();
        MessageRule polls = cluster.getNetwork()
                .holdMessages(Envelope.matchMessage(MetadataRequest.class, MetadataRequest::hasListChunks)
                        .and(envelope -> envelope.source().equals(lateClient.getHost())));
        CompletableFuture<Long> recovery = lateClient.getAsyncClient().recoverLease(PATH);
        cluster.waitUntil(() -> cluster.isFileClosed(PATH));
        client.appendFile(PATH).writeAndFlush(cluster.generateBytes(200_000));
        client.recoverLease(PATH);

        polls.removeRule();

        assertThat(cluster.waitForResult(recovery)).isEqualTo(expectedBytes.length);
    }

    @Test
    void waitsForDeadMemberUntilOperatorRemovesIt() throws IOException {
        writerClient.crashProcess();
        SimulatedChunkServer deadServer = pipeline.getFirst();
        deadServer.crashProcess();
        pipeline.subList(1, 3).forEach(SimulatedNode::restartProcess);

        cluster.runFor(deadServerTimeout.multipliedBy(2));
        assertThat(cluster.isFileClosed(PATH)).isFalse();
        assertThat(getAlert("recovery_waits_for_servers").getCause()).contains(PATH, deadServer.toString());
        assertThatThrownBy(() -> runAdminCommand(AdminRequest.newBuilder()
                        .setRemoveServerName(pipeline.getLast().toString())))
                .hasMessageContaining("is connected");

        runAdminCommand(AdminRequest.newBuilder().setRemoveServerName(deadServer.toString()));
        cluster.waitUntil(() -> cluster.isFileClosed(PATH), Duration.ofSeconds(2));
        assertThat(client.readFile(PATH)).isEqualTo(expectedBytes);

        deadServer.startProcess();
        cluster.waitUntil(
                () -> cluster.getCommittedState().getChunkServers().findServerByName(deadServer.toString()) != null);
    }

    @Test
    void dropsAnswerOfRemovedServerWhoseConnectionIsStillOpen() throws IOException {
        SimulatedChunkServer head = pipeline.getFirst();
        cluster.getNetwork()
                .holdMessages(Envelope.matchMessage(PipelineRequest.class, PipelineRequest::hasAppend)
                        .and(envelope -> !envelope.destination().equals(head.getHost())));
        writer.writeBytes(new byte[100]);
        var _ = writer.getAsyncWriter().flush();
        cluster.runFor(Duration.ofMillis(20));
        writerClient.crashProcess();
        pipeline.forEach(SimulatedNode::restartProcess);
        // An incomplete view holds back the copy of the head's longer replica.
        cluster.getChunkServers().stream()
                .filter(server -> !pipeline.contains(server))
                .findFirst()
                .orElseThrow()
                .pauseProcess();
        cluster.crashLeader();
        cluster.waitForResult(client.getAsyncClient().startLeaseRecovery(PATH));
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(getAlert("recovery_waits_for_copy").getCause()).contains(PATH);
        head.destroyHost();
        cluster.runFor(Duration.ofSeconds(5));

        runAdminCommand(AdminRequest.newBuilder().setRemoveServerName(head.toString()));

        cluster.waitUntil(() -> cluster.isFileClosed(PATH), Duration.ofSeconds(2));
        assertThat(client.readFile(PATH)).isEqualTo(expectedBytes);
    }

    @Test
    void staysInRecoveryWithoutAnyReplicaUntilOperatorAcceptsLoss() throws IOException {
        writerClient.crashProcess();
        for (SimulatedChunkServer server : pipeline) {
            server.replaceDisks(server.getDisks());
            server.startProcess();
        }

        cluster.runFor(deadServerTimeout.multipliedBy(2));
        assertThat(getAlert("recovery_data_missing").getRemedy()).contains("leasefs admin accept-data-loss " + PATH);

        runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));
        assertThat(cluster.isFileClosed(PATH)).isTrue();
        assertThat(client.readFile(PATH)).isEmpty();
    }

    @Test
    void acceptedLossEndsAtTheLastFlushPointOfTheSealedChunks() throws IOException {
        loseLoggedFlushPoint();

        runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));

        assertThat(client.readFile(PATH)).isEqualTo(expectedBytes);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void acceptedLossMergesSealedReplicasThatAreDamagedInDifferentPackets(int flushHolderIndex) throws IOException {
        byte[] laterBytes = cluster.generateBytes(1000);
        writer.writeAndFlush(laterBytes);
        loseLoggedFlushPoint();
        List<SimulatedChunkServer> holders = cluster.listSealedReplicaHolders(
                new ChunkId(cluster.getFile(PATH).id(), 0));
        for (SimulatedChunkServer holder : holders) {
            byte[] pattern =
                    Arrays.copyOf(holder.equals(holders.get(flushHolderIndex)) ? laterBytes : expectedBytes, 32);
            ScenarioFixture.flipBit(holder, pattern, 0);
        }
        MessageRule copies = cluster.getNetwork().holdMessages(Envelope.matchMessage(ReadRequest.class, _ -> true));
        cluster.crashLeader();
        cluster.runFor(deadServerTimeout.multipliedBy(2));

        runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));

        copies.removeRule();
        assertThat(client.readFile(PATH)).isEqualTo(Bytes.concat(expectedBytes, laterBytes));
    }

    /** Leaves a stuck recovery whose sealed chunks end within a flush. */
    private void loseLoggedFlushPoint() throws IOException {
        MessageRule heldSeals = cluster.getNetwork()
                .holdMessages(Envelope.matchMessage(
                        MetadataRequest.class, request -> request.getEdit().hasSealChunks()));
        cluster.runFor(Duration.ofSeconds(1));
        long flushPoint = writer.writeAndFlush(cluster.generateBytes(100_000));
        heldSeals.removeRule();
        cluster.runFor(Duration.ofSeconds(1));
        // The first seal may predate the acknowledgement. The seal of a broken reserve then logs the flush point.
        List<SimulatedChunkServer> lastPipeline = cluster.getPipeline(PATH);
        cluster.getMembers(cluster.getFile(PATH).getOpenChunks().get(1)).stream()
                .filter(server -> !lastPipeline.contains(server))
                .findFirst()
                .orElseThrow()
                .restartProcess();
        cluster.waitUntil(() -> cluster.getFile(PATH).flushPoint() == flushPoint);
        writerClient.crashProcess();
        for (SimulatedChunkServer server : lastPipeline) {
            cluster.runFor(Duration.ofSeconds(2));
            server.replaceDisks(server.getDisks());
            server.startProcess();
        }
        cluster.runFor(deadServerTimeout.multipliedBy(2));
        assertThat(cluster.getFile(PATH).extents().getLength()).isBetween(expectedBytes.length + 1L, flushPoint - 1);
    }

    @Test
    void fencesWriterOfDeletedFileWhileViewIsIncomplete() throws IOException {
        SimulatedChunkServer lateServer = cluster.getChunkServers().stream()
                .filter(server -> !pipeline.contains(server))
                .findFirst()
                .orElseThrow();
        lateServer.pauseProcess();
        cluster.crashLeader();

        cluster.waitForResult(client.getAsyncClient().deletePathPermanently(PATH, false));
        cluster.runFor(Duration.ofMillis(200));

        assertThatThrownBy(() -> writer.writeAndFlush(expectedBytes)).isInstanceOf(LeaseLostException.class);
        assertThat(getStatus().getStorage().getIsViewComplete()).isFalse();
        lateServer.resumeProcess();
        cluster.waitUntil(() -> countReplicas() == 0);
    }
}
