package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.chunkserver.store.journal.Journal;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.metadata.overview.Diagnosis;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.Maintenance;
import io.leasefs.protocol.wire.MemberOverview;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.testkit.MessageRewriter;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Copies, admission, the alerts and the operator's commands all count the space that new chunks can get. */
class UsableSpaceTest extends ScenarioFixture {
    /** The default journal would be sized for a disk's capacity before a test has reduced that. */
    private static final ClusterOptions OPTIONS = ClusterOptions.DEFAULT.withSettings(
            SETTINGS, ClusterOptions.DEFAULT.chunkServerSettings().withJournalBytes(Journal.MIN_SIZE_BYTES));

    @Test
    void copiesOfLastReplicasLeaveHalfOfTheHeadroom() throws IOException {
        startCluster(OPTIONS.withZoneCount(2));
        writeFile("/archive", 100 * CHUNK_BYTES);
        limitFreeChunks(cluster.getChunkServers(), 14);
        Recording recording = startRecording(100);
        List<SimulatedChunkServer> lostServers = cluster.getChunkServers().stream()
                .filter(server -> server.getZone().equals("zone-2"))
                .toList();

        lostServers.forEach(SimulatedNode::crashProcess);
        runForSeconds(3);
        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
        runForSeconds(20);

        assertThat(getLeaderStatus().getStorage().getIssuedCopyCount()).isPositive();
        assertThat(getLeaderStatus().getStorage().getServersList())
                .filteredOn(server -> server.getState() == ChunkServerStatus.State.LIVE)
                .allSatisfy(server -> assertThat(server.getAvailableBytes()).isGreaterThan(3L * CHUNK_BYTES));
        assertThat(listAlertKinds()).contains("last_replicas_wait_for_space");
        recording.flushBytes(2 * CHUNK_BYTES);

        lostServers.forEach(SimulatedNode::startProcess);
        cluster.getChunkServers().forEach(server -> getDisk(server).resetCapacity());
        runForSeconds(15);
        assertThat(listAlertKinds()).doesNotContain("last_replicas_wait_for_space");
    }

    @Test
    void copiesOfLastReplicasLeaveFastFeedsTheWholeHeadroom() throws IOException {
        startCluster(OPTIONS.withZoneCount(2));
        writeFile("/archive", 100 * CHUNK_BYTES);
        limitFreeChunks(cluster.getChunkServers(), 16);
        Recording recording = startRecording(100);
        cluster.getChunkServers().stream()
                .filter(server -> server.getZone().equals("zone-2"))
                .forEach(SimulatedNode::crashProcess);

        // Six chunks exceed half of the headroom.
        for (int second = 0; second < 60; second++) {
            recording.flushBytes(CHUNK_BYTES / 10);
            runForSeconds(1);
            if (second == 3) {
                runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
            }
        }

        assertThat(getLeaderStatus().getStorage().getIssuedCopyCount()).isPositive();
        assertThat(listAlertKinds()).contains("last_replicas_wait_for_space");
    }

    @Test
    void refusesToTakeAwayOneOfThreeServersWithSpace() throws IOException {
        startCluster(OPTIONS);
        writeFile("/archive", 60 * CHUNK_BYTES);
        limitFreeChunks(cluster.getChunkServers().subList(0, 3), 2);

        assertThatThrownBy(() -> runAdminCommand(AdminRequest.newBuilder().setDecommissionServerName("chunk-4")))
                .hasMessageContaining("would leave the live feeds without space");
        assertThatThrownBy(() -> runAdminCommand(AdminRequest.newBuilder()
                        .setStartMaintenance(Maintenance.newBuilder()
                                .setFailureDomain("rack-4")
                                .setDurationSeconds(600))))
                .hasMessageContaining("would leave the live feeds without space");

        runAdminCommand(AdminRequest.newBuilder().setDecommissionServerName("chunk-1"));
    }

    @Test
    void warnsOfLowSpaceAlthoughOneServerIsNearlyEmpty() throws IOException {
        startCluster(OPTIONS.withServerCounts(3, 4));
        writeFile("/archive", 200 * CHUNK_BYTES);
        assertThat(listAlertKinds()).doesNotContain("space_low");

        limitFreeChunks(cluster.getChunkServers().subList(0, 3), 20);

        assertThat(listAlertKinds()).contains("space_low");
    }

    @Test
    void suspendedUploadDoesNotCountAsFreeSpace() throws IOException {
        startCluster(OPTIONS.withServerCounts(3, 3));
        network.rewriteMessages(delivery -> {
            if (!(delivery.message() instanceof MetadataRequest request
                    && request.getEdit().getCreate().getPath().equals("/upload"))) {
                return List.of(delivery);
            }
            MetadataRequest.Builder upload = request.toBuilder();
            upload.getEditBuilder()
                    .getCreateBuilder()
                    .setResumable(true)
                    .setPublishOnClose(true)
                    .setKeepIncomplete(true)
                    .setUploadLength(1 << 30);
            return List.of(new MessageRewriter.Delivery(upload.build(), delivery.payload()));
        });
        SimulatedClient uploader = cluster.createClient();
        uploader.createFile("/upload").writeAndFlush(cluster.generateBytes(40 * CHUNK_BYTES));
        uploader.crashProcess();
        runForSeconds(30);
        assertThat(getLeaderStatus().getTrash().getFileCount()).isOne();
        Recording feed = runFeed();

        limitFreeChunks(cluster.getChunkServers(), 8);

        assertThat(allocateBulkChunk(feed)).isEqualTo(ErrorCode.NO_SPACE);
        freeSpace();
    }

    @Test
    void bulkWriterWaitsWhileTheTrashCannotBePurged() throws IOException {
        startCluster(OPTIONS.withServerCounts(3, 4));
        client.writeFile("/deleted", cluster.generateBytes(60 * CHUNK_BYTES));
        cluster.waitForResult(client.getAsyncClient().deletePath("/deleted", false));
        cluster.getChunkServers().getLast().crashProcess();
        cluster.crashLeader();
        Recording feed = runFeed();

        limitFreeChunks(cluster.getChunkServers().subList(0, 3), 8);

        assertThat(getLeaderStatus().getStorage().getIsViewComplete()).isFalse();
        assertThat(allocateBulkChunk(feed)).isEqualTo(ErrorCode.NOT_ENOUGH_SERVERS);
        freeSpace();
        cluster.getChunkServers().getLast().startProcess();
    }

    @Test
    void rebalanceEndsIfItsTargetsLackTheHeadroom() throws IOException {
        startCluster(OPTIONS.withServerCounts(3, 3));
        writeFile("/archive", 100 * CHUNK_BYTES);
        limitFreeChunks(cluster.getChunkServers(), 14);
        SimulatedChunkServer server = cluster.addChunkServer("rack-4");
        server.startProcess();
        runForSeconds(3);
        limitFreeChunks(List.of(server), 14);

        runAdminCommand(AdminRequest.newBuilder().setRebalanceBytesPerSecond(1 << 20));
        runForSeconds(30);

        assertThat(getLeaderStatus().getStorage().getIsRebalancing()).isFalse();
    }

    /** The headroom is kept from bulk writers only beside a feed. */
    private Recording runFeed() throws IOException {
        Recording recording = startRecording(100);
        for (int second = 0; second < 8; second++) {
            recording.flushBytes(1000);
            runForSeconds(1);
        }
        return recording;
    }

    private void freeSpace() throws IOException {
        cluster.waitForResult(client.getAsyncClient().emptyTrash("/"));
        cluster.getChunkServers().forEach(server -> getDisk(server).resetCapacity());
    }

    private ErrorCode allocateBulkChunk(Recording recording) throws IOException {
        return cluster.waitForResult(new DirectConnection(cluster, cluster.waitForLeader())
                        .sendRequest(MetadataRequest.newBuilder()
                                .setAllocate(AllocatePipeline.newBuilder()
                                        .setLease(FileLease.newBuilder()
                                                .setFileId(recording.getFileId())
                                                .setEpoch(recording.getFile().epoch()))
                                        .setIsBulk(true))))
                .getFailure()
                .getCode();
    }

    /** The free space includes each server's reserve, which is 5% of its capacity. */
    private void limitFreeChunks(List<SimulatedChunkServer> servers, int chunkCount) {
        servers.forEach(server -> getDisk(server).limitFreeBytes((long) chunkCount * CHUNK_BYTES));
        runForSeconds(10);
    }

    private List<String> listAlertKinds() throws IOException {
        return new Diagnosis(
                        List.of(MemberOverview.newBuilder()
                                .setStatus(getLeaderStatus())
                                .build()),
                        Instant.EPOCH)
                .listFindings().stream()
                        .map(finding -> finding.getAlert().getKind())
                        .toList();
    }
}
