package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** 15 servers in three zones have 125 triples with one server in each zone, and 20 replica sets. */
class ReplicaSetTest extends ScenarioFixture {
    private static final int SERVER_COUNT = 15;
    private static final int SETS_PER_SERVER = 4;
    private static final int CHUNK_COUNT = 120;
    private static final long PAUSE_SECONDS = 600;

    @BeforeEach
    void startClusterWithSets() {
        startCluster(ClusterOptions.DEFAULT
                .withServerCounts(3, SERVER_COUNT)
                .withZoneCount(3)
                .withSettings(
                        SETTINGS.withReplicaSetsPerServer(SETS_PER_SERVER),
                        ClusterOptions.DEFAULT.chunkServerSettings()));
        runForSeconds(1);
    }

    @Test
    void keepsSameSetsThroughFailoverAndRepair() throws IOException {
        writeFile("/first", CHUNK_COUNT * CHUNK_BYTES);
        cluster.crashLeader().startProcess();
        writeFile("/second", CHUNK_COUNT * CHUNK_BYTES);
        assertThat(collectSets()).hasSizeBetween(10, SERVER_COUNT * SETS_PER_SERVER / 3);

        cluster.getChunkServers().getFirst().destroyHost();
        runForSeconds(SETTINGS.deadServerTimeout().toSeconds() + 5);
        waitForReplication("/first");
        waitForReplication("/second");
        rebalanceCluster();

        assertThat(collectSets()).hasSizeLessThanOrEqualTo(SERVER_COUNT * SETS_PER_SERVER / 3);
        assertThat(getLeaderStatus().getStorage().getMisplacedChunkCount()).isZero();
    }

    @Test
    void movesChunksBackAfterZoneReturns() throws IOException {
        List<SimulatedChunkServer> zone = cluster.getChunkServers().stream()
                .filter(server -> server.getZone().equals("zone-1"))
                .toList();
        zone.forEach(SimulatedNode::pauseProcess);
        runForSeconds(5);
        writeFile(PATH, 20 * CHUNK_BYTES);
        zone.forEach(SimulatedNode::resumeProcess);
        runForSeconds(60);
        assertThat(getLeaderStatus().getStorage().getIssuedCopyCount()).isZero();

        runForSeconds(PAUSE_SECONDS);

        assertThat(collectSets())
                .allMatch(set -> set.size() == 3 && set.stream().anyMatch(zone::contains));
        assertThat(getLeaderStatus().getStorage().getMovedReplicaCount()).isEqualTo(20);
        assertThat(getLeaderStatus().getStorage().getMisplacedChunkCount()).isZero();
    }

    @Test
    void givesNewServersTheChunksOfTheirSets() throws IOException {
        writeFile(PATH, CHUNK_COUNT * CHUNK_BYTES);
        List<SimulatedChunkServer> newServers = IntStream.range(0, 6)
                .mapToObj(index -> cluster.addChunkServer("zone-" + (index % 3 + 1) + "/new-" + index))
                .toList();
        newServers.forEach(SimulatedNode::startProcess);
        runForSeconds(5);

        rebalanceCluster();

        assertThat(collectSets())
                .hasSizeLessThanOrEqualTo((SERVER_COUNT + 6) * SETS_PER_SERVER / 3)
                .anyMatch(set -> set.stream().anyMatch(newServers::contains));
        assertThat(getLeaderStatus().getStorage().getMisplacedChunkCount()).isZero();
    }

    @Test
    void logsDiskCountOfEachServer() {
        startCluster(ClusterOptions.DEFAULT.withLayout(3, 6));
        runForSeconds(2);

        assertThat(cluster.getCommittedState().getChunkServers().getServers())
                .extracting(ChunkServerRecord::getDiskCount)
                .containsOnly(3);
    }

    private void rebalanceCluster() throws IOException {
        runAdminCommand(AdminRequest.newBuilder().setRebalanceBytesPerSecond(1 << 20));
        waitUntil(() -> cluster.getCommittedState().getMaintenance().getRebalanceBytesPerSecond() == 0, 120);
    }

    private Set<Set<SimulatedChunkServer>> collectSets() {
        Set<Set<SimulatedChunkServer>> sets = new HashSet<>();
        for (FileInode file : cluster.listFiles()) {
            for (int chunkIndex = 0; chunkIndex < file.extents().getCount(); chunkIndex++) {
                if (!file.extents().isEmpty(chunkIndex)) {
                    sets.add(Set.copyOf(cluster.listSealedReplicaHolders(new ChunkId(file.id(), chunkIndex))));
                }
            }
        }
        return sets;
    }
}
