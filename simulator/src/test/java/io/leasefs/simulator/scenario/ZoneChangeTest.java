package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The zones are those of the configuration, whichever servers are in service, and whatever their names' levels. */
class ZoneChangeTest extends ScenarioFixture {
    private static final AdminRequest.Builder DECLARE_DEAD =
            AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writerLeavesOneZoneWithinSecondsOfTheOthersReturn(boolean isDecommissioned) throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 8).withZoneCount(2));
        if (isDecommissioned) {
            runAdminCommand(AdminRequest.newBuilder().setDecommissionServerName("zone-2"));
        } else {
            listServers("zone-2").forEach(SimulatedNode::crashProcess);
            runForSeconds(3);
            runAdminCommand(DECLARE_DEAD);
        }
        Recording recording = startRecording(100);
        flushPromptly(recording, 5);

        if (isDecommissioned) {
            runAdminCommand(AdminRequest.newBuilder().setRecommissionServerName("zone-2"));
        } else {
            listServers("zone-2").forEach(SimulatedNode::startProcess);
        }
        flushPromptly(recording, 9);

        assertReadableWithout("zone-1", recording);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsAndEndsOpenChunksInOneZoneAfterSecondIsAdded(boolean isWriterIdle) throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 4).withZoneCount(1));
        Recording recording = startRecording(100);

        IntStream.range(0, 3)
                .forEach(index -> cluster.addChunkServer("zone-2/new-" + index).startProcess());
        runForSeconds(5);

        assertThat(getLeaderStatus().getStorage().getUnderReplicatedChunkCount())
                .isPositive();
        assertThat(countUnderReplicatedChunks()).isPositive();
        if (isWriterIdle) {
            runForSeconds(30);
        } else {
            flushPromptly(recording, 30);
        }
        assertThat(getLeaderStatus().getStorage().getUnderReplicatedChunkCount())
                .isZero();
        assertThat(countUnderReplicatedChunks()).isZero();
        assertReadableWithout("zone-1", recording);
    }

    @Test
    void writerThatCannotReachSecondZoneContinuesInTheFirst() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 8).withZoneCount(2));
        Recording recording = startRecording(100);
        runForSeconds(15);
        List<Envelope> endings = recordSends(Messages.matchCommand(command -> command.getEndedPipelineIdsCount() > 0));
        network.partitionHosts(
                listServers("zone-2").stream().map(SimulatedNode::getHost).toList(),
                Stream.concat(Stream.of(recording.getClient()), listServers("zone-1").stream())
                        .map(SimulatedNode::getHost)
                        .toList());
        recording.flushBytes(100);

        flushPromptly(recording, 120);

        assertThat(endings).isEmpty();

        network.removePartitions();
    }

    @Test
    void healthCountsSealedChunksInOneZoneAndOnDecommissionedServers() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 4).withZoneCount(1));
        Recording recording = writeFile(PATH, 100);
        network.dropMessages(Messages.COPY);
        String name = cluster.listSealedReplicaHolders(recording.getChunkId(0))
                .getFirst()
                .getHost()
                .getName();

        runAdminCommand(AdminRequest.newBuilder().setDecommissionServerName(name));
        assertThat(countUnderReplicatedChunks()).isOne();
        runAdminCommand(AdminRequest.newBuilder().setRecommissionServerName(name));
        assertThat(countUnderReplicatedChunks()).isZero();
        cluster.addChunkServer("zone-2/new").startProcess();
        runForSeconds(3);
        assertThat(countUnderReplicatedChunks()).isOne();

        network.removeRules();
    }

    /** The first is the default, which is the server's name. The server stands in {@code site/a}. */
    @ParameterizedTest
    @ValueSource(strings = {"chunk-7", "rack-9", "a/rack-9", "stie/a/rack-9"})
    void mismatchedServerIsReportedAndCostsNoChunkItsSpread(String domain) throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 3));
        replaceServers("site/a/rack-1", "site/a/rack-2", "site/b/rack-1");
        Recording before = writeFile("/before", 20 * CHUNK_BYTES);

        cluster.addChunkServer(domain).startProcess();
        runForSeconds(35);
        Recording after = writeFile(PATH, 20 * CHUNK_BYTES);
        rebalanceCluster();

        assertThat(getLeaderStatus().getAlertsList()).singleElement().satisfies(alert -> {
            assertThat(alert.getKind()).isEqualTo("failure_domain_mismatch");
            assertThat(alert.getCause()).endsWith(": chunk-7 (" + domain + ").");
        });
        for (Recording recording : List.of(before, after)) {
            assertThat(listHolderDomains(recording))
                    .allMatch(domains -> domains.contains("site/b/rack-1")
                            && domains.stream().anyMatch(holder -> holder.startsWith("site/a/")));
        }
    }

    @Test
    void secondSiteOfOneServerGetsReplicaOfOldAndNewChunks() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 3));
        replaceServers("a/hall-1/rack-1", "a/hall-1/rack-2", "a/hall-2/rack-3", "a/hall-2/rack-4");
        Recording before = writeFile("/before", 20 * CHUNK_BYTES);

        cluster.addChunkServer("b/hall-1/rack-1").startProcess();
        runForSeconds(35);
        Recording after = writeFile(PATH, 20 * CHUNK_BYTES);
        rebalanceCluster();

        assertThat(countUnderReplicatedChunks()).isZero();
        for (Recording recording : List.of(before, after)) {
            assertThat(listHolderDomains(recording))
                    .allSatisfy(domains -> assertThat(domains)
                            .map(domain -> domain.substring(0, domain.lastIndexOf('/')))
                            .containsExactlyInAnyOrder("a/hall-1", "a/hall-2", "b/hall-1"));
        }
    }

    @Test
    void flushesWithoutLeaderAndOneOfThreeOneLevelZones() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withLayout(1, 3));
        Recording recording = startRecording(100);
        runForSeconds(5);
        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);
        listServers("rack-2").forEach(SimulatedNode::pauseProcess);

        flushPromptly(recording, 10);

        cluster.getServers().forEach(SimulatedNode::resumeProcess);
    }

    @Test
    void rebalanceSpreadsChunksOverThreeOneLevelZones() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withLayout(1, 3));
        writeFile("/before", 200 * CHUNK_BYTES);
        listServers("rack-1").forEach(SimulatedNode::pauseProcess);
        runForSeconds(4);
        Recording recording = writeFile(PATH, 6 * CHUNK_BYTES);
        listServers("rack-1").forEach(SimulatedNode::resumeProcess);
        runForSeconds(3);

        rebalanceCluster();

        assertThat(listHolderDomains(recording))
                .allSatisfy(domains -> assertThat(domains).doesNotHaveDuplicates());
    }

    @Test
    void rebalanceKeepsThreeZonesAfterOneHasGrown() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 3).withZoneCount(3));
        Recording recording = writeFile(PATH, 30 * CHUNK_BYTES);
        IntStream.range(0, 2)
                .forEach(index -> cluster.addChunkServer("zone-1/new-" + index).startProcess());
        runForSeconds(5);

        rebalanceCluster();

        assertThat(getLeaderStatus().getStorage().getMovedReplicaCount()).isPositive();
        assertThat(listHolderDomains(recording))
                .allSatisfy(domains -> assertThat(domains).contains("zone-2/rack-2", "zone-3/rack-3"));
    }

    @Test
    void decommissionedServerKeepsTheOnlyReplicaInItsZoneUntilItIsReplaced() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 4).withZoneCount(1));
        SimulatedChunkServer oldServer = cluster.addChunkServer("zone-2/old");
        oldServer.startProcess();
        runForSeconds(3);
        Recording recording = writeFile(PATH, 100);
        SimulatedChunkServer newServer = cluster.addChunkServer("zone-2/new");
        newServer.startProcess();
        runForSeconds(3);
        newServer.pauseProcess();
        runForSeconds(3);

        runAdminCommand(AdminRequest.newBuilder().setDecommissionServerName("zone-2/old"));
        runForSeconds(10);

        assertThat(cluster.listSealedReplicaHolders(recording.getChunkId(0))).contains(oldServer);
        newServer.resumeProcess();
        runForSeconds(10);
        assertThat(cluster.listSealedReplicaHolders(recording.getChunkId(0)))
                .hasSize(3)
                .contains(newServer)
                .doesNotContain(oldServer);
    }

    private void replaceServers(String... domains) throws IOException {
        List<SimulatedChunkServer> oldServers = List.copyOf(cluster.getChunkServers());
        Stream.of(domains).forEach(domain -> cluster.addChunkServer(domain).startProcess());
        oldServers.forEach(SimulatedNode::destroyHost);
        runForSeconds(5);
        for (SimulatedChunkServer server : oldServers) {
            runAdminCommand(AdminRequest.newBuilder()
                    .setRemoveServerName(server.getHost().getName()));
        }
    }

    private void rebalanceCluster() throws IOException {
        runAdminCommand(AdminRequest.newBuilder().setRebalanceBytesPerSecond(1 << 20));
        waitUntil(() -> cluster.getCommittedState().getMaintenance().getRebalanceBytesPerSecond() == 0, 120);
    }

    private void flushPromptly(Recording recording, int flushCount) {
        for (int index = 0; index < flushCount; index++) {
            CompletableFuture<Long> flush = recording.startFlush(100);
            runForSeconds(1);
            assertThat(flush).as("flush %d", index).isCompleted();
        }
    }

    private void assertReadableWithout(String zone, Recording recording) throws IOException {
        assertThat(recording.getFile().getOpenChunks())
                .allSatisfy(chunk -> assertThat(cluster.getMembers(chunk))
                        .anyMatch(server -> !server.getZone().equals(zone)));
        listServers(zone).forEach(SimulatedNode::pauseProcess);
        assertThat(client.readFile(PATH)).isEqualTo(recording.getWrittenBytes());
        listServers(zone).forEach(SimulatedNode::resumeProcess);
    }

    private int countUnderReplicatedChunks() throws IOException {
        return cluster.waitForResult(client.getAsyncClient().listDirectoryPage(PATH, "", 1, true))
                .entries()
                .getFirst()
                .health()
                .getUnderReplicatedChunkCount();
    }

    private List<List<String>> listHolderDomains(Recording recording) {
        FileInode file = recording.getFile();
        return IntStream.range(0, file.extents().getCount())
                .filter(chunkIndex -> !file.extents().isEmpty(chunkIndex))
                .mapToObj(chunkIndex -> cluster.listSealedReplicaHolders(recording.getChunkId(chunkIndex)).stream()
                        .map(SimulatedChunkServer::getFailureDomain)
                        .toList())
                .toList();
    }

    private List<SimulatedChunkServer> listServers(String zone) {
        return cluster.getChunkServers().stream()
                .filter(server -> server.getZone().equals(zone))
                .toList();
    }
}
