package io.leasefs.benchmarks.placement;

import io.leasefs.metadata.placement.ReplicaPlacer;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Copies and moves chunks to the targets that the placer selects, within the bandwidth of the disks. */
final class ModelledRepair {
    /** A disk reads or writes this much for repair, beside its feeds. */
    private static final double REPAIR_BYTES_PER_SECOND = 30e6;

    /** A round ends when so many chunks in a row find their sources or their target busy. */
    private static final int MAX_SKIPPED_CHUNK_COUNT = 512;

    private final ModelledCluster cluster;
    private final RandomGenerator random;

    ModelledRepair(ModelledCluster cluster, RandomGenerator random) {
        this.cluster = cluster;
        this.random = random;
    }

    /**
     * Replaces the replicas of a dead server, in rounds in which each disk reads or writes at most one chunk. Returns the
     * hours that this takes.
     */
    double repairServer(ReplicaPlacer<ModelledServer> placer, ModelledServer deadServer) {
        var lostIndexes = new IntArrayList();
        for (int chunkIndex = 0; chunkIndex < cluster.chunks.length; chunkIndex++) {
            if (ModelledCluster.hasHolder(cluster.chunks[chunkIndex], deadServer)) {
                lostIndexes.add(chunkIndex);
            }
        }
        // The leader finds chunks in the order of hashed file ids, not of their age.
        Collections.shuffle(lostIndexes, random);
        var queue = new IntArrayFIFOQueue();
        lostIndexes.forEach(queue::enqueue);
        int roundCount = 0;
        for (; !queue.isEmpty(); roundCount++) {
            var busyServers = new BitSet();
            for (int skippedCount = 0; skippedCount < Math.min(queue.size(), MAX_SKIPPED_CHUNK_COUNT); ) {
                int chunkIndex = queue.dequeueInt();
                if (tryCopyChunk(placer, chunkIndex, deadServer, busyServers)) {
                    skippedCount = 0;
                } else {
                    queue.enqueue(chunkIndex);
                    skippedCount++;
                }
            }
        }
        return roundCount * cluster.getChunkBytes() / REPAIR_BYTES_PER_SECOND / 3600;
    }

    private boolean tryCopyChunk(
            ReplicaPlacer<ModelledServer> placer, int chunkIndex, ModelledServer deadServer, BitSet busyServers) {
        List<ModelledServer> holders = cluster.listHolders(chunkIndex);
        holders.remove(deadServer);
        Collections.shuffle(holders, random);
        ModelledServer source = holders.get(busyServers.get(holders.getFirst().index) ? 1 : 0);
        if (busyServers.get(source.index)) {
            return false;
        }
        ModelledServer target =
                placer.placeCopy(holders, _ -> true, _ -> false, server -> busyServers.get(server.index), random);
        if (target == null || busyServers.get(target.index)) {
            return false;
        }
        busyServers.set(source.index);
        busyServers.set(target.index);
        holders.add(target);
        cluster.setHolders(chunkIndex, holders);
        return true;
    }

    /** Makes one pass over the chunks, in which each server sends and receives up to {@code maxBytes}. Returns the number of moves. */
    long relocateChunks(ReplicaPlacer<ModelledServer> placer, double maxBytes) {
        double maxCount = maxBytes / cluster.getChunkBytes();
        var moveCounts = new int[cluster.getServerIndexLimit()];
        long totalCount = 0;
        // Chunks on the same servers get the same answer, so the placer is not asked again about those that stay.
        var settledChunks = new LongOpenHashSet();
        for (int chunkIndex = 0; chunkIndex < cluster.chunks.length && placer.canMisplace(); chunkIndex++) {
            if (settledChunks.contains(cluster.chunks[chunkIndex])) {
                continue;
            }
            List<ModelledServer> holders = cluster.listHolders(chunkIndex);
            ReplicaPlacer.Move<ModelledServer> move =
                    placer.isMisplaced(holders) ? placer.planRelocation(holders, random) : null;
            if (move != null && Math.max(moveCounts[move.source().index], moveCounts[move.target().index]) < maxCount) {
                moveCounts[move.source().index]++;
                moveCounts[move.target().index]++;
                totalCount++;
                holders.add(move.target());
                holders.remove(placer.selectSurplusHolder(holders, move.source()));
                cluster.setHolders(chunkIndex, holders);
            } else if (placer.usesReplicaSets()) {
                settledChunks.add(cluster.chunks[chunkIndex]);
            }
        }
        return totalCount;
    }
}
