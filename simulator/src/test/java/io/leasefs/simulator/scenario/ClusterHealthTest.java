package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.Messages.REPORT;
import static io.leasefs.simulator.scenario.Messages.SEAL;
import static io.leasefs.simulator.scenario.Messages.matchReport;
import static io.leasefs.simulator.scenario.Messages.matchSource;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.FileHealth;
import io.leasefs.protocol.wire.Maintenance;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What the leader says about redundancy covers open chunks, unsealed replicas and offline disks. */
class ClusterHealthTest extends ScenarioFixture {
    private static final ClusterOptions LONG_LEASES = ClusterOptions.DEFAULT.withSettings(
            new MetadataSettings(
                    CHUNK_BYTES, Duration.ofMinutes(1), SETTINGS.deadServerTimeout(), SETTINGS.partitionHoldTimeout()),
            ClusterOptions.DEFAULT.chunkServerSettings());

    @Test
    void countsOpenChunksOfDeadWriterThatHaveLostReplicas() throws IOException {
        startCluster(LONG_LEASES.withServerCounts(3, 3));
        Recording recording = startRecording(1000);
        recording.getClient().crashProcess();
        runForSeconds(3);
        assertThat(getLeaderStatus().getStorage().getUnderReplicatedChunkCount())
                .isZero();

        SimulatedChunkServer server = recording.getPipeline().getFirst();
        server.replaceDisks(server.getDisks());
        server.startProcess();
        runForSeconds(3);

        assertThat(getLeaderStatus().getStorage().getUnderReplicatedChunkCount())
                .isEqualTo(recording.getFile().getOpenChunks().size());
        client.recoverLease(PATH);
        runForSeconds(5);
        assertThat(getLeaderStatus().getStorage().getUnderReplicatedChunkCount())
                .isZero();
    }

    @Test
    void maintenanceWaitsForOpenChunkWithoutReplicaInAnotherDomain() throws IOException {
        startCluster(LONG_LEASES);
        Recording recording = startRecording(1000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        recording.getClient().crashProcess();
        pipeline.subList(1, 3).forEach(SimulatedChunkServer::crashProcess);

        startMaintenance(pipeline.getFirst());
        runForSeconds(10);

        assertThat(getLeaderStatus().getStorage().getMaintenance().getObstacle())
                .contains("have no replica");
        client.recoverLease(PATH);
        runForSeconds(10);
        assertThat(getLeaderStatus().getStorage().getMaintenance().getObstacle())
                .isEmpty();
    }

    @Test
    void serverWithOfflineDiskIsNotDrained() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withLayout(2, 6));
        SimulatedChunkServer server = cluster.getChunkServers().getFirst();
        SimulatedDisk disk = server.getDisks().getLast();
        disk.setFailed(true);
        server.restartProcess();
        runAdminCommand(AdminRequest.newBuilder().setDecommissionServerName(server.toString()));
        runForSeconds(10);

        assertThat(getFirstServerStatus().getDecommission()).isEqualTo(ChunkServerStatus.Decommission.DRAINING);

        disk.setFailed(false);
        runForSeconds(15);
        assertThat(getFirstServerStatus().getDecommission()).isEqualTo(ChunkServerStatus.Decommission.DRAINED);
    }

    @Test
    void closedFileIsHealthyBeforeItsReplicasAreSealed() throws IOException {
        Recording recording = startRecording(1000);
        network.holdMessages(SEAL);
        recording.closeFile();

        assertThat(fetchHealth())
                .isEqualTo(FileHealth.newBuilder().setChunkCount(1).build());
    }

    @Test
    void newChunksAreHealthyBeforeTheirReplicasAreReported() throws IOException {
        MessageRule reports = network.holdMessages(REPORT);
        Recording recording = createRecording(PATH);
        recording.flushBytes(1000);

        assertThat(countUnhealthyChunks()).isZero();
        recording.closeFile();
        assertThat(fetchHealth())
                .isEqualTo(FileHealth.newBuilder().setChunkCount(1).build());
        reports.removeRule();
    }

    @Test
    void newChunkIsUnhealthyOnceAnUnreportedMemberStops() throws IOException {
        MessageRule reports = network.holdMessages(REPORT);
        Recording recording = createRecording(PATH);
        recording.flushBytes(1000);
        recording.getClient().crashProcess();

        recording.getPipeline().getFirst().crashProcess();
        reports.removeRule();
        cluster.runFor(Duration.ofMillis(50));

        assertThat(countUnhealthyChunks()).isPositive();
    }

    @Test
    void newChunkIsUnhealthyOnceAMembersHeartbeatProvesThatNoReportFollows() throws IOException {
        startCluster(LONG_LEASES.withServerCounts(3, 3));
        MessageRule reports = network.dropMessages(matchReport(ReportMessage::hasChanges)
                .and(matchSource(cluster.getChunkServers().getFirst())));
        Recording recording = startRecording(1000);
        runForSeconds(3);

        assertThat(fetchHealth().getUnderReplicatedChunkCount())
                .isEqualTo(recording.getFile().getOpenChunks().size());
        reports.removeRule();
    }

    private int countUnhealthyChunks() throws IOException {
        FileHealth health = fetchHealth();
        return health.getUnderReplicatedChunkCount() + health.getMissingChunkCount();
    }

    private FileHealth fetchHealth() throws IOException {
        return cluster.waitForResult(client.getAsyncClient().listDirectoryPage(PATH, "", 1, true))
                .entries()
                .getFirst()
                .health();
    }

    @Test
    void flushWaitsThroughShortOutageDuringMaintenance() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 4));
        Recording recording = startRecording(1000);
        startMaintenance(cluster.getChunkServers().getFirst());
        runForSeconds(5);
        SimulatedChunkServer server = cluster.getChunkServers().getLast();
        server.crashProcess();

        CompletableFuture<Long> flush = recording.startFlush(10 * CHUNK_BYTES);
        runForSeconds(10);
        server.startProcess();

        assertThat(cluster.waitForResult(flush)).isEqualTo(recording.getWrittenBytes().length);
    }

    @Test
    void flushWaitsThroughShortOutageOfAServersOnlyDisk() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 3));
        Recording recording = startRecording(1000);
        SimulatedDisk disk = getDisk(cluster.getChunkServers().getFirst());
        disk.setFailed(true);

        CompletableFuture<Long> flush = recording.startFlush(1000);
        runForSeconds(12);

        assertThat(listAlertKinds()).doesNotContain("cluster_full");
        disk.setFailed(false);
        assertThat(cluster.waitForResult(flush)).isEqualTo(2000);
    }

    @Test
    void clusterIsFullIfOnlyADecommissionedServerHasSpace() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 4));
        runAdminCommand(AdminRequest.newBuilder()
                .setDecommissionServerName(cluster.getChunkServers().getFirst().toString()));
        SimulatedDisk disk = getDisk(cluster.getChunkServers().getLast());
        disk.setFull(true);
        runForSeconds(10);

        assertThat(listAlertKinds()).contains("cluster_full");
    }

    @Test
    void clusterIsFullIfNoSingleDiskHasSpaceForAChunk() throws IOException {
        startCluster(ClusterOptions.DEFAULT
                .withSettings(
                        new MetadataSettings(
                                64 << 20,
                                SETTINGS.leaseTimeout(),
                                SETTINGS.deadServerTimeout(),
                                SETTINGS.partitionHoldTimeout()),
                        ClusterOptions.DEFAULT.chunkServerSettings())
                .withServerCounts(3, 3)
                .withLayout(2, 3));
        for (SimulatedChunkServer server : cluster.getChunkServers()) {
            server.getDisks().forEach(disk -> disk.setCapacityBytes(60 << 20));
            server.restartProcess();
        }
        runForSeconds(10);

        assertThat(getFirstServerStatus().getAvailableBytes()).isGreaterThan(64 << 20);
        assertThat(listAlertKinds()).contains("cluster_full");
    }

    @Test
    void refusesToTakeAwayAServerThatWritersNeedBesideASilentOne() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 4));
        SimulatedChunkServer server = cluster.getChunkServers().getFirst();
        cluster.getChunkServers().getLast().crashProcess();
        runForSeconds(3);

        assertThatThrownBy(
                        () -> runAdminCommand(AdminRequest.newBuilder().setDecommissionServerName(server.toString())))
                .hasMessageContaining("would leave 2 chunk servers");
        assertThatThrownBy(() -> startMaintenance(server)).hasMessageContaining("would leave 2 chunk servers");
    }

    @Test
    void repeatedStartExtendsAMaintenance() throws IOException {
        SimulatedChunkServer server = cluster.getChunkServers().getFirst();
        startMaintenance(server);
        runForSeconds(50);
        startMaintenance(server);
        runForSeconds(50);
        assertThat(getLeaderStatus().getStorage().hasMaintenance()).isTrue();

        runAdminCommand(AdminRequest.newBuilder()
                .setStartMaintenance(Maintenance.newBuilder()
                        .setFailureDomain(server.getFailureDomain())
                        .setDurationSeconds(3600)));
        cluster.crashLeader();
        runForSeconds(100);

        assertThat(getLeaderStatus().getStorage().hasMaintenance()).isTrue();
    }

    private List<String> listAlertKinds() throws IOException {
        return getLeaderStatus().getAlertsList().stream().map(Alert::getKind).toList();
    }

    private void startMaintenance(SimulatedChunkServer server) throws IOException {
        runAdminCommand(AdminRequest.newBuilder()
                .setStartMaintenance(Maintenance.newBuilder()
                        .setFailureDomain(server.getFailureDomain())
                        .setDurationSeconds(60)));
    }

    private ChunkServerStatus getFirstServerStatus() throws IOException {
        return getLeaderStatus().getStorage().getServers(0);
    }
}
