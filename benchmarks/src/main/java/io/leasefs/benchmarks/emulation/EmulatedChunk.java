package io.leasefs.benchmarks.emulation;

import io.leasefs.client.write.ChunkPlacement;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.Progress;

/** An open chunk of an {@link EmulatedStream}. The stream's loop changes it, and its three servers read it in place of packets. */
final class EmulatedChunk {
    final FileLease lease;
    final ChunkId id;
    final long pipelineId;
    final ChunkPlacement placement;

    /** Both offsets are 0 until the chunk gets its first flush. The start offset is written first. */
    volatile long startOffset;

    volatile long endOffset;

    /** Whether the writer has closed the pipeline. */
    volatile boolean isRetired;

    /** Whether the edit that ends the chunk has been sent. Confined to the loop of the stream. */
    boolean isObsolete;

    /** Confined to the loop of the head. */
    long reportedFlushPoint;

    EmulatedChunk(FileLease lease, int chunkIndex, long pipelineId, ChunkPlacement placement) {
        this.lease = lease;
        this.id = new ChunkId(lease.getFileId(), chunkIndex);
        this.pipelineId = pipelineId;
        this.placement = placement;
    }

    Progress getExtent() {
        long flushPoint = endOffset;
        return flushPoint == 0
                ? Progress.getDefaultInstance()
                : Progress.newBuilder()
                        .setStartOffset(startOffset)
                        .setEndOffset(flushPoint)
                        .setFlushPoint(flushPoint)
                        .build();
    }
}
