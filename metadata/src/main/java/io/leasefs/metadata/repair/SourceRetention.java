package io.leasefs.metadata.repair;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.report.TrackedReplica;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.ReplicaState;
import java.util.List;

/**
 * Protects the {@link PartialReplicas} of other chunks. After a recovery, the only three copies of an acknowledged byte may
 * be outside the extent that was sealed for their chunk.
 */
public final class SourceRetention {
    private final LeaderScope scope;
    private final PendingDeletes deletes;

    public SourceRetention(LeaderScope scope, PendingDeletes deletes) {
        this.scope = scope;
        this.deletes = deletes;
    }

    /** Returns the holders that license a delete: current, live in this term, and without an unanswered delete. */
    List<ServerState> listConfirmedHolders(ChunkId chunkId, SealedChunkState chunk) {
        return chunk.currentHolders.stream()
                .filter(holder -> scope.isLive(holder) && !deletes.isPending(holder.getStorageId(), chunkId))
                .map(ReportStream::getServer)
                .toList();
    }

    /** An unsealed replica with another version gets the seal first, because only the next report shows its extent. */
    boolean mayDelete(SealedChunkState chunk, TrackedReplica replica) {
        return !hasOutdatedReport(chunk, replica) && !overlapsUnderReplicatedChunk(chunk.file, replica, 0);
    }

    /** Returns whether {@code replica} holds bytes of any chunk, its own included, that lacks three confirmed holders. */
    public boolean isNeededSource(FileInode file, TrackedReplica replica) {
        int chunkIndex = replica.report().getChunkIndex();
        return overlapsUnderReplicatedChunk(file, replica, 0)
                || (PartialReplicas.isSource(replica, file.extents(), chunkIndex)
                        && countConfirmedHolders(file, chunkIndex) < Protocols.REPLICA_COUNT);
    }

    /**
     * Returns the offset up to which a seal that {@link #maySeal} allows may cut. A fence in flight can make a replica current
     * whose report is not, and none of its further bytes has then been judged.
     */
    static long findRedundantEnd(SealedChunkState chunk, TrackedReplica replica) {
        return chunk.isCoveredBy(replica) ? replica.report().getDurable().getEndOffset() : chunk.endOffset;
    }

    /**
     * A seal cuts a replica to the sealed extent, unless the replica becomes stale. The writer's own seals cut no committed
     * byte. Only later chunks hold a seal back, so no two chunks wait for each other. A recovery gives a byte to an earlier
     * chunk of these only if that has it on three servers.
     */
    boolean maySeal(SealedChunkState chunk, TrackedReplica replica) {
        return replica.report().getHasWriterVersion()
                || !chunk.isCoveredBy(replica)
                || !overlapsUnderReplicatedChunk(
                        chunk.file, replica, replica.report().getChunkIndex());
    }

    private int countConfirmedHolders(FileInode file, int chunkIndex) {
        var chunkId = new ChunkId(file.id(), chunkIndex);
        var chunk = new SealedChunkState(
                scope.term().getGeneration(), file, chunkIndex, scope.replicas().getReplicas(chunkId));
        return listConfirmedHolders(chunkId, chunk).size();
    }

    private static boolean hasOutdatedReport(SealedChunkState chunk, TrackedReplica replica) {
        return replica.getState() == ReplicaState.UNSEALED && replica.getVersion() != chunk.version;
    }

    private boolean overlapsUnderReplicatedChunk(FileInode file, TrackedReplica replica, int minChunkIndex) {
        return PartialReplicas.streamOverlappedChunks(replica, file.extents())
                .filter(chunkIndex -> chunkIndex >= minChunkIndex)
                .anyMatch(chunkIndex -> countConfirmedHolders(file, chunkIndex) < Protocols.REPLICA_COUNT);
    }
}
