package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.Messages.APPEND;
import static io.leasefs.simulator.scenario.Messages.COPY;
import static io.leasefs.simulator.scenario.Messages.HELLO;
import static io.leasefs.simulator.scenario.Messages.REPORT;
import static io.leasefs.simulator.scenario.Messages.SLICE;
import static io.leasefs.simulator.scenario.Messages.matchDelete;
import static io.leasefs.simulator.scenario.Messages.matchDestination;
import static io.leasefs.simulator.scenario.Messages.matchReplica;
import static io.leasefs.simulator.scenario.Messages.matchReport;
import static io.leasefs.simulator.scenario.Messages.matchSource;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.read.AsyncReader;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.report.SliceReader;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.SealedSlice;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedCredentials;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.SimulatedProcess;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.leasefs.testkit.servers.SimulatedMetadataServer;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReportRaceTest extends ScenarioFixture {
    private static final int LAST_CHUNK_INDEX = 3;

    /** A slice that follows the one with chunk 0. */
    private static final Predicate<Envelope> LATER_SLICE =
            SLICE.and(matchReport(report -> !containsFirstChunk(report.getSlice())));

    enum ReplayOrder {
        EDITS_BEFORE_REPORTS,
        EDITS_BETWEEN_REPORTS,
        EDITS_AFTER_REPORTS
    }

    private static boolean containsFirstChunk(SealedSlice slice) {
        for (var reader = new SliceReader(slice); reader.readReplica(); ) {
            if (reader.getChunkIndex() == 0) {
                return true;
            }
        }
        return false;
    }

    @Test
    void reportOfOpenChunkThatArrivesAfterCloseDeletesNoReplica() throws IOException {
        Recording recording = startRecording(1000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        SimulatedMetadataServer leader = cluster.waitForLeader();
        List<Envelope> repairs = recordRepairCommands();
        Predicate<Envelope> oldReport = matchDestination(leader)
                .and(matchReplica(
                        recording.getChunkId(0), replica -> replica.getDurable().getEndOffset() == 1000));
        MessageRule heldReport = network.holdMessages(oldReport);
        network.resetConnections(pipeline.getLast().getHost(), leader.getHost());
        waitForMatch(heldReport);
        recording.flushBytes(500);
        recording.closeFile();
        runForSeconds(1);

        List<Envelope> lateReports = recordDeliveries(oldReport);
        heldReport.removeRule();
        runForSeconds(15);

        assertThat(lateReports).isNotEmpty();
        assertThat(repairs).isEmpty();
        assertThat(listLocations(0)).hasSameElementsAs(pipeline);
    }

    @Test
    void staleReplicaThatReportsFirstServesOnlyItsPrefixAndNeverCounts() throws IOException {
        Recording recording = startRecording(1000);
        SimulatedChunkServer staleServer = recording.getPipeline().getLast();
        MessageRule heldAppend = network.holdMessages(APPEND.and(matchDestination(staleServer)));
        var _ = recording.startFlush(500);
        cluster.runFor(Duration.ofMillis(50));
        recording.getClient().crashProcess();
        staleServer.crashProcess();
        heldAppend.removeRule();
        // A restarted head no longer knows that the last flush was not committed.
        recording.getPipeline().getFirst().restartProcess();
        assertThat(client.recoverLease(PATH)).isEqualTo(1500);
        recording.appendFrom(cluster.createClient(), PATH);
        recording.flushBytes(700);
        recording.closeFile();
        waitForReplication(PATH);
        List<SimulatedChunkServer> currentServers = cluster.listSealedReplicaHolders(recording.getChunkId(0));

        cluster.getServers().forEach(SimulatedNode::cutPower);
        List<Envelope> deletes = recordSends(matchDelete(recording.getChunkId(0)));
        cluster.getMetadataServers().forEach(SimulatedNode::startProcess);
        staleServer.startProcess();
        runForSeconds(10);
        assertThat(staleServer.getReportedReplicas()).containsEntry(recording.getChunkId(0), ReplicaState.STALE);
        assertThat(listLocations(0)).isEmpty();
        AsyncReader reader = cluster.waitForResult(client.getAsyncClient().openFile(PATH));
        var prefix = ByteBuffer.allocate(1000);
        assertThat(cluster.waitForResult(reader.read(0, prefix))).isEqualTo(1000);
        recording.checkBytes(0, prefix.array());
        CompletableFuture<Integer> read = reader.read(1000, ByteBuffer.allocate(1000));
        runForSeconds(5);
        assertThat(read).isNotDone();
        assertThat(deletes).isEmpty();

        cluster.getChunkServers().forEach(SimulatedNode::startProcess);
        assertThat(cluster.waitForResult(read)).isEqualTo(1000);
        runForSeconds(15);
        assertThat(deletes).isNotEmpty().allMatch(matchDestination(staleServer));
        assertThat(listLocations(0)).hasSameElementsAs(currentServers);
    }

    @Test
    void delayedDeleteSparesReplicaWhoseDiskWasOffline() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 4).withLayout(2, 4));
        Recording recording = writeFile(PATH, 1000);
        ChunkId chunkId = recording.getChunkId(0);
        SimulatedChunkServer server = cluster.listSealedReplicaHolders(chunkId).getFirst();
        SimulatedChunkServer otherHolder =
                cluster.listSealedReplicaHolders(chunkId).getLast();
        MessageRule heldDelete = network.holdMessages(matchDelete(chunkId).and(matchDestination(server)));
        runAdminCommand(AdminRequest.newBuilder()
                .setDecommissionServerName(server.getHost().getName()));
        waitForMatch(heldDelete);

        SimulatedDisk disk = findDisk(server, recording.getWrittenBytes());
        disk.setFailed(true);
        waitUntil(() -> !server.getReportedReplicas().containsKey(chunkId), 10);
        runAdminCommand(AdminRequest.newBuilder()
                .setRecommissionServerName(server.getHost().getName()));
        runAdminCommand(AdminRequest.newBuilder()
                .setDecommissionServerName(otherHolder.getHost().getName()));
        disk.setFailed(false);
        waitUntil(() -> !otherHolder.getReportedReplicas().containsKey(chunkId), 20);
        network.holdMessages(COPY);
        heldDelete.removeRule();
        runForSeconds(2);

        assertThat(cluster.listSealedReplicaHolders(chunkId)).hasSize(3).contains(server);
    }

    @Test
    void endsDeleteWhoseRemovalIsHiddenByLateCreate() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 4));
        List<Envelope> hellos = recordSends(HELLO);
        cluster.getChunkServers().forEach(SimulatedNode::restartProcess);
        List<Envelope> creates = recordSends(Envelope.matchMessage(PipelineRequest.class, PipelineRequest::hasCreate));
        ChunkId chunkId = writeFile(PATH, 1000).getChunkId(0);
        SimulatedChunkServer returningServer =
                cluster.listSealedReplicaHolders(chunkId).getFirst();
        returningServer.crashProcess();
        runForSeconds(60);
        waitForReplication(PATH);
        List<Envelope> deletes = recordSends(matchDelete(chunkId));
        MessageRule heldDelete = network.holdMessages(matchDelete(chunkId));
        returningServer.startProcess();
        waitForMatch(heldDelete);
        var server = (SimulatedChunkServer) cluster.getNode(deletes.getFirst().destination());
        Envelope hello = hellos.stream().filter(matchSource(server)).toList().getLast();
        ServerEndpoint endpoint = ((ReportMessage) hello.message()).getHello().getEndpoint();
        PipelineRequest.Builder lateCreate =
                ((PipelineRequest) creates.getLast().message()).toBuilder();
        lateCreate.getCreateBuilder().setPipelineId(1).setMembers(Protocols.REPLICA_COUNT - 1, endpoint);
        lateCreate.getCreateBuilder().setGrant(SimulatedCredentials.signCreateGrant(lateCreate.getCreate()));
        SimulatedProcess writer = network.addHost("late-writer").startProcess();
        var connection = writer.connect(
                Protocols.PIPELINE,
                endpoint.getAddress(),
                writer.createLoop(),
                new ConnectionListener<PipelineResponse>() {
                    @Override
                    public void onMessage(PipelineResponse response, ByteBuf payload) {}

                    @Override
                    public void onClose(Failure cause) {}
                });
        cluster.runFor(Duration.ofMillis(50));

        // The deletion and the creation both end within the delay of one report.
        getDisk(server).setLatency(Duration.ofNanos(10_000), Duration.ofNanos(20_000));
        List<Envelope> removals =
                recordSends(matchReplica(chunkId, replica -> replica.getState() == ReplicaState.REMOVED));
        heldDelete.removeRule();
        cluster.runFor(Duration.ofMillis(1));
        connection.send(lateCreate.build());
        cluster.getChunkServers().stream()
                .filter(other -> !other.equals(server))
                .findFirst()
                .orElseThrow()
                .crashProcess();
        waitUntil(() -> server.getReportedReplicas().get(chunkId) != ReplicaState.SEALED, 10);
        assertThat(removals).isEmpty();

        // The server is now the only possible target for the third replica.
        waitForReplication(PATH);
    }

    @Test
    void losesNoReplicaWhenPartsOfSeveralReportAttemptsInterleave() throws IOException {
        Recording recording = writeFileOfSeveralSlices();
        List<SimulatedChunkServer> holders = cluster.listSealedReplicaHolders(recording.getChunkId(LAST_CHUNK_INDEX));
        SimulatedChunkServer server = holders.getFirst();
        SimulatedMetadataServer leader = cluster.waitForLeader();
        Predicate<Envelope> link = matchSource(server).and(matchDestination(leader));
        List<Envelope> repairs = recordRepairCommands();
        // A closed connection may lose its messages, so several attempts are held.
        int heldAttemptCount = 5;
        MessageRule heldAttempts = network.holdMessages(HELLO.and(link)).limitMatches(heldAttemptCount);
        MessageRule heldSlice = network.holdMessages(LATER_SLICE.and(link));
        for (int attempt = 0; attempt <= heldAttemptCount; attempt++) {
            int previousCount = attempt;
            network.resetConnections(server.getHost(), leader.getHost());
            waitUntil(() -> heldAttempts.getMatchCount() + heldSlice.getMatchCount() > previousCount, 10);
        }
        assertThat(listLocations(LAST_CHUNK_INDEX)).hasSameElementsAs(holders);

        List<Envelope> lateHellos = recordDeliveries(HELLO.and(link));
        heldAttempts.removeRule();
        cluster.runFor(Duration.ofMillis(5));
        assertThat(lateHellos).isNotEmpty();
        assertThat(listLocations(LAST_CHUNK_INDEX)).hasSameElementsAs(holders);
        heldSlice.removeRule();
        runForSeconds(40);

        assertThat(repairs).isEmpty();
        assertThat(listLocations(LAST_CHUNK_INDEX)).hasSameElementsAs(holders);
    }

    @Test
    void viewStaysIncompleteUntilInterruptedReportIsResent() throws IOException {
        Recording recording = writeFileOfSeveralSlices();
        SimulatedChunkServer server =
                cluster.listSealedReplicaHolders(recording.getChunkId(0)).getFirst();
        List<Envelope> repairs = recordRepairCommands();
        MessageRule heldSlices = network.holdMessages(LATER_SLICE.and(matchSource(server)));
        cluster.getMetadataServers().forEach(SimulatedNode::restartProcess);
        SimulatedMetadataServer leader = cluster.waitForLeader();
        runForSeconds(2);
        assertThat(heldSlices.getMatchCount()).isPositive();
        assertThat(getLeaderStatus().getStorage().getIsViewComplete()).isFalse();

        Predicate<Envelope> link = matchSource(server).and(matchDestination(leader));
        List<Envelope> newAttempts = recordSends(HELLO.and(link));
        MessageRule rejection = network.dropMessages(LATER_SLICE.and(link)).limitMatches(1);
        MessageRule heldResend = network.holdMessages(LATER_SLICE.and(link));
        heldSlices.removeRule();
        waitUntil(() -> heldResend.getMatchCount() > 0, 2);
        assertThat(rejection.getMatchCount()).isOne();
        assertThat(newAttempts).hasSize(1);
        runForSeconds(1);
        assertThat(getLeaderStatus().getStorage().getIsViewComplete()).isFalse();

        heldResend.removeRule();
        runForSeconds(1);
        assertThat(getLeaderStatus().getStorage().getIsViewComplete()).isTrue();
        assertThat(repairs).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void promotedFollowerKnowsCurrentReplicasInAnyOrderOfReportsAndEdits(ReplayOrder order) throws IOException {
        SimulatedMetadataServer follower = getFollower();
        follower.getLogMember().setApplyStalled(order != ReplayOrder.EDITS_BEFORE_REPORTS);
        MessageRule heldReports = network.holdMessages(REPORT.and(matchDestination(follower)))
                .limitMatches(order == ReplayOrder.EDITS_BEFORE_REPORTS ? Integer.MAX_VALUE : 0);
        List<Envelope> reports = recordDeliveries(matchDestination(follower));
        Recording recording = startRecording(1000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        long writerEpoch = recording.getFile().epoch();
        List<Envelope> repairs = recordRepairCommands();
        if (order == ReplayOrder.EDITS_BETWEEN_REPORTS) {
            follower.getLogMember().setApplyStalled(false);
            runForSeconds(1);
            follower.getLogMember().setApplyStalled(true);
        }
        recording.getClient().crashProcess();
        client.recoverLease(PATH);
        waitForReplication(PATH);
        runForSeconds(1);
        assertThat(follower.getLogMember().getAppliedIndex()
                        == cluster.getLogGroup().getCommitIndex())
                .isEqualTo(order == ReplayOrder.EDITS_BEFORE_REPORTS);

        cluster.crashLeader();
        promoteServer(follower);
        runForSeconds(1);
        heldReports.removeRule();
        follower.getLogMember().setApplyStalled(false);
        runForSeconds(15);

        assertThat(reports)
                .anyMatch(matchReplica(recording.getChunkId(0), replica -> replica.getVersion() == writerEpoch))
                .anyMatch(matchReplica(recording.getChunkId(0), replica -> replica.getVersion() == writerEpoch + 1));
        assertThat(cluster.waitForLeader()).isEqualTo(follower);
        assertThat(listLocations(0)).hasSameElementsAs(pipeline);
        assertThat(repairs).isEmpty();
    }

    /** Starts a cluster in which every server holds every chunk of the file, and reports one per slice. */
    private Recording writeFileOfSeveralSlices() throws IOException {
        startCluster(ClusterOptions.DEFAULT
                .withServerCounts(3, 3)
                .withSettings(
                        SETTINGS, ClusterOptions.DEFAULT.chunkServerSettings().withSliceReplicaCount(1)));
        return writeFile(PATH, (LAST_CHUNK_INDEX + 1) * CHUNK_BYTES);
    }
}
