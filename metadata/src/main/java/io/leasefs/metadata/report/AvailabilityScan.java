package io.leasefs.metadata.report;

import io.leasefs.metadata.location.FileLocations;
import io.leasefs.metadata.location.LocationTable;
import io.leasefs.metadata.work.WorkerTasks;
import io.leasefs.protocol.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/**
 * Counts the sealed chunks that nobody could read if some chunk servers stopped: those with a replica on such a server
 * and none on another responsive member. It scans the location table on a worker, one shard per step.
 */
public final class AvailabilityScan {
    private final EventLoop loop;
    private final Executor workerPool;
    private final LocationTable locations;
    private final BitSet stoppingSlots;
    private final BitSet remainingSlots;
    private final IntArrayList chunkSlots = new IntArrayList();
    private long dependentChunkCount;
    private boolean isFinished;
    private boolean isCancelled;

    AvailabilityScan(
            EventLoop loop,
            Executor workerPool,
            ServerDirectory directory,
            LocationTable locations,
            Predicate<ServerState> isStopping) {
        this.loop = loop;
        this.workerPool = workerPool;
        this.locations = locations;
        stoppingSlots = directory.slots.selectSlots(isStopping);
        // The slot of an earlier stream has replicas that its server may have lost since.
        remainingSlots = new BitSet();
        directory.getServers().stream()
                .filter(server -> server.isResponsive() && server.isMember() && !isStopping.test(server))
                .forEach(server -> remainingSlots.set(server.getStream().slot));
        scanShard(0);
    }

    public boolean isFinished() {
        return isFinished;
    }

    /** Returns the count in the shards that were scanned so far. */
    public long getDependentChunkCount() {
        return dependentChunkCount;
    }

    public void cancelScan() {
        isCancelled = true;
    }

    private void scanShard(int shardIndex) {
        isFinished = shardIndex == LocationTable.SHARD_COUNT;
        if (!isFinished && !isCancelled) {
            WorkerTasks.runOnWorker(workerPool, loop, () -> countDependentChunks(shardIndex), chunkCount -> {
                dependentChunkCount += chunkCount;
                scanShard(shardIndex + 1);
            });
        }
    }

    private long countDependentChunks(int shardIndex) {
        long[] chunkCount = {0};
        for (long fileId : locations.listFileIds(shardIndex)) {
            locations.visitFile(fileId, file -> chunkCount[0] += countDependentChunks(file));
        }
        return chunkCount[0];
    }

    private int countDependentChunks(FileLocations file) {
        int chunkCount = 0;
        for (int chunkIndex = 0; chunkIndex < file.getChunkLimit(); chunkIndex++) {
            file.readSlots(chunkIndex, chunkSlots);
            if (!hasReplicaIn(remainingSlots) && hasReplicaIn(stoppingSlots) && file.needsReplicas(chunkIndex)) {
                chunkCount++;
            }
        }
        return chunkCount;
    }

    private boolean hasReplicaIn(BitSet slots) {
        for (int index = 0; index < chunkSlots.size(); index++) {
            if (slots.get(chunkSlots.getInt(index))) {
                return true;
            }
        }
        return false;
    }
}
