package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.Maintenance;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nine racks in three zones, each zone with one metadata server. */
class ZoneTest extends ScenarioFixture {
    private static final List<String> ZONES = List.of("zone-1", "zone-2", "zone-3");
    private static final Duration MAX_FLUSH_WAIT = Duration.ofMillis(250);

    @BeforeEach
    void startThreeZones() {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 9).withZoneCount(3));
    }

    @Test
    void storesEachChunkOfRecordingInThreeZones() throws IOException {
        Recording recording = startRecording(100);
        for (int index = 0; index < 12; index++) {
            recording.flushBytes(CHUNK_BYTES / 2);
            runForSeconds(20);
        }
        recording.closeFile();
        waitForReplication(PATH);

        assertThat(countZonesOfChunks(PATH)).hasSizeGreaterThan(5).containsOnly(3L);
        assertThat(getLeaderStatus().getStorage().getIssuedCopyCount()).isZero();
    }

    /** The cut follows each possible number of chunk switches since the last standbys were created. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void flushesPromptlyThroughLossAndReturnOfEachZone(int switchCount) throws IOException {
        Recording archive = writeFile("/closed", 20 * CHUNK_BYTES);
        Recording recording = startRecording(100);
        for (String zone : ZONES) {
            for (int index = 0; index < switchCount; index++) {
                runForSeconds(30);
                recording.flushBytes(CHUNK_BYTES);
            }
            cluster.runFor(Duration.ofMillis(300));
            cluster.isolateDomain(zone);
            for (int second = 0; second < 10; second++) {
                assertPromptFlush(recording);
                runForSeconds(1);
            }
            assertThat(client.readFile("/closed")).isEqualTo(archive.getWrittenBytes());
            assertThat(client.readFile(PATH)).isEqualTo(recording.getWrittenBytes());
            cluster.removePartitions();
            runForSeconds(30);
        }
    }

    @Test
    void flushesPromptlyWhenZoneFailsWithoutLeader() throws IOException {
        Recording recording = startRecording(100);
        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);
        runForSeconds(9);
        listChunkServers("zone-2").forEach(SimulatedNode::pauseProcess);

        assertPromptFlush(recording);

        cluster.getServers().forEach(SimulatedNode::resumeProcess);
    }

    @Test
    void hedgesToStandbyWithSlowDiskBeforeLeaderCountsAsAbsent() throws IOException {
        Recording recording = startRecording(100);
        List<SimulatedChunkServer> slowServers = listChunkServers("zone-2");
        slowServers.forEach(server -> getDisk(server).setLatency(Duration.ofMillis(150), Duration.ofMillis(151)));
        for (int index = 0; index < 12; index++) {
            Recording otherRecording = createRecording("/other-" + index);
            otherRecording.writeBytes(10);
            otherRecording.closeFile();
        }
        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);
        listChunkServers("zone-1").forEach(SimulatedNode::pauseProcess);

        CompletableFuture<Long> flush = recording.startFlush(100);
        cluster.runFor(Duration.ofMillis(700));

        assertThat(flush).isCompleted();
        cluster.getServers().forEach(SimulatedNode::resumeProcess);
    }

    @Test
    void flushesPromptlyWhenZoneFailsAfterOverloadOfAllDisks() throws IOException {
        Recording recording = startRecording(100);
        cluster.getChunkServers()
                .forEach(server -> getDisk(server).setLatency(Duration.ofMillis(500), Duration.ofMillis(501)));
        for (int index = 0; index < 10; index++) {
            recording.flushBytes(100);
        }
        cluster.getChunkServers()
                .forEach(server -> getDisk(server).setLatency(Duration.ofMillis(1), Duration.ofMillis(2)));
        runForSeconds(30);
        listChunkServers("zone-1").forEach(SimulatedNode::pauseProcess);

        assertPromptFlush(recording);

        cluster.getServers().forEach(SimulatedNode::resumeProcess);
    }

    @Test
    void movesChunksThatWereWrittenInOneZone() throws IOException {
        List<SimulatedChunkServer> otherServers = cluster.getChunkServers().stream()
                .filter(server -> !server.getZone().equals("zone-1"))
                .toList();
        otherServers.forEach(SimulatedNode::crashProcess);
        runForSeconds(3);
        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
        Recording recording = writeFile(PATH, 10 * CHUNK_BYTES);
        assertThat(countZonesOfChunks(PATH)).containsOnly(1L);
        assertThat(getLeaderStatus().getStorage().getUnderReplicatedChunkCount())
                .isZero();

        otherServers.forEach(SimulatedNode::startProcess);
        runForSeconds(20);

        assertThat(countZonesOfChunks(PATH)).doesNotContain(1L);
        listChunkServers("zone-1").forEach(SimulatedNode::pauseProcess);
        assertThat(client.readFile(PATH)).isEqualTo(recording.getWrittenBytes());
        listChunkServers("zone-1").forEach(SimulatedNode::resumeProcess);
    }

    @Test
    void spreadsChunksOverThreeZonesAgainAfterOneReturns() throws IOException {
        listChunkServers("zone-1").forEach(SimulatedNode::pauseProcess);
        runForSeconds(5);
        writeFile(PATH, 10 * CHUNK_BYTES);
        assertThat(countZonesOfChunks(PATH)).containsOnly(2L);

        listChunkServers("zone-1").forEach(SimulatedNode::resumeProcess);
        runForSeconds(630);

        assertThat(countZonesOfChunks(PATH)).containsOnly(3L);
    }

    @Test
    void keepsTwoZonesThroughRepairAndRebalancing() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 8).withZoneCount(2));
        writeFile(PATH, 40 * CHUNK_BYTES);
        listChunkServers("zone-2").getFirst().destroyHost();
        IntStream.range(0, 4)
                .forEach(index -> cluster.addChunkServer("zone-1/new-" + index).startProcess());
        runForSeconds(SETTINGS.deadServerTimeout().toSeconds() + 10);
        waitForReplication(PATH);

        runAdminCommand(AdminRequest.newBuilder().setRebalanceBytesPerSecond(1 << 20));
        waitUntil(() -> cluster.getCommittedState().getMaintenance().getRebalanceBytesPerSecond() == 0, 120);

        assertThat(getLeaderStatus().getStorage().getMovedReplicaCount()).isPositive();
        assertThat(countZonesOfChunks(PATH)).containsOnly(2L);
    }

    @Test
    void readsFromOwnZoneWhileItResponds() throws IOException {
        Recording recording = writeFile(PATH, 20 * CHUNK_BYTES);
        SimulatedClient reader =
                cluster.createClient(config -> config.withFailureDomain(FailureDomain.parse("zone-2/office")));
        List<Envelope> reads = recordSends(envelope -> envelope.message() instanceof ReadRequest);

        assertThat(reader.readFile(PATH)).isEqualTo(recording.getWrittenBytes());

        assertThat(reads)
                .isNotEmpty()
                .allMatch(read -> listChunkServers("zone-2").contains(cluster.getNode(read.destination())));
        listChunkServers("zone-2").forEach(SimulatedNode::pauseProcess);
        assertThat(reader.readFile(PATH)).isEqualTo(recording.getWrittenBytes());
        listChunkServers("zone-2").forEach(SimulatedNode::resumeProcess);
    }

    @Test
    void putsWholeZoneInMaintenance() throws IOException {
        Recording recording = startRecording(100);
        assertThatThrownBy(() -> startMaintenance("zone")).hasMessageContaining("no chunk server is registered");
        startMaintenance("zone-2");
        cluster.addChunkServer("zone-2/new").startProcess();
        for (int second = 0; second < 15; second++) {
            assertPromptFlush(recording);
            runForSeconds(1);
        }
        assertThat(getLeaderStatus().getStorage().getMaintenance().getObstacle())
                .isEmpty();

        listChunkServers("zone-2").forEach(SimulatedNode::pauseProcess);
        runForSeconds(SETTINGS.partitionHoldTimeout().toSeconds() + 10);

        assertPromptFlush(recording);
        assertThat(getLeaderStatus().getStorage().getServersList())
                .filteredOn(server -> server.getState() == ChunkServerStatus.State.SILENT)
                .hasSize(4);
        listChunkServers("zone-2").forEach(SimulatedNode::resumeProcess);
    }

    @Test
    void decommissionsAndRecommissionsWholeZone() throws IOException {
        writeFile(PATH, 10 * CHUNK_BYTES);

        decommissionDomain("zone-3");
        runForSeconds(20);

        assertThat(listDomains(ChunkServerStatus.Decommission.DRAINED))
                .containsExactlyInAnyOrder("zone-3/rack-3", "zone-3/rack-6", "zone-3/rack-9");
        assertThat(countZonesOfChunks(PATH)).containsOnly(2L);
        decommissionDomain("zone-1/rack-1");
        assertThatThrownBy(() -> decommissionDomain("zone-2")).hasMessageContaining("would leave 2 chunk servers");
        assertThatThrownBy(() -> decommissionDomain("/")).hasMessageContaining("no chunk server is registered");
        assertThat(listDomains(ChunkServerStatus.Decommission.IN_SERVICE)).hasSize(5);

        runAdminCommand(AdminRequest.newBuilder().setRecommissionServerName("zone-3"));

        assertThat(listDomains(ChunkServerStatus.Decommission.IN_SERVICE)).hasSize(8);
    }

    private void assertPromptFlush(Recording recording) {
        CompletableFuture<Long> flush = recording.startFlush(100);
        cluster.runFor(MAX_FLUSH_WAIT);
        assertThat(flush).isCompleted();
    }

    private void startMaintenance(String domain) throws IOException {
        runAdminCommand(AdminRequest.newBuilder()
                .setStartMaintenance(
                        Maintenance.newBuilder().setFailureDomain(domain).setDurationSeconds(600)));
    }

    private void decommissionDomain(String domain) throws IOException {
        runAdminCommand(AdminRequest.newBuilder().setDecommissionServerName(domain));
    }

    private List<String> listDomains(ChunkServerStatus.Decommission state) throws IOException {
        return getLeaderStatus().getStorage().getServersList().stream()
                .filter(server -> server.getDecommission() == state)
                .map(ChunkServerStatus::getFailureDomain)
                .toList();
    }

    private List<SimulatedChunkServer> listChunkServers(String zone) {
        return cluster.getChunkServers().stream()
                .filter(server -> server.getZone().equals(zone))
                .toList();
    }

    private List<Long> countZonesOfChunks(String path) {
        FileInode file = cluster.getFile(path);
        return IntStream.range(0, file.extents().getCount())
                .filter(chunkIndex -> !file.extents().isEmpty(chunkIndex))
                .mapToObj(chunkIndex -> cluster.listSealedReplicaHolders(new ChunkId(file.id(), chunkIndex)).stream()
                        .map(SimulatedChunkServer::getZone)
                        .distinct()
                        .count())
                .toList();
    }
}
