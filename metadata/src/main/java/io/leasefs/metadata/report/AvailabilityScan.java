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
    private final ServerDirectory directory;
    private final LocationTable locations;
    private final Predicate<ServerState> isStopping;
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
        this.directory = directory;
        this.locations = locations;
        this.isStopping = isStopping;
        stoppingSlots = directory.slots.selectSlots(isStopping);
        remainingSlots = selectRemainingSlots();
        scanShard(0);
    }

    public boolean isFinished() {
        return isFinished;
    }

    /** Returns the count in the shards that were scanned so far. */
    public long getDependentChunkCount() {
        return dependentChunkCount;
    }

    /** Returns whether a server on which the result relies has become silent or has restarted. */
    public boolean isOutdated() {
        var lostSlots = (BitSet) remainingSlots.clone();
        lostSlots.andNot(selectRemainingSlots());
        return !lostSlots.isEmpty();
    }

    public void cancelScan() {
        isCancelled = true;
    }

    private BitSet selectRemainingSlots() {
        return directory.slots.selectSlots(
                server -> server.isResponsive() && server.isMember() && !isStopping.test(server));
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
