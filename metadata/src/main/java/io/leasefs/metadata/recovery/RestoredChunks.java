package io.leasefs.metadata.recovery;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.IdAllocator;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.TrackedReplica;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.ReplicaState;
import java.util.List;

/**
 * The recovery of chunks that were open when the generation was raised. The lost part of the log may have sealed such
 * a chunk and moved its replicas, or sealed it empty and deleted them.
 *
 * <p>Invariant: their replicas keep a version of an earlier generation. Those that the recovery cuts off therefore
 * count as unknown, and are kept.
 */
final class RestoredChunks {
    private RestoredChunks() {}

    /** Returns whether a raise of the generation started the recovery of {@code file}. Otherwise the previous epoch is a lease grant of the same generation. */
    static boolean isRestored(FileInode file) {
        return IdAllocator.getEpochGeneration(file.epoch() - 1) < IdAllocator.getEpochGeneration(file.epoch());
    }

    /** Recovers from the sealed replicas if there are any, and from the pipeline otherwise. Needs a complete view. */
    static ChunkRecovery createRecovery(LeaderScope scope, FileInode file, AddChunk chunk) {
        List<TrackedReplica> sealedReplicas =
                scope.replicas().getReplicas(new ChunkId(file.id(), chunk.getChunkIndex())).trackedReplicas().stream()
                        .filter(replica -> replica.getState() == ReplicaState.SEALED)
                        .toList();
        if (sealedReplicas.isEmpty()) {
            return new ChunkRecovery(scope, file.id(), file.epoch() - 1, chunk);
        }
        return ChunkRecovery.createSealedQuery(
                scope,
                new ChunkId(file.id(), chunk.getChunkIndex()),
                sealedReplicas.getFirst().getVersion(),
                sealedReplicas.stream().map(TrackedReplica::stream).toList());
    }
}
