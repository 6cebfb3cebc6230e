package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.Messages.COPY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.Maintenance;
import io.leasefs.protocol.wire.MaintenanceStatus;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.ReportBadReplica;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.StorageStatus;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRewriter;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MaintenanceTest extends ScenarioFixture {
    private static final long DEAD_SECONDS = SETTINGS.deadServerTimeout().toSeconds();

    @BeforeEach
    void startThreeDomains() {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 9).withLayout(1, 3));
    }

    @Test
    void restartsEachDomainWithoutStalledFlushOrCopy() throws IOException {
        writeFile("/closed", 10 * CHUNK_BYTES);
        List<Recording> recordings = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            recordings.add(createRecording("/feed-" + index));
            recordings.getLast().flushBytes(100);
        }
        runForSeconds(2);
        for (String domain : List.of("rack-1", "rack-2", "rack-3")) {
            startMaintenance(domain, 600);
            for (int second = 0; !getMaintenance().getObstacle().isEmpty(); second++) {
                assertThat(second).isLessThan(20);
                flushForSeconds(recordings, 1);
            }
            // A paused server would stall any writer that still used it.
            listServers(domain).forEach(SimulatedNode::pauseProcess);
            flushForSeconds(recordings, DEAD_SECONDS + 5);
            assertThat(client.readFile("/closed")).hasSize(10 * CHUNK_BYTES);
            assertThat(countServers(ChunkServerStatus.State.SILENT)).isEqualTo(3);
            listServers(domain).forEach(SimulatedNode::restartProcess);
            flushForSeconds(recordings, 5);
            assertThat(countServers(ChunkServerStatus.State.LIVE)).isEqualTo(9);
            endMaintenance();
        }
        assertThat(getStorage().getIssuedCopyCount()).isZero();
        assertThat(getLeaderStatus().getAlertsList()).isEmpty();
    }

    @Test
    void repairsAfterFailoverDuringMaintenanceOnceDomainReturns() throws IOException {
        String domain = loseReplicaAfterFailoverDuringMaintenance();

        listServers(domain).forEach(SimulatedNode::startProcess);

        waitForReplication(PATH);
    }

    @Test
    void repairsAfterFailoverDuringMaintenanceOnceDomainIsDeclaredDead() throws IOException {
        loseReplicaAfterFailoverDuringMaintenance();

        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));

        waitForReplication(PATH);
    }

    /** Checks that the new leader repairs nothing, and returns the domain that is in maintenance. */
    private String loseReplicaAfterFailoverDuringMaintenance() throws IOException {
        Recording recording = writeFile(PATH, 1000);
        List<SimulatedChunkServer> holders = cluster.listSealedReplicaHolders(recording.getChunkId(0));
        String domain = holders.getFirst().getFailureDomain();
        startMaintenance(domain, 600);
        listServers(domain).forEach(SimulatedNode::crashProcess);
        cluster.crashLeader();
        List<Envelope> repairCommands = recordRepairCommands();

        holders.getLast().replaceDisks(holders.getLast().getDisks());
        holders.getLast().startProcess();
        runForSeconds(2 * DEAD_SECONDS);

        assertThat(repairCommands).isEmpty();
        assertThat(client.readFile(PATH)).isEqualTo(recording.getWrittenBytes());
        return domain;
    }

    @Test
    void reportsIncompleteViewAfterFailoverDuringMaintenance() throws IOException {
        String domain = cluster.getChunkServers().getFirst().getFailureDomain();
        startMaintenance(domain, 600);
        listServers(domain).forEach(SimulatedNode::crashProcess);

        cluster.crashLeader();
        runForSeconds(15);

        assertThat(getLeaderStatus().getAlertsList()).extracting(Alert::getKind).contains("view_incomplete");
    }

    @Test
    void waitsOnlyForChunkWithoutReplicaInAnotherDomain() throws IOException {
        List<SimulatedChunkServer> holders =
                cluster.listSealedReplicaHolders(writeFile(PATH, 1000).getChunkId(0));
        MessageRule lostCopies = network.dropMessages(COPY);
        holders.get(1).replaceDisks(holders.get(1).getDisks());
        holders.get(1).startProcess();
        runForSeconds(5);
        assertThat(getStorage().getUnderReplicatedChunkCount()).isOne();

        startMaintenance(holders.getFirst().getFailureDomain(), 600);
        runForSeconds(15);
        assertThat(getMaintenance().getObstacle()).isEmpty();

        holders.getLast().crashProcess();
        runForSeconds(8);
        assertThat(getMaintenance().getObstacle()).startsWith("1 chunks have no replica");
        holders.getLast().restartProcess();
        runForSeconds(10);
        assertThat(getMaintenance().getObstacle()).isEmpty();
        lostCopies.removeRule();
        endMaintenance();
    }

    /** A disk fails its checks for 5 s before its server reports the loss of its replicas. */
    @Test
    void isNotReadyWhileTheOnlyOtherReplicaIsOnAFailingDisk() throws IOException {
        List<SimulatedChunkServer> holders =
                cluster.listSealedReplicaHolders(writeFile(PATH, 1000).getChunkId(0));
        network.dropMessages(COPY);
        holders.get(1).crashProcess();
        startMaintenance(holders.getFirst().getFailureDomain(), 600);
        runForSeconds(15);
        assertThat(getMaintenance().getObstacle()).isEmpty();

        getDisk(holders.getLast()).setFailed(true);
        runForSeconds(2);
        assertThat(getStorage().getServersList())
                .filteredOn(ChunkServerStatus::getHasFailingDisk)
                .hasSize(1);
        for (int count = 0; count < 100; count++) {
            assertThat(getMaintenance().getObstacle()).isNotEmpty();
            cluster.runFor(Duration.ofMillis(100));
        }

        getDisk(holders.getLast()).setFailed(false);
        runForSeconds(15);
        assertThat(getMaintenance().getObstacle()).isEmpty();
        endMaintenance();
    }

    /** An unmounted disk leaves service without failing first, so the leader may see no heartbeat with a failing disk. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void isNoLongerReadyOnceTheOnlyOtherReplicaIsLost(boolean isCorrupt) throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 9).withLayout(2, 3));
        Recording recording = writeFile(PATH, 1000);
        List<SimulatedChunkServer> holders = cluster.listSealedReplicaHolders(recording.getChunkId(0));
        network.dropMessages(COPY);
        holders.get(1).crashProcess();
        startMaintenance(holders.getFirst().getFailureDomain(), 600);
        runForSeconds(15);
        assertThat(getMaintenance().getObstacle()).isEmpty();

        byte[] pattern = Arrays.copyOf(recording.getWrittenBytes(), 32);
        SimulatedDisk disk = findDisk(holders.getLast(), pattern);
        network.rewriteMessages(MaintenanceTest::hideFailingDisk);
        if (isCorrupt) {
            flipBit(holders.getLast(), pattern, 0);
            cluster.waitForResult(new DirectConnection(cluster, cluster.waitForLeader())
                    .sendRequest(MetadataRequest.newBuilder()
                            .setReportBadReplica(ReportBadReplica.newBuilder()
                                    .setFileId(recording.getFileId())
                                    .setStorageId(holders.getLast().getStorageId()))));
        } else {
            disk.setFailed(true);
        }
        runForSeconds(7);

        assertThat(getMaintenance().getObstacle()).isNotEmpty();
        runForSeconds(13);

        assertThat(getMaintenance().getObstacle()).startsWith("1 chunks have no replica");
        disk.setFailed(false);
        network.removeRules();
        holders.get(1).startProcess();
        endMaintenance();
    }

    @Test
    void survivesRestartOfMetadataServersAndThenExpires() throws IOException {
        writeFile(PATH, 10 * CHUNK_BYTES);
        cluster.getLogGroup().setImageInterval(1);
        startMaintenance("rack-1", 60);
        listServers("rack-1").getFirst().crashProcess();
        runForSeconds(5);
        cluster.getMetadataServers().forEach(SimulatedNode::restartProcess);

        runForSeconds(55);
        assertThat(getMaintenance().getMaintenance().getFailureDomain()).isEqualTo("rack-1");
        assertThat(countServers(ChunkServerStatus.State.DEAD)).isZero();

        runForSeconds(15 + DEAD_SECONDS);
        assertThat(getStorage().hasMaintenance()).isFalse();
        assertThat(countServers(ChunkServerStatus.State.DEAD)).isOne();
        waitForReplication(PATH);
    }

    @Test
    void refusesUnknownSecondAndIndispensableDomain() throws IOException {
        assertThatThrownBy(() -> startMaintenance("rack-9", 600)).hasMessageContaining("no chunk server is registered");
        assertThatThrownBy(() -> startMaintenance("rack-1", 59)).hasMessageContaining("between 1m and 1d");
        startMaintenance("rack-1", 600);
        long maintenanceId = getMaintenance().getMaintenance().getId();
        startMaintenance("rack-1", 600);
        assertThat(getMaintenance().getMaintenance().getId()).isEqualTo(maintenanceId);
        assertThatThrownBy(() -> startMaintenance("rack-2", 600)).hasMessageContaining("rack-1 is in maintenance");

        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 3));
        assertThatThrownBy(() -> startMaintenance("rack-1", 600)).hasMessageContaining("would leave 2 chunk servers");
    }

    private static List<MessageRewriter.Delivery> hideFailingDisk(MessageRewriter.Delivery delivery) {
        if (!(delivery.message() instanceof ReportMessage report && report.hasHeartbeat())) {
            return List.of(delivery);
        }
        ReportMessage.Builder message = report.toBuilder();
        message.getHeartbeatBuilder().getUsageBuilder().clearHasFailingDisk();
        return List.of(new MessageRewriter.Delivery(message.build(), delivery.payload()));
    }

    /** Requires each flush to end within 100 ms of simulated time. */
    private void flushForSeconds(List<Recording> recordings, long seconds) throws IOException {
        for (int count = 0; count < 10 * seconds; count++) {
            List<CompletableFuture<Long>> flushes = recordings.stream()
                    .map(recording -> recording.startFlush(100))
                    .toList();
            cluster.runFor(Duration.ofMillis(100));
            assertThat(flushes).allSatisfy(flush -> assertThat(flush).isCompleted());
        }
    }

    private void startMaintenance(String domain, long durationSeconds) throws IOException {
        runAdminCommand(AdminRequest.newBuilder()
                .setStartMaintenance(
                        Maintenance.newBuilder().setFailureDomain(domain).setDurationSeconds(durationSeconds)));
    }

    private void endMaintenance() throws IOException {
        runAdminCommand(AdminRequest.newBuilder()
                .setEndMaintenanceId(getMaintenance().getMaintenance().getId()));
    }

    private List<SimulatedChunkServer> listServers(String domain) {
        return cluster.getChunkServers().stream()
                .filter(server -> server.getFailureDomain().equals(domain))
                .toList();
    }

    private long countServers(ChunkServerStatus.State state) throws IOException {
        return getStorage().getServersList().stream()
                .filter(server -> server.getState() == state)
                .count();
    }

    private MaintenanceStatus getMaintenance() throws IOException {
        return getStorage().getMaintenance();
    }

    private StorageStatus getStorage() throws IOException {
        return getLeaderStatus().getStorage();
    }
}
