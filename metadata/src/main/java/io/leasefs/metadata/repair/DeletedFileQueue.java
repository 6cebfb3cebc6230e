package io.leasefs.metadata.repair;

import io.leasefs.metadata.report.ReplicaIndex;
import io.leasefs.protocol.ChunkId;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.function.Consumer;

/** The deleted files that still have sealed replicas. Their chunks are visited in rotation until none is left. */
final class DeletedFileQueue {
    private static final int CAPACITY = 1 << 18;

    private final ReplicaIndex replicas;
    private final LongLinkedOpenHashSet fileIds = new LongLinkedOpenHashSet();
    private int unvisitedFileCount;
    private int nextChunkIndex;
    private boolean hasOverflowed;

    DeletedFileQueue(ReplicaIndex replicas) {
        this.replicas = replicas;
    }

    int getFileCount() {
        return fileIds.size();
    }

    void addFile(long fileId) {
        if (fileIds.size() < CAPACITY) {
            fileIds.add(fileId);
        } else {
            hasOverflowed = true;
        }
    }

    /** Returns whether files were dropped since the last sweep began, and there is room for them now. */
    boolean needsRefill() {
        return hasOverflowed && fileIds.size() <= CAPACITY / 2;
    }

    void resetOverflow() {
        hasOverflowed = false;
    }

    /** Lets {@link #visitChunks} finish each of the queued files once more. */
    void startRotation() {
        unvisitedFileCount = fileIds.size();
    }

    /** Visits the next {@code maxChunkCount} chunks, and returns whether the rotation has more. */
    boolean visitChunks(int maxChunkCount, Consumer<ChunkId> visitor) {
        int remainingCount = maxChunkCount;
        for (; unvisitedFileCount > 0 && remainingCount > 0; unvisitedFileCount--) {
            long fileId = fileIds.firstLong();
            int chunkLimit = replicas.getChunkLimit(fileId);
            for (; nextChunkIndex < chunkLimit && remainingCount > 0; remainingCount--) {
                visitor.accept(new ChunkId(fileId, nextChunkIndex++));
            }
            if (nextChunkIndex < chunkLimit) {
                return true;
            }
            nextChunkIndex = 0;
            if (chunkLimit == 0) {
                fileIds.removeFirstLong();
                remainingCount--;
            } else {
                fileIds.addAndMoveToLast(fileId);
            }
        }
        return unvisitedFileCount > 0;
    }
}
