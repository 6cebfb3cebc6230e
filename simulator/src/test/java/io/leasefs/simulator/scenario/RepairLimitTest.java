package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.chunkserver.store.journal.Journal;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.RepairControl;
import io.leasefs.protocol.wire.RepairStatus.Wait;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.StorageStatus;
import io.leasefs.testkit.MessageRewriter;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What holds repair back, what does not, and what the status says about it. */
class RepairLimitTest {
    private static final String PATH = "/recording";
    private static final int CHUNK_BYTES = ScenarioFixture.CHUNK_BYTES;
    private static final ClusterOptions OPTIONS = ClusterOptions.DEFAULT;

    /** The default journal would be sized for a disk's capacity before a test has reduced that. */
    private static final ClusterOptions SMALL_DISK_OPTIONS = OPTIONS.withSettings(
            OPTIONS.metadataSettings(), OPTIONS.chunkServerSettings().withJournalBytes(Journal.MIN_SIZE_BYTES));

    private SimulatedCluster cluster;
    private SimulatedClient client;
    private List<SimulatedChunkServer> servers;

    @Test
    void onlyLastReplicaUsesHeadroom() throws IOException {
        startCluster(SMALL_DISK_OPTIONS);
        writeFile(PATH, 30);
        limitFreeChunks(7);

        destroyServer(servers.getFirst());
        long lostCount = getStorage().getUnderReplicatedChunkCount();

        assertThat(lostCount).isPositive();
        assertThat(getStorage().getIssuedCopyCount()).isZero();
        assertThat(getStorage().getRepair().getWait()).isEqualTo(Wait.SPACE);
        assertThat(getStorage().getRepair().getHeadroomBytes()).isGreaterThan(5 * 4L * CHUNK_BYTES);
        assertThat(listAlertKinds()).contains("repair_waits_for_space");

        destroyServer(findHolderOfUnderReplicatedChunk());

        assertThat(getStorage().getIssuedCopyCount()).isPositive();
        assertThat(getStorage().getServersList().stream()
                                .filter(server -> server.getState() == ChunkServerStatus.State.LIVE)
                                .mapToLong(ChunkServerStatus::getAvailableBytes)
                                .sum()
                        - getStorage().getRepair().getHeadroomBytes() / 2)
                .isNotNegative();
        assertThat(listAlertKinds()).contains("last_replicas_wait_for_space");
        assertThat(getStorage().getUnderReplicatedChunkCount()).isGreaterThanOrEqualTo(lostCount);

        cluster.addChunkServer("new-1").startProcess();
        cluster.addChunkServer("new-2").startProcess();
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH));
        runForSeconds(2);
        assertThat(getStorage().getRepair().getWait()).isEqualTo(Wait.NONE);
        assertThat(listAlertKinds()).doesNotContain("repair_waits_for_space");
    }

    @Test
    void purgesOnlyAsMuchTrashAsRepairNeeds() throws IOException {
        startCluster(SMALL_DISK_OPTIONS);
        writeFile(PATH, 30);
        for (int index = 0; index < 60; index++) {
            writeFile("/old/" + index, 2);
            cluster.waitForResult(client.getAsyncClient().deletePath("/old/" + index, false));
        }
        limitFreeChunks(14);
        assertThat(getStatus().getTrash().getFileCount()).isEqualTo(60);

        destroyServer(servers.getFirst());
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH));
        runForSeconds(60);

        assertThat(getStatus().getTrash().getFileCount()).isStrictlyBetween(20L, 60L);
        assertThat(getStorage().getUnderReplicatedChunkCount()).isZero();
    }

    @Test
    void pauseSurvivesFailoverAndSparesLastReplica() throws IOException {
        startCluster(OPTIONS);
        writeFile(PATH, 30);
        controlRepair(RepairControl.newBuilder().setIsPaused(true));
        controlRepair(RepairControl.newBuilder().setBytesPerSecond(1 << 20));
        cluster.crashLeader();
        runForSeconds(5);

        destroyServer(servers.getFirst());

        assertThat(getStorage().getIssuedCopyCount()).isZero();
        assertThat(getStorage().getRepair().getWait()).isEqualTo(Wait.PAUSE);
        assertThat(listAlertKinds()).contains("repair_paused");

        destroyServer(findHolderOfUnderReplicatedChunk());

        assertThat(getStorage().getIssuedCopyCount()).isPositive();
        assertThat(getStorage().getSingleReplicaChunkCount()).isZero();
        assertThat(getStorage().getUnderReplicatedChunkCount()).isPositive();

        controlRepair(RepairControl.newBuilder().setIsPaused(false));
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH));
        assertThat(listAlertKinds()).doesNotContain("repair_paused");
    }

    @Test
    void rateLimitsEachDiskAndChangesRunningCopies() throws IOException {
        startCluster(OPTIONS.withLayout(2, 6));
        writeFile(PATH, 200);
        assertThatThrownBy(() -> controlRepair(RepairControl.newBuilder().setBytesPerSecond(1)))
                .hasMessageContaining("between 1KiB and 1TiB");
        controlRepair(RepairControl.newBuilder().setBytesPerSecond(CHUNK_BYTES / 8));
        servers.forEach(SimulatedNode::restartProcess);
        runForSeconds(3);

        destroyServer(servers.getFirst());
        long firstBytes = getStorage().getRepair().getCopiedBytes();
        runForSeconds(32);

        // Five servers with two disks each receive at most one chunk per disk in 8 s. A limit per server would allow
        // 20.
        assertThat((getStorage().getRepair().getCopiedBytes() - firstBytes) / CHUNK_BYTES)
                .isBetween(21L, 40L);

        controlRepair(RepairControl.newBuilder().setBytesPerSecond(0));
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH), Duration.ofSeconds(5));
    }

    @Test
    void serversWhoseJournalsFillTakePartInOneCopyEach() throws IOException {
        startCluster(OPTIONS);
        writeFile(PATH, 60);
        controlRepair(RepairControl.newBuilder().setBytesPerSecond(CHUNK_BYTES / 8));
        cluster.getNetwork().rewriteMessages(delivery -> {
            if (!(delivery.message() instanceof ReportMessage report && report.hasHeartbeat())) {
                return List.of(delivery);
            }
            ReportMessage.Builder message = report.toBuilder();
            message.getHeartbeatBuilder()
                    .getUsageBuilder()
                    .getJournalBuilder()
                    .setSizeBytes(100)
                    .setUsedBytes(70);
            return List.of(new MessageRewriter.Delivery(message.build(), delivery.payload()));
        });

        destroyServer(servers.getFirst());

        assertThat(getStorage().getRepair().getRunningCopyCount()).isBetween(1L, 2L);
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH));
    }

    @Test
    void warnsOfEachDomainWhoseLossWouldNotFit() throws IOException {
        startCluster(SMALL_DISK_OPTIONS.withServerCounts(3, 3));
        for (int index = 0; index < 6; index++) {
            cluster.addChunkServer("zone-%d/rack-%d".formatted(index % 2, index))
                    .startProcess();
        }
        runForSeconds(40);
        writeFile(PATH, 90);
        assertThat(listAlertKinds()).containsExactly("failure_domain_mismatch");

        limitFreeChunks(18);

        assertThat(getCause("domain_loss_exceeds_space"))
                .contains("zone-0 (", "zone-1 (")
                .doesNotContain("/rack");

        limitFreeChunks(11);

        assertThat(getCause("domain_loss_exceeds_space")).contains("/rack");
    }

    @Test
    void forecastsWhenClusterIsFull() throws IOException {
        startCluster(SMALL_DISK_OPTIONS);
        limitFreeChunks(1000);
        assertThat(getStorage().hasSecondsUntilFull()).isFalse();
        SimulatedClient.BlockingWriter writer = client.createFile(PATH);
        for (int second = 0; second < 200; second++) {
            writer.writeAndFlush(cluster.generateBytes(CHUNK_BYTES));
            runForSeconds(1);
        }

        assertThat(getStorage().getRepair().getHeadroomBytes() / CHUNK_BYTES)
                .as("5% of the capacity, which two hours of this feed exceed")
                .isBetween(299L, 301L);
        // Six servers have room for about 1,700 more chunks, and the feed adds one per second.
        assertThat(getStorage().getSecondsUntilFull()).isBetween(1500L, 2100L);

        writer.closeFile();
        cluster.waitForResult(client.getAsyncClient().deletePath(PATH, false));
        runForSeconds(30);
        assertThat(getStorage().hasSecondsUntilFull() ? getStorage().getSecondsUntilFull() : Long.MAX_VALUE)
                .as("the trash gives way")
                .isGreaterThan(20_000);
    }

    @Test
    void flappingServerIsNamedAndGetsNothingUntilItIsStable() throws IOException {
        startCluster(OPTIONS);
        writeFile(PATH, 30);
        SimulatedChunkServer flappingServer = servers.getLast();
        for (int count = 0; count < 3; count++) {
            assertThat(listAlertKinds()).isEmpty();
            flappingServer.restartProcess();
            runForSeconds(3);
        }
        int replicaCount = flappingServer.getReportedReplicas().size();

        assertThat(getCause("chunk_server_flapping")).endsWith(": " + flappingServer + ".");
        writeFile("/new", 30);
        destroyServer(servers.getFirst());
        assertThat(cluster.isFullyReplicated(PATH)).isTrue();
        assertThat(flappingServer.getReportedReplicas()).hasSize(replicaCount);

        runForSeconds(30);
        assertThat(getStorage().getServersList()).noneMatch(ChunkServerStatus::getIsFlapping);
        writeFile("/later", 30);
        assertThat(flappingServer.getReportedReplicas()).hasSizeGreaterThan(replicaCount);
    }

    @Test
    void flappingServersServeWhenNoOthersDo() throws IOException {
        startCluster(OPTIONS.withServerCounts(3, 3));
        for (int count = 0; count < 3; count++) {
            servers.forEach(SimulatedNode::restartProcess);
            runForSeconds(3);
        }

        assertThat(getStorage().getServersList()).allMatch(ChunkServerStatus::getIsFlapping);
        writeFile(PATH, 3);
    }

    @Test
    void flappingServersDoNotSuggestPartition() throws IOException {
        startCluster(OPTIONS.withServerCounts(3, 7));
        writeFile(PATH, 30);
        for (int count = 0; count < 9; count++) {
            if (count == 3) {
                servers.getFirst().destroyHost();
            }
            servers.subList(1, 3).forEach(SimulatedNode::crashProcess);
            runForSeconds(8);
            servers.subList(1, 3).forEach(SimulatedNode::startProcess);
            runForSeconds(2);
        }

        assertThat(cluster.isFullyReplicated(PATH)).isTrue();
    }

    @Test
    void persistentlySlowServerIsNamed() throws IOException {
        startCluster(OPTIONS);
        SimulatedDisk disk = servers.getLast().getDisks().getFirst();
        disk.setLatency(Duration.ofMillis(400), Duration.ofMillis(500));
        writeFile(PATH, 12);
        runForSeconds(30);

        assertThat(getCause("chunk_server_slow")).endsWith(": " + servers.getLast() + ".");

        disk.setLatency(Duration.ofMillis(1), Duration.ofMillis(2));
        runForSeconds(90);
        assertThat(listAlertKinds()).isEmpty();
    }

    private void startCluster(ClusterOptions options) {
        cluster = SimulatedCluster.startCluster(1, options);
        client = cluster.createClient();
        servers = cluster.getChunkServers();
    }

    private void writeFile(String path, int chunkCount) throws IOException {
        client.writeFile(path, cluster.generateBytes(chunkCount * CHUNK_BYTES));
        cluster.waitUntil(() -> cluster.isFullyReplicated(path));
    }

    /** The free space includes each server's reserve, which is 5% of its capacity. */
    private void limitFreeChunks(int chunkCount) {
        cluster.getChunkServers()
                .forEach(server -> server.getDisks().getFirst().limitFreeBytes((long) chunkCount * CHUNK_BYTES));
        runForSeconds(10);
    }

    private void destroyServer(SimulatedChunkServer server) throws IOException {
        server.destroyHost();
        runForSeconds(3);
        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
        runForSeconds(5);
    }

    private SimulatedChunkServer findHolderOfUnderReplicatedChunk() {
        FileInode file = cluster.getFile(PATH);
        return IntStream.range(0, file.extents().getCount())
                .mapToObj(index -> cluster.listSealedReplicaHolders(new ChunkId(file.id(), index)))
                .filter(holders -> holders.size() == 2)
                .findFirst()
                .orElseThrow()
                .getFirst();
    }

    private void controlRepair(RepairControl.Builder control) throws IOException {
        runAdminCommand(AdminRequest.newBuilder().setControlRepair(control));
    }

    private void runAdminCommand(AdminRequest.Builder command) throws IOException {
        cluster.waitForResult(client.getAsyncClient().runAdminCommand(command.build()));
    }

    private ClusterStatus getStatus() throws IOException {
        return cluster.waitForResult(client.getAsyncClient().getClusterStatus());
    }

    private StorageStatus getStorage() throws IOException {
        return getStatus().getStorage();
    }

    private List<String> listAlertKinds() throws IOException {
        return getStatus().getAlertsList().stream().map(Alert::getKind).toList();
    }

    private String getCause(String kind) throws IOException {
        assertThat(listAlertKinds()).contains(kind);
        return getStatus().getAlerts(listAlertKinds().indexOf(kind)).getCause();
    }

    private void runForSeconds(long seconds) {
        cluster.runFor(Duration.ofSeconds(seconds));
    }
}
