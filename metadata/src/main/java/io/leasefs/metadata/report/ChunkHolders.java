package io.leasefs.metadata.report;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.SealedExtents;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.ReplicaState;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the servers that hold a whole chunk, sealed or not. The result describes health, and licenses no deletion. */
public final class ChunkHolders {
    private ChunkHolders() {}

    /** Returns the members that hold an open or nonempty sealed chunk, silent ones included. */
    public static List<ReportStream> listHolders(ReplicaIndex index, FileInode file, int chunkIndex) {
        ChunkReplicas replicas = index.getReplicas(new ChunkId(file.id(), chunkIndex));
        AddChunk openChunk = file.findOpenChunk(chunkIndex);
        return Stream.concat(
                        replicas.sealedHolders().stream(),
                        replicas.trackedReplicas().stream()
                                .filter(replica -> openChunk == null
                                        ? holdsSealedChunk(replica, file.extents(), chunkIndex)
                                        : holdsOpenChunk(replica, file, openChunk))
                                .map(TrackedReplica::stream))
                .filter(holder -> holder.getServer().isMember())
                .distinct()
                .toList();
    }

    /** Also returns the members whose first report of a new chunk is still in transit. */
    public static List<ReportStream> listPresumedHolders(ReplicaIndex index, FileInode file, int chunkIndex) {
        return Stream.concat(
                        listHolders(index, file, chunkIndex).stream(),
                        listUnreportedHolders(index, new ChunkId(file.id(), chunkIndex)).stream())
                .distinct()
                .toList();
    }

    /** Returns the members on which a writer has created the chunk, and whose first report of it is still in transit. */
    public static List<ReportStream> listUnreportedHolders(ReplicaIndex index, ChunkId chunkId) {
        Set<ReportStream> streams = index.pendingReports.getStreams(chunkId);
        return streams.isEmpty()
                ? List.of()
                : streams.stream()
                        .filter(holder -> holder.getServer().isMember())
                        .toList();
    }

    /**
     * Returns the open chunks that must have replicas. For a file in salvage, a lost log may have sealed the unused ones as empty and
     * deleted them, so a chunk without a holder counts only if no other can hold the flushed bytes.
     */
    public static List<AddChunk> listRequiredOpenChunks(ReplicaIndex index, FileInode file) {
        if (!file.isSalvaging()) {
            return file.getOpenChunks();
        }
        List<AddChunk> heldChunks = file.getOpenChunks().stream()
                .filter(chunk ->
                        !listHolders(index, file, chunk.getChunkIndex()).isEmpty())
                .toList();
        return heldChunks.isEmpty() && file.flushPoint() > file.extents().getLength()
                ? file.getOpenChunks().stream().limit(1).toList()
                : heldChunks;
    }

    /** A replica is not reported while its writer fills it, so until the seal reaches it, its report ends too early. */
    private static boolean holdsSealedChunk(TrackedReplica replica, SealedExtents extents, int chunkIndex) {
        long version = extents.getVersion(chunkIndex);
        return replica.coversExtent(version, extents.getStartOffset(chunkIndex), extents.getEndOffset(chunkIndex))
                || (isIntactAndUnsealed(replica)
                        && replica.getVersion() == version
                        && (replica.report().getHasWriterVersion() || replica.isUnverified()));
    }

    /** A lost log may have sealed an open chunk of a file in salvage. */
    private static boolean holdsOpenChunk(TrackedReplica replica, FileInode file, AddChunk chunk) {
        return (isIntactAndUnsealed(replica) && replica.report().getPipelineId() == chunk.getPipelineId())
                || (file.isSalvaging() && replica.getState() == ReplicaState.SEALED);
    }

    private static boolean isIntactAndUnsealed(TrackedReplica replica) {
        return replica.getState() == ReplicaState.UNSEALED && !replica.report().getIsDamaged();
    }
}
