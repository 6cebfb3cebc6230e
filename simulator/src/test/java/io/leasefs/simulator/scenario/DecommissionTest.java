package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.Messages.COPY;
import static io.leasefs.simulator.scenario.Messages.FENCE_RESULT;
import static io.leasefs.simulator.scenario.Messages.matchDestination;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DecommissionTest extends ScenarioFixture {
    enum WriterState {
        FLUSHING,
        IDLE,
        DEAD,
        IN_RECOVERY
    }

    @ParameterizedTest
    @EnumSource
    void releasesAllMembersOfOpenChunkOnlyWhenEveryFlushedByteHasThreeCopiesElsewhere(WriterState state)
            throws IOException {
        Recording recording = startRecording(5 * CHUNK_BYTES + 1000);
        List<SimulatedChunkServer> servers = recording.getPipeline();
        ChunkId openChunkId = recording.getChunkId(
                recording.getFile().getOpenChunks().getFirst().getChunkIndex());
        assertThat(countSealedReplicas(servers)).isPositive();
        MessageRule heldAnswers = network.holdMessages(FENCE_RESULT);
        if (state == WriterState.DEAD || state == WriterState.IN_RECOVERY) {
            recording.getClient().cutPower();
        }
        if (state == WriterState.IN_RECOVERY) {
            var _ = startRecovery();
            waitForMatch(heldAnswers);
        }

        for (SimulatedChunkServer server : servers) {
            decommissionServer(server);
        }

        heldAnswers.removeRule();
        if (state == WriterState.DEAD) {
            waitUntil(() -> countSealedReplicas(servers) == 0, 5);
            runForSeconds(1);
            assertThat(recording.getFile().isOpen()).isTrue();
            assertThat(countDrainedServers()).isZero();
        }
        for (int pollCount = 0; countDrainedServers() < servers.size(); pollCount++) {
            assertThat(pollCount).isLessThan(300);
            assertThat(getLeaderStatus().getStorage().getMissingChunkCount()).isZero();
            if (state == WriterState.FLUSHING) {
                CompletableFuture<Long> flush = recording.startFlush(100);
                waitUntil(flush::isDone, 1);
                cluster.waitForResult(flush);
            }
            cluster.runFor(Duration.ofMillis(100));
        }

        servers.forEach(server -> server.replaceDisks(server.getDisks()));
        assertThat(cluster.listSealedReplicaHolders(openChunkId)).hasSize(Protocols.REPLICA_COUNT);
        assertThat(cluster.isFullyReplicated(PATH)).isTrue();
        assertThat(client.readFile(PATH)).isEqualTo(recording.getWrittenBytes());
        assertThat(recording.getFile().isOpen()).isEqualTo(state == WriterState.FLUSHING || state == WriterState.IDLE);
        if (recording.getFile().isOpen()) {
            recording.flushBytes(CHUNK_BYTES);
        }
    }

    @Test
    void keepsReplicasUntilCopiesExistAndContinuesAfterRestartOfEveryServer() throws IOException {
        ChunkId chunkId = writeFile(PATH, 1000).getChunkId(0);
        SimulatedChunkServer server = cluster.listSealedReplicaHolders(chunkId).getFirst();
        MessageRule lostCopies = network.dropMessages(COPY);
        cluster.getLogGroup().setImageInterval(1);
        decommissionServer(server);
        runForSeconds(10);
        assertThat(lostCopies.getMatchCount()).isPositive();
        assertThat(server.getReportedReplicas()).containsOnlyKeys(chunkId);
        assertThat(getLeaderStatus().getAlertsList())
                .extracting(Alert::getCause)
                .contains("Decommissioned chunk server " + server + " still holds 1 replicas.");

        cluster.getServers().forEach(SimulatedNode::restartProcess);
        lostCopies.removeRule();
        runForSeconds(10);

        assertThat(countDrainedServers()).isOne();
        server.crashProcess();
        runForSeconds(1);
        runAdminCommand(AdminRequest.newBuilder().setRemoveServerName(server.toString()));
        assertThat(cluster.isFullyReplicated(PATH)).isTrue();
        assertThat(getLeaderStatus().getAlertsList()).isEmpty();
    }

    @Test
    void drainsReplicaOfFailedCreationWhileItsChunkStaysOpen() throws IOException {
        Recording recording = startRecording(1000);
        int nextChunkIndex = recording.getFile().chunkCount();
        Predicate<Envelope> created = Envelope.matchMessage(PipelineResponse.class, PipelineResponse::hasCreated)
                .and(matchDestination(recording.getClient()));
        List<Envelope> creations = recordSends(created);
        network.dropMessages(created).limitMatches(1);
        recording.flushBytes(CHUNK_BYTES);
        waitForElement(creations);
        var server = (SimulatedChunkServer) cluster.getNode(creations.getFirst().source());
        waitUntil(() -> server.getReportedReplicas().containsKey(recording.getChunkId(nextChunkIndex)), 1);

        decommissionServer(server);
        runForSeconds(5);

        assertThat(countDrainedServers()).isOne();
    }

    @Test
    void placesChunksOnServerOnlyAfterItIsRecommissioned() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 4));
        SimulatedChunkServer server = cluster.getChunkServers().getFirst();
        List<Envelope> creates = recordSends(Envelope.matchMessage(PipelineRequest.class, PipelineRequest::hasCreate)
                .and(matchDestination(server)));
        decommissionServer(server);
        decommissionServer(server);
        assertThatThrownBy(() -> decommissionServer(cluster.getChunkServers().getLast()))
                .hasMessageContaining("would leave 2 chunk servers in service");
        writeFile("/first", 10 * CHUNK_BYTES);
        assertThat(creates).isEmpty();

        runAdminCommand(AdminRequest.newBuilder().setRecommissionServerName(server.toString()));
        runForSeconds(1);
        writeFile("/second", 10 * CHUNK_BYTES);

        assertThat(countSealedReplicas(List.of(server))).isPositive();
        assertThat(getLeaderStatus().getAlertsList()).isEmpty();
    }

    private void decommissionServer(SimulatedChunkServer server) throws IOException {
        runAdminCommand(AdminRequest.newBuilder().setDecommissionServerName(server.toString()));
    }

    private long countDrainedServers() throws IOException {
        return getLeaderStatus().getStorage().getServersList().stream()
                .filter(server -> server.getDecommission() == ChunkServerStatus.Decommission.DRAINED)
                .count();
    }

    private static long countSealedReplicas(List<SimulatedChunkServer> servers) {
        return servers.stream()
                .flatMap(server -> server.getReportedReplicas().values().stream())
                .filter(state -> state == ReplicaState.SEALED)
                .count();
    }
}
