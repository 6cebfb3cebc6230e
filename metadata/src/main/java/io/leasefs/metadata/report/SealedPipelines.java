package io.leasefs.metadata.report;

import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;

/**
 * The pipeline ids of the most recently sealed chunks, which the log does not keep. A report of an unsealed replica may
 * predate its packets, so only the pipeline id tells a member from the empty replica of a failed creation attempt.
 */
final class SealedPipelines {
    private static final int CAPACITY = 1 << 16;

    private final Object2LongLinkedOpenHashMap<ChunkId> pipelineIdsByChunk = new Object2LongLinkedOpenHashMap<>();

    void addChunk(ChunkId chunkId, long pipelineId) {
        pipelineIdsByChunk.put(chunkId, pipelineId);
        if (pipelineIdsByChunk.size() > CAPACITY) {
            pipelineIdsByChunk.removeFirstLong();
        }
    }

    /** Returns {@code replica} as stale if it is the empty replica of another attempt, and unchanged otherwise. */
    TrackedReplica classifyReplica(TrackedReplica replica) {
        ReplicaReport report = replica.report();
        var chunkId = new ChunkId(report.getFileId(), report.getChunkIndex());
        boolean isFromOtherAttempt = replica.getState() == ReplicaState.UNSEALED
                && !replica.hasData()
                && pipelineIdsByChunk.getOrDefault(chunkId, report.getPipelineId()) != report.getPipelineId();
        return isFromOtherAttempt
                ? new TrackedReplica(
                        replica.stream(),
                        report.toBuilder().setState(ReplicaState.STALE).build())
                : replica;
    }
}
