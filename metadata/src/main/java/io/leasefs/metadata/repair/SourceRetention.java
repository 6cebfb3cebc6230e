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
                .filter(holder -> isConfirmed(holder, chunkId))
                .map(ReportStream::getServer)
                .toList();
    }

    /** An unsealed replica with another version gets the seal first, because only the next report shows its extent. */
    boolean mayDelete(SealedChunkState chunk, TrackedReplica replica) {
        return !replica.isUnverified()
                && !hasOutdatedReport(chunk, replica)
                && !hasSalvageTail(chunk, replica)
                && !overlapsUnderReplicatedChunk(chunk.file, replica);
    }

    /** Returns whether {@code replica} has the id of a chunk that lacks three confirmed holders, or holds bytes of one. */
    public boolean isNeededSource(FileInode file, TrackedReplica replica) {
        int chunkIndex = replica.report().getChunkIndex();
        return overlapsUnderReplicatedChunk(file, replica)
                || (!file.extents().isEmpty(chunkIndex)
                        && countConfirmedHolders(file, chunkIndex) < Protocols.REPLICA_COUNT);
    }

    /**
     * Returns the offset up to which a seal that {@link #maySeal} allows may cut. A packet or a fence in flight can make a replica
     * current whose report is not, and none of its further bytes has then been judged.
     */
    static long findRedundantEnd(SealedChunkState chunk, TrackedReplica replica) {
        return chunk.isCoveredBy(replica) ? replica.report().getDurable().getEndOffset() : chunk.endOffset;
    }

    /**
     * A seal cuts a replica to the sealed extent, unless the replica becomes stale. That the cut bytes once had three replicas
     * proves nothing, because a fault or a lost log's deletion may have removed them. An unsealed replica that covers its own
     * chunk counts as a holder here, since no seal cuts that extent. So no two chunks wait for each other's seals.
     */
    boolean maySeal(SealedChunkState chunk, TrackedReplica replica) {
        if (!chunk.isCoveredBy(replica)) {
            return !replica.isUnverified();
        }
        FileInode file = chunk.file;
        return !hasSalvageTail(chunk, replica)
                && PartialReplicas.streamOverlappedChunks(replica, file.extents())
                        .allMatch(chunkIndex -> countCoveringHolders(file, chunkIndex) >= Protocols.REPLICA_COUNT);
    }

    /** The lost log may have deleted every other copy of the bytes that such a replica has beyond its sealed extent. */
    private static boolean hasSalvageTail(SealedChunkState chunk, TrackedReplica replica) {
        return chunk.file.isSalvaging()
                && chunk.isCoveredBy(replica)
                && replica.report().getDurable().getEndOffset() > chunk.endOffset;
    }

    private int countConfirmedHolders(FileInode file, int chunkIndex) {
        return listConfirmedHolders(new ChunkId(file.id(), chunkIndex), getChunk(file, chunkIndex))
                .size();
    }

    private long countCoveringHolders(FileInode file, int chunkIndex) {
        var chunkId = new ChunkId(file.id(), chunkIndex);
        SealedChunkState chunk = getChunk(file, chunkIndex);
        return listConfirmedHolders(chunkId, chunk).size()
                + chunk.unsealedReplicas.stream()
                        .filter(replica -> chunk.isCoveredBy(replica) && isConfirmed(replica.stream(), chunkId))
                        .count();
    }

    private boolean isConfirmed(ReportStream holder, ChunkId chunkId) {
        return scope.isLive(holder) && !deletes.isPending(holder.getStorageId(), chunkId);
    }

    private SealedChunkState getChunk(FileInode file, int chunkIndex) {
        return new SealedChunkState(
                scope.term().getGeneration(),
                file,
                chunkIndex,
                scope.replicas().getReplicas(new ChunkId(file.id(), chunkIndex)));
    }

    private static boolean hasOutdatedReport(SealedChunkState chunk, TrackedReplica replica) {
        return replica.getState() == ReplicaState.UNSEALED && replica.getVersion() != chunk.version;
    }

    private boolean overlapsUnderReplicatedChunk(FileInode file, TrackedReplica replica) {
        return PartialReplicas.streamOverlappedChunks(replica, file.extents())
                .anyMatch(chunkIndex -> countConfirmedHolders(file, chunkIndex) < Protocols.REPLICA_COUNT);
    }
}
