package io.leasefs.benchmarks.scale;

import static io.leasefs.benchmarks.emulation.SyntheticNamespace.CHUNKS_PER_FILE;
import static io.leasefs.benchmarks.emulation.SyntheticNamespace.DELETED_FILE_COUNT;
import static io.leasefs.protocol.Protocols.REPLICA_COUNT;

import com.google.common.collect.Range;
import io.leasefs.benchmarks.emulation.SyntheticNamespace;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.ReplicaState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Orphaned, surplus and under-replicated chunks, which give a leader reasons to delete and to copy. */
final class SeededAnomalies {
    private static final int MAX_COUNT_PER_KIND = CHUNKS_PER_FILE / 2;

    private final ScaleCluster cluster;
    private final RandomGenerator random = new SplittableRandom();
    private final Map<ChunkId, Range<Integer>> expectedReplicaCounts = new HashMap<>();
    private int repairedCount;
    private int deadServerIndex = -1;

    SeededAnomalies(ScaleCluster cluster) {
        this.cluster = cluster;
    }

    int getRepairedCount() {
        return repairedCount;
    }

    /** Stops counting the replicas of a server that will be declared dead. */
    void excludeServer(int serverIndex) {
        deadServerIndex = serverIndex;
    }

    void seedAnomalies() {
        long firstChunkNumber = (ServiceProbe.FILE_NUMBER + 1) * CHUNKS_PER_FILE;
        long chunkNumberLimit = cluster.namespace.getChunkNumberLimit();
        // The rate of copies is limited per server.
        for (int index = 0; index < Math.min(MAX_COUNT_PER_KIND, cluster.getServerCount() / 4); index++) {
            seedChunk(0, DELETED_FILE_COUNT * CHUNKS_PER_FILE, REPLICA_COUNT, Range.singleton(0));
            seedChunk(firstChunkNumber, chunkNumberLimit, REPLICA_COUNT + 1, Range.singleton(REPLICA_COUNT));
            // The third replica may be queued behind all chunks of a dead server.
            seedChunk(
                    firstChunkNumber,
                    chunkNumberLimit,
                    1,
                    Range.closed(deadServerIndex < 0 ? REPLICA_COUNT : 2, REPLICA_COUNT));
        }
    }

    /** Waits until the leader's commands have given each seeded chunk its expected number of replicas. */
    void waitForRepair() throws IOException {
        repairedCount += expectedReplicaCounts.size();
        cluster.waitUntil(
                () -> {
                    expectedReplicaCounts
                            .entrySet()
                            .removeIf(entry -> entry.getValue()
                                    .contains(listHolders(entry.getKey()).size()));
                    return expectedReplicaCounts.isEmpty();
                },
                "seeded chunks still have too many or too few replicas");
    }

    private void seedChunk(long startNumber, long endNumber, int replicaCount, Range<Integer> expectedReplicaCount) {
        ChunkId chunkId;
        do {
            chunkId = SyntheticNamespace.getChunkId(random.nextLong(startNumber, endNumber));
        } while (expectedReplicaCounts.putIfAbsent(chunkId, expectedReplicaCount) != null);
        List<Integer> holders = listHolders(chunkId);
        while (holders.size() > replicaCount) {
            cluster.chunkServers.setReplicaState(holders.removeLast(), chunkId, ReplicaState.REMOVED);
        }
        while (holders.size() < replicaCount) {
            int serverIndex = random.nextInt(cluster.getServerCount());
            if (!holders.contains(serverIndex) && serverIndex != deadServerIndex) {
                holders.add(serverIndex);
                cluster.chunkServers.setReplicaState(serverIndex, chunkId, ReplicaState.SEALED);
            }
        }
    }

    private List<Integer> listHolders(ChunkId chunkId) {
        List<Integer> holders = new ArrayList<>(cluster.chunkServers.listHolders(chunkId));
        holders.removeIf(serverIndex -> serverIndex == deadServerIndex);
        return holders;
    }
}
