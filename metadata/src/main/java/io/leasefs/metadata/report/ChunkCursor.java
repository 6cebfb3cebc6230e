package io.leasefs.metadata.report;

import io.leasefs.metadata.location.LocationTable;
import io.leasefs.protocol.ChunkId;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;

/** Cycles through the chunks of the location table, which may change meanwhile. It holds one shard's file ids. */
public final class ChunkCursor {
    private final LocationTable locations;
    private long[] fileIds = LongArrays.EMPTY_ARRAY;
    private long loadedShardCount;
    private int fileIndex;
    private int chunkIndex;

    public ChunkCursor(ReplicaIndex replicas) {
        locations = replicas.locations;
    }

    /** Returns the number of passes over the table so far. A rise by more than 1 has visited every lasting chunk. */
    public double getPassCount() {
        return (double) loadedShardCount / LocationTable.SHARD_COUNT;
    }

    /** Advances by one step, and returns null if that step only moved to another file or shard. */
    public @Nullable ChunkId advanceCursor() {
        if (fileIndex == fileIds.length) {
            fileIds = locations.listFileIds((int) (loadedShardCount++ % LocationTable.SHARD_COUNT));
            fileIndex = 0;
        } else if (chunkIndex < locations.getChunkLimit(fileIds[fileIndex])) {
            return new ChunkId(fileIds[fileIndex], chunkIndex++);
        } else {
            fileIndex++;
            chunkIndex = 0;
        }
        return null;
    }
}
