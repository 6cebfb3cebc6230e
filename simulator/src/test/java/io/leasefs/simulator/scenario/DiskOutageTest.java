package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.Messages.COPY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that hang, go offline or mount late, and return while their server runs. */
class DiskOutageTest extends ScenarioFixture {
    private static final Duration FOREVER = Duration.ofDays(1);

    @Test
    void hungDiskOfIdleServerRaisesAlertWithinThreeSecondsUntilItRecovers() throws IOException {
        runForSeconds(2);
        SimulatedDisk disk = getDisk(cluster.getChunkServers().getFirst());

        disk.stallFor(FOREVER);
        runForSeconds(3);
        assertThat(getLeaderStatus().getAlertsList()).singleElement().satisfies(alert -> {
            assertThat(alert.getKind()).isEqualTo("disk_hung");
            assertThat(alert.getCause()).contains(disk.getName());
        });

        disk.stallFor(Duration.ZERO);
        runForSeconds(1);
        assertThat(listAlertKinds()).isEmpty();
    }

    @Test
    void recordingsOnThreeServersContinueOnTheOtherDiskOfAServer() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 3).withLayout(2, 3));
        List<Recording> recordings = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            recordings.add(createRecording(PATH + index));
            recordings.getLast().flushBytes(100);
        }
        SimulatedDisk disk = cluster.getChunkServers().getFirst().getDisks().getFirst();

        disk.stallFor(FOREVER);
        for (Recording recording : recordings) {
            recording.flushBytes(CHUNK_BYTES * 3);
        }

        assertThat(listAlertKinds()).as("the disk is still in service").contains("disk_hung");
        disk.stallFor(Duration.ZERO);
    }

    @Test
    void hungDiskGetsNoNewChunkAndDelaysNoLaterFlush() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 5));
        Recording recording = startRecording(1000);
        SimulatedChunkServer server = recording.getPipeline().get(1);
        getDisk(server).stallFor(FOREVER);
        long worstWaitNanos = 0;
        for (int flushIndex = 0; flushIndex < 80; flushIndex++) {
            long startNanos = cluster.getScheduler().getNanoTime();
            recording.flushBytes(CHUNK_BYTES / 2);
            worstWaitNanos = Math.max(worstWaitNanos, cluster.getScheduler().getNanoTime() - startNanos);
            cluster.runFor(Duration.ofMillis(250));
            if (flushIndex > 40) {
                assertThat(recording.getFile().getOpenChunks())
                        .noneMatch(chunk -> cluster.getMembers(chunk).contains(server));
            }
        }

        assertThat(Duration.ofNanos(worstWaitNanos)).isLessThan(Duration.ofSeconds(2));
        getDisk(server).stallFor(Duration.ZERO);
        recording.closeFile();
    }

    @Test
    void replicasOfDiskThatStaysHungAreReplaced() throws IOException {
        ChunkId chunkId = writeFile(PATH, 1000).getChunkId(0);
        SimulatedChunkServer server = cluster.listSealedReplicaHolders(chunkId).getFirst();

        getDisk(server).stallFor(FOREVER);
        runForSeconds(100);

        assertThat(cluster.listSealedReplicaHolders(chunkId)).hasSize(3).doesNotContain(server);
        assertThat(listAlertKinds()).containsExactly("disk_failed");
        getDisk(server).stallFor(Duration.ZERO);
        runForSeconds(5);
        assertThat(listAlertKinds()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"offline", "mounted late", "hung at start"})
    void returningDiskIsTakenBackWithoutRestartOrCopy(String outage) throws IOException {
        SimulatedChunkServer server = writeFileOnServersWithTwoDisks();
        Set<ChunkId> chunkIds = listSealedChunkIds(server);
        List<Envelope> copies = recordSends(COPY);

        if (outage.equals("hung at start")) {
            getDisk(server).stallFor(FOREVER);
        } else {
            getDisk(server).setFailed(true);
        }
        if (!outage.equals("offline")) {
            server.crashProcess();
            server.startProcess();
        }
        runForSeconds(20);
        assertThat(listSealedChunkIds(server)).isNotEmpty().hasSizeLessThan(chunkIds.size());
        assertThat(listAlertKinds()).containsExactly("disk_failed");

        getDisk(server).setFailed(false);
        getDisk(server).stallFor(Duration.ZERO);
        runForSeconds(5);
        assertThat(listSealedChunkIds(server)).isEqualTo(chunkIds);
        assertThat(listAlertKinds()).isEmpty();
        assertThat(copies).isEmpty();

        Map<String, Integer> fileSizes = getDisk(server).listFileSizes();
        writeFile("/second", 20 * CHUNK_BYTES);
        assertThat(getDisk(server).listFileSizes()).isNotEqualTo(fileSizes);
        Set<ChunkId> laterChunkIds = listSealedChunkIds(server);
        server.cutPower();
        server.startProcess();
        runForSeconds(3);
        assertThat(listSealedChunkIds(server)).isEqualTo(laterChunkIds);
    }

    @Test
    void replicasOfDiskThatStaysOfflineAreReplacedAfterDeadServerTimeout() throws IOException {
        SimulatedChunkServer server = writeFileOnServersWithTwoDisks();
        List<Envelope> copies = recordSends(COPY);

        getDisk(server).setFailed(true);
        cluster.runFor(SETTINGS.deadServerTimeout());
        assertThat(copies).isEmpty();

        waitForReplication(PATH);
        getDisk(server).setFailed(false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void offlineDiskDoesNotPostponeRepairOfOtherChunks(boolean isRestarted) throws IOException {
        SimulatedChunkServer server = writeFileOnServersWithTwoDisks();
        Set<ChunkId> offlineChunkIds = listSealedChunkIds(server);
        getDisk(server).setFailed(true);
        if (isRestarted) {
            server.restartProcess();
        }
        runForSeconds(8);
        offlineChunkIds.removeAll(listSealedChunkIds(server));
        SimulatedChunkServer wipedServer = cluster.getChunkServers().getLast();
        Set<ChunkId> wipedChunkIds = listSealedChunkIds(wipedServer);

        wipedServer.replaceDisks(wipedServer.getDisks());
        wipedServer.startProcess();
        runForSeconds(8);

        assertThat(Sets.difference(wipedChunkIds, offlineChunkIds))
                .isNotEmpty()
                .allMatch(chunkId -> cluster.listSealedReplicaHolders(chunkId).size() == 3);
        assertThat(offlineChunkIds)
                .isNotEmpty()
                .allMatch(chunkId -> cluster.listSealedReplicaHolders(chunkId).size() == 2);
        getDisk(server).setFailed(false);
    }

    @Test
    void onlySealedReplicasOfOfflineDiskAreAwaitedUntilOperatorDeclaresItDead() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 4));
        Recording recording = startRecording(1000);
        writeFile("/sealed", 20 * CHUNK_BYTES);
        SimulatedChunkServer server = recording.getPipeline().getFirst();
        getDisk(server).setFailed(true);
        runForSeconds(7);
        recording.closeFile();

        waitUntil(() -> cluster.isFullyReplicated(PATH), 10);
        assertThat(cluster.isFullyReplicated("/sealed")).isFalse();
        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
        waitUntil(() -> cluster.isFullyReplicated("/sealed"), 5);
        getDisk(server).setFailed(false);
    }

    @Test
    void diskThatIsMountedLateAfterPowerCutIsNotCopied() throws IOException {
        SimulatedChunkServer server = writeFileOnServersWithTwoDisks();
        List<Envelope> copies = recordSends(COPY);

        cluster.getServers().forEach(SimulatedNode::cutPower);
        getDisk(server).setFailed(true);
        cluster.getServers().forEach(SimulatedNode::startProcess);
        runForSeconds(20);
        getDisk(server).setFailed(false);
        waitForReplication(PATH);

        assertThat(copies).isEmpty();
    }

    @Test
    void chunkWithOneReplicaLeftIsCopiedWhileDisksAreOffline() throws IOException {
        ChunkId chunkId = writeFile(PATH, 1000).getChunkId(0);
        List<SimulatedChunkServer> holders = cluster.listSealedReplicaHolders(chunkId);

        holders.subList(0, 2).forEach(server -> getDisk(server).setFailed(true));
        runForSeconds(10);

        assertThat(cluster.listSealedReplicaHolders(chunkId))
                .hasSizeGreaterThan(1)
                .contains(holders.getLast());
        holders.forEach(server -> getDisk(server).setFailed(false));
    }

    @Test
    void diskThatKeepsFailingAndReturningDoesNotPostponeRepairAgain() throws IOException {
        ChunkId chunkId = writeFile(PATH, 1000).getChunkId(0);
        SimulatedChunkServer server = cluster.listSealedReplicaHolders(chunkId).getFirst();
        List<Envelope> copies = recordSends(COPY);

        for (int outageIndex = 0; outageIndex < 3; outageIndex++) {
            getDisk(server).setFailed(true);
            runForSeconds(12);
            getDisk(server).setFailed(false);
            runForSeconds(4);
        }

        assertThat(copies).isNotEmpty();
    }

    @Test
    void deletionThatFailsInShortOutageIsRepeated() throws IOException {
        ChunkId chunkId = writeFile(PATH, 1000).getChunkId(0);
        SimulatedChunkServer server = cluster.listSealedReplicaHolders(chunkId).getFirst();

        getDisk(server).setFailed(true);
        cluster.waitForResult(client.getAsyncClient().deletePathPermanently(PATH, false));
        waitUntil(() -> server.getReportedReplicas().isEmpty(), 4);
        runForSeconds(1);
        getDisk(server).setFailed(false);
        runForSeconds(10);

        assertThat(server.listReplicaFiles()).isEmpty();
        server.restartProcess();
        runForSeconds(3);
        assertThat(server.getReportedReplicas()).isEmpty();
    }

    @Test
    void diskOfAnotherServerIsNotTakenBack() throws IOException {
        SimulatedChunkServer server = writeFileOnServersWithTwoDisks();
        getDisk(server).setFailed(true);
        runForSeconds(10);

        getDisk(server)
                .restoreSnapshot(getDisk(cluster.getChunkServers().getLast()).takeSnapshot());
        getDisk(server).setFailed(false);
        runForSeconds(10);

        assertThat(listAlertKinds()).containsExactly("disk_failed");
        server.replaceDisks(List.of(getDisk(server)));
        server.startProcess();
    }

    private SimulatedChunkServer writeFileOnServersWithTwoDisks() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withLayout(2, 6));
        writeFile(PATH, 20 * CHUNK_BYTES);
        return cluster.getChunkServers().getFirst();
    }

    private List<String> listAlertKinds() throws IOException {
        return getLeaderStatus().getAlertsList().stream().map(Alert::getKind).toList();
    }

    private static Set<ChunkId> listSealedChunkIds(SimulatedChunkServer server) {
        return server.getReportedReplicas().entrySet().stream()
                .filter(entry -> entry.getValue() == ReplicaState.SEALED)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
