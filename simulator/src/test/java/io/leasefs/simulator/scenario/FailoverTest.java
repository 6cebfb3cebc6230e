package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.Messages.DELETE;
import static io.leasefs.simulator.scenario.Messages.REPORT;
import static io.leasefs.simulator.scenario.Messages.matchCommand;
import static io.leasefs.simulator.scenario.Messages.matchDelete;
import static io.leasefs.simulator.scenario.Messages.matchDestination;
import static io.leasefs.simulator.scenario.Messages.matchReport;
import static io.leasefs.simulator.scenario.Messages.matchSource;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.FileStatus;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.error.LeaseLostException;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.AddChunks;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.CopyReplica;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.SealChunks;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.leasefs.testkit.servers.SimulatedMetadataServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest extends ScenarioFixture {
    @Test
    void keepsLeaseOfIdleWriterThatReconnectsSlowly() throws IOException {
        Recording recording = startRecording(1000);
        for (SimulatedMetadataServer follower : listFollowers()) {
            network.holdMessages(matchSource(recording.getClient()).and(matchDestination(follower)));
        }

        cluster.crashLeader();
        cluster.runFor(SETTINGS.leaseTimeout().multipliedBy(2));

        assertThat(recording.getFile().lease()).isNotNull();
    }

    @Test
    void endsLeaseOfSilentWriterAFullTimeoutAfterFailover() throws IOException {
        Recording recording = createRecording(PATH);
        List<MessageRule> heldMessages = listFollowers().stream()
                .map(follower ->
                        network.holdMessages(matchSource(recording.getClient()).and(matchDestination(follower))))
                .toList();
        cluster.runFor(SETTINGS.leaseTimeout().dividedBy(2));

        cluster.crashLeader();
        cluster.waitForLeader();
        cluster.runFor(SETTINGS.leaseTimeout());
        assertThat(recording.getFile().lease()).isNotNull();
        waitUntil(() -> cluster.isFileClosed(PATH), SETTINGS.leaseTimeout().toSeconds());

        heldMessages.forEach(MessageRule::removeRule);
        assertThatThrownBy(() -> recording.flushBytes(100)).isInstanceOf(LeaseLostException.class);
        assertThat(client.readFile(PATH)).isEmpty();
    }

    @Test
    void refusesDelayedDeleteOfDeposedLeader() throws IOException {
        ChunkId chunkId = writeFile(PATH, 1000).getChunkId(0);
        SimulatedChunkServer returningServer =
                cluster.listSealedReplicaHolders(chunkId).getFirst();
        returningServer.crashProcess();
        waitForReplication(PATH);
        SimulatedMetadataServer oldLeader = cluster.waitForLeader();
        MessageRule heldDeletes = network.holdMessages(DELETE.and(matchSource(oldLeader)));
        List<Envelope> deletes = recordSends(matchDelete(chunkId));
        returningServer.startProcess();
        waitForMatch(heldDeletes);
        SimulatedNode oldChoice = cluster.getNode(deletes.getFirst().destination());
        // A leader deletes the surplus replica on the fullest server.
        SimulatedChunkServer newChoice = cluster.listSealedReplicaHolders(chunkId).stream()
                .filter(server -> !server.equals(oldChoice))
                .findFirst()
                .orElseThrow();
        oldLeader.getLogMember().isolateFromMembers(Duration.ofMinutes(1));
        getDisk(newChoice).setCapacityBytes(1 << 30);
        List<Envelope> usageReports = recordDeliveries(
                matchReport(report -> report.getHeartbeat().getUsage().getCapacityBytes() == 1 << 30));
        MessageRule heldTerm =
                network.holdMessages(matchCommand(ReportCommand::hasTerm).and(matchDestination(newChoice)));
        waitUntil(() -> usageReports.size() > 3, 5);
        heldTerm.removeRule();
        waitUntil(() -> cluster.listSealedReplicaHolders(chunkId).size() == 3, 5);
        assertThat(cluster.listSealedReplicaHolders(chunkId)).doesNotContain(newChoice);
        assertThat(oldLeader.getLogMember().getLeaderTerm()).isPositive();

        List<Envelope> lateDeletes = recordDeliveries(matchDelete(chunkId).and(matchSource(oldLeader)));
        List<Envelope> rejections =
                recordSends(matchReport(ReportMessage::hasTermRejected).and(matchSource(oldChoice)));
        heldDeletes.removeRule();

        assertThat(cluster.getScheduler()
                        .runUntil(
                                () -> cluster.listSealedReplicaHolders(chunkId).size() < 3, Duration.ofSeconds(10)))
                .isFalse();
        assertThat(lateDeletes).isNotEmpty();
        assertThat(rejections).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readerNeverGetsShortFileWhileReportsAreMissing(boolean areChunkServersRestarted) throws IOException {
        Recording recording = startRecording(CHUNK_BYTES + 1000);
        recording.flushBytes(500);
        MessageRule heldReports = network.holdMessages(REPORT);
        cluster.getMetadataServers().forEach(SimulatedNode::restartProcess);
        if (areChunkServersRestarted) {
            recording.getClient().crashProcess();
            cluster.getChunkServers().forEach(SimulatedNode::restartProcess);
        }
        assertThat(recording.getFile().flushPoint()).isLessThan(recording.getAcknowledgedLength());

        var buffer = ByteBuffer.allocate(2 * CHUNK_BYTES);
        CompletableFuture<Integer> read =
                client.getAsyncClient().openFile(PATH).thenCompose(reader -> reader.read(0, buffer));
        runForSeconds(8);
        assertThat(read).isNotDone();
        assertThat(listLocations(0)).isEmpty();
        heldReports.removeRule();

        assertThat(Arrays.copyOf(buffer.array(), cluster.waitForResult(read))).isEqualTo(recording.getWrittenBytes());
    }

    @Test
    void clusterStatusComesFromNewLeaderAlthoughOldOneStillAnswers() throws IOException {
        getLeaderStatus();
        SimulatedMetadataServer successor = getFollower();
        promoteServer(successor);
        runForSeconds(1);

        assertThat(getLeaderStatus().getServer().getAddress())
                .isEqualTo(successor.getHost().getAddress());
    }

    @Test
    void deposedLeaderGivesNoStaleAnswerWhenItResumes() throws IOException {
        Recording recording = startRecording(1000);
        SimulatedMetadataServer oldLeader = cluster.waitForLeader();
        var connection = new DirectConnection(cluster, oldLeader);
        var request = MetadataRequest.newBuilder().setStatPath(PATH);
        assertThat(cluster.waitForResult(connection.sendRequest(request))
                        .getStatus()
                        .getIsOpen())
                .isTrue();
        // A report from the next term would also tell the old leader that it is deposed.
        network.holdMessages(REPORT.and(matchDestination(oldLeader)));
        oldLeader.pauseProcess();
        oldLeader.getLogMember().isolateFromMembers(Duration.ofSeconds(5));
        recording.closeFile();
        assertThat(client.getStatus(PATH).isOpen()).isFalse();

        CompletableFuture<MetadataResponse> response = connection.sendRequest(request);
        oldLeader.resumeProcess();
        assertThat(oldLeader.getLogMember().getLeaderTerm()).isPositive();

        assertThat(cluster.waitForResult(response).getFailure().getCode()).isEqualTo(ErrorCode.NOT_LEADER);
    }

    @Test
    void restartedServersAnswerNoReadBeforeTheyHaveReplayedTheLog() throws IOException {
        writeFile(PATH, 1000);
        for (SimulatedMetadataServer server : cluster.getMetadataServers()) {
            server.getLogMember().setApplyStalled(true);
            server.restartProcess();
        }

        CompletableFuture<FileStatus> status = client.getAsyncClient().getStatus(PATH);
        cluster.waitForLeader();
        runForSeconds(5);
        assertThat(status).isNotDone();
        cluster.getLogGroup().getMembers().forEach(member -> member.setApplyStalled(false));

        assertThat(cluster.waitForResult(status).length()).isEqualTo(1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void leaderDoesNotCountItsOwnPauseAsSilenceOfOthers(int metadataServerCount) throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(metadataServerCount, 6));
        Recording recording = startRecording(3 * CHUNK_BYTES);
        List<Envelope> repairs = recordRepairCommands();
        List<MetadataResponse> timeoutEdits =
                recordEdits(edit -> edit.hasDeclareDeadStorageId() || edit.hasEndSessionId());
        SimulatedMetadataServer leader = cluster.waitForLeader();

        leader.pauseProcess();
        cluster.runFor(SETTINGS.partitionHoldTimeout().plusSeconds(10));
        MessageRule heldReports = network.holdMessages(REPORT.and(matchDestination(leader)));
        leader.resumeProcess();
        runForSeconds(1);
        heldReports.removeRule();
        runForSeconds(15);

        assertThat(timeoutEdits).isEmpty();
        assertThat(repairs).isEmpty();
        recording.flushBytes(1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 60})
    void copiesOnlyLastReplicasWhileSeveralRacksAreBrieflyCutOff(int partitionSeconds) throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 10).withLayout(1, 5));
        Recording recording = writeFile(PATH, 20 * CHUNK_BYTES);
        List<SimulatedChunkServer> isolatedServers = cluster.getChunkServers().stream()
                .filter(server -> List.of("rack-1", "rack-2").contains(server.getFailureDomain()))
                .toList();
        List<MetadataResponse> timeoutEdits = recordEdits(Edit::hasDeclareDeadStorageId);

        for (int round = 0; round < 2; round++) {
            List<Integer> expectedIndexes = IntStream.range(
                            0, recording.getFile().extents().getCount())
                    .filter(index -> cluster.listSealedReplicaHolders(recording.getChunkId(index)).stream()
                                    .filter(isolatedServers::contains)
                                    .count()
                            == 2)
                    .boxed()
                    .toList();
            List<Envelope> repairs = recordRepairCommands();
            isolatedServers.forEach(cluster::isolateNode);
            runForSeconds(partitionSeconds);
            assertThat(getLeaderStatus().getAlertsList())
                    .extracting(Alert::getKind)
                    .contains("partition_suspected");
            assertThat(repairs).allMatch(envelope -> ((ReportCommand) envelope.message()).getDeletesCount() == 0);
            cluster.removePartitions();
            runForSeconds(10);
            assertThat(repairs.stream()
                            .flatMap(envelope -> ((ReportCommand) envelope.message()).getCopiesList().stream())
                            .map(CopyReplica::getChunkIndex))
                    .containsExactlyInAnyOrderElementsOf(expectedIndexes);
        }

        assertThat(timeoutEdits).isEmpty();
    }

    @Test
    void promotedFollowerServesWhileItSearchesLargeNamespaceInSteps() throws IOException {
        cluster.getLogGroup().setImageInterval(Integer.MAX_VALUE);
        int chunkCount = logChunksWithoutReplicas(1000, 100);
        Recording recording = startRecording(1000);
        SimulatedMetadataServer follower = getFollower();
        var connection = new DirectConnection(cluster, follower);
        List<MetadataResponse> timeoutEdits = recordEdits(Edit::hasDeclareDeadStorageId);
        long deadlineNanos =
                cluster.getScheduler().getNanoTime() + Duration.ofSeconds(30).toNanos();
        // Clients find the new leader while its view is incomplete, so that they are connected during the search.
        MessageRule heldTerms = network.holdMessages(matchReport(ReportMessage::hasTermAccepted));
        cluster.crashLeader();
        promoteServer(follower);
        client.getStatus("/");
        heldTerms.removeRule();

        var progressCounts = new TreeSet<Long>();
        for (long foundCount = 0; foundCount < chunkCount; ) {
            assertThat(cluster.getScheduler().getNanoTime()).isLessThan(deadlineNanos);
            recording.flushBytes(10);
            cluster.waitForResult(client.getAsyncClient().createDirectory("/directory", true));
            foundCount = cluster.waitForResult(connection.sendRequest(
                            MetadataRequest.newBuilder().setGetStatus(Empty.getDefaultInstance())))
                    .getClusterStatus()
                    .getStorage()
                    .getMissingChunkCount();
            progressCounts.add(foundCount);
        }

        assertThat(progressCounts).hasSizeGreaterThan(10);
        assertThat(timeoutEdits).isEmpty();
        cluster.waitForResult(client.getAsyncClient().deletePathPermanently("/archive", true));
    }

    /** Logs closed files whose chunks no server holds, and returns the number of chunks. */
    private int logChunksWithoutReplicas(int fileCount, int chunksPerFile) throws IOException {
        var connection = new DirectConnection(cluster, cluster.waitForLeader());
        long sessionId = cluster.waitForResult(
                        connection.sendRequest(MetadataRequest.newBuilder().setOpenSession(Empty.getDefaultInstance())))
                .getSession()
                .getSessionId();
        List<Long> memberIds = cluster.getChunkServers().stream()
                .limit(3)
                .map(SimulatedChunkServer::getStorageId)
                .toList();
        var header = EditRequest.newBuilder().setSessionId(sessionId);
        for (int fileIndex = 0; fileIndex < fileCount; fileIndex++) {
            header.setLowestPendingRequestId(header.getRequestId() + 1);
            var create =
                    CreateFile.newBuilder().setPath("/archive/" + fileIndex).setCreateParents(true);
            FileLease lease = cluster.waitForResult(sendEdit(connection, header.setCreate(create)))
                    .getEditResult()
                    .getLease()
                    .getLease();
            var close = SealChunks.newBuilder().setLease(lease).setFlushPoint(chunksPerFile);
            for (int chunkIndex = 0; chunkIndex < chunksPerFile; chunkIndex++) {
                var _ = sendEdit(
                        connection,
                        header.setAddChunks(AddChunks.newBuilder()
                                .setLease(lease)
                                .addChunks(AddChunk.newBuilder()
                                        .setChunkIndex(chunkIndex)
                                        .setPipelineId(1)
                                        .addAllMemberStorageIds(memberIds))));
                close.addSealsBuilder()
                        .setChunkIndex(chunkIndex)
                        .setStartOffset(chunkIndex)
                        .setEndOffset(chunkIndex + 1L);
            }
            assertThat(cluster.waitForResult(sendEdit(connection, header.setClose(close)))
                            .getFailure()
                            .getMessage())
                    .isEmpty();
        }
        return fileCount * chunksPerFile;
    }

    private static CompletableFuture<MetadataResponse> sendEdit(DirectConnection connection, EditRequest.Builder edit) {
        return connection.sendRequest(MetadataRequest.newBuilder().setEdit(edit.setRequestId(edit.getRequestId() + 1)));
    }
}
