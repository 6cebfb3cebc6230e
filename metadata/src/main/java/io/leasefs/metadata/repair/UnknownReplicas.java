package io.leasefs.metadata.repair;

import static io.leasefs.metadata.namespace.IdAllocator.getEpochGeneration;
import static io.leasefs.metadata.namespace.IdAllocator.getIdGeneration;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.TrackedReplica;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.SkipChunks;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.ReplicaState;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The replicas that the log never issued. They may hold the only copy of data from a lost part of the log, so they are
 * counted and fenced, and deleted only on an operator's command.
 */
final class UnknownReplicas {
    private final LeaderScope scope;
    private final PendingDeletes deletes;
    private final SourceRetention retention;
    private final Object2IntOpenHashMap<ChunkId> countsByChunk = new Object2IntOpenHashMap<>();
    private final Set<ChunkId> deletableChunkIds = new HashSet<>();
    private final SetMultimap<ChunkId, ReportStream> fencedReplicas = HashMultimap.create();
    private long replicaCount;

    UnknownReplicas(LeaderScope scope, PendingDeletes deletes) {
        this.scope = scope;
        this.deletes = deletes;
        this.retention = new SourceRetention(scope, deletes);
    }

    long getReplicaCount() {
        return replicaCount;
    }

    /** Schedules the deletion of the currently reported unknown replicas that are {@linkplain #isObsolete obsolete}. */
    void scheduleDeletion() {
        deletableChunkIds.addAll(countsByChunk.keySet());
    }

    /** Records that {@code replicas} are all unknown replicas of the chunk. */
    void updateChunk(ChunkId chunkId, List<TrackedReplica> replicas) {
        countReplicas(chunkId, replicas);
        // Until the generation is raised, the newest directories may return, and their writers continue.
        replicas.stream().filter(this::isObsolete).forEach(replica -> fenceReplica(chunkId, replica));
        if (deletableChunkIds.contains(chunkId)) {
            removeReplicas(chunkId, replicas);
        }
    }

    /** Ends the stream of a writer that sent packets to an unlogged chunk. */
    void fenceIfWritten(ChunkId chunkId, TrackedReplica replica) {
        if (replica.hasData()) {
            fenceReplica(chunkId, replica);
        }
    }

    /**
     * Ends the streams of a lost log's writers under the id of an open chunk. A member of the logged pipeline has no such stream,
     * and a fence could displace its logged replica.
     */
    void fenceOtherPipelines(ChunkId chunkId, FileInode file, List<TrackedReplica> replicas) {
        AddChunk chunk = requireNonNull(file.findOpenChunk(chunkId.chunkIndex()));
        for (TrackedReplica replica : replicas) {
            if (isOfEarlierGeneration(replica)
                    && replica.report().getPipelineId() != chunk.getPipelineId()
                    && !chunk.getMemberStorageIdsList()
                            .contains(replica.stream().getStorageId())) {
                fenceReplica(chunkId, replica);
            }
        }
    }

    /** Keeps the data and the version. */
    private void fenceReplica(ChunkId chunkId, TrackedReplica replica) {
        if (replica.getState() == ReplicaState.UNSEALED
                && !fencedReplicas.containsEntry(chunkId, replica.stream())
                && scope.commands()
                        .addFence(replica.stream(), chunkId, replica.report().getPipelineId(), replica.getVersion())) {
            fencedReplicas.put(chunkId, replica.stream());
        }
    }

    /**
     * Raises the file's chunk count above a chunk that a lost part of the log issued. A new chunk with that index
     * would displace the lost chunk's replicas.
     */
    void skipLostChunk(ChunkId chunkId, FileInode file, List<TrackedReplica> replicas) {
        if (file.hasEpochEnded(file.epoch()) && replicas.stream().anyMatch(this::isOfEarlierGeneration)) {
            scope.proposeEdit(
                    Edit.newBuilder()
                            .setSkipChunks(SkipChunks.newBuilder()
                                    .setFileId(file.id())
                                    .setChunkCount(chunkId.chunkIndex() + 1)),
                    _ -> {});
        }
    }

    /** Deletes only obsolete replicas. A source of a live chunk waits for that chunk's repair. */
    private void removeReplicas(ChunkId chunkId, List<TrackedReplica> replicas) {
        List<TrackedReplica> obsoleteReplicas =
                replicas.stream().filter(this::isObsolete).toList();
        FileInode file = scope.state().getNamespace().findFile(chunkId.fileId());
        obsoleteReplicas.stream()
                .filter(replica -> file == null || !retention.isNeededSource(file, replica))
                .forEach(deletes::requestDelete);
        if (obsoleteReplicas.isEmpty()) {
            deletableChunkIds.remove(chunkId);
        }
    }

    private void countReplicas(ChunkId chunkId, List<TrackedReplica> replicas) {
        int count = 0;
        for (TrackedReplica replica : replicas) {
            count += replica.hasData() || isObsolete(replica) ? 1 : 0;
        }
        int previousCount = count == 0 ? countsByChunk.removeInt(chunkId) : countsByChunk.put(chunkId, count);
        replicaCount += count - previousCount;
        if (count == 0 && previousCount > 0) {
            fencedReplicas.removeAll(chunkId);
        }
    }

    /** Returns whether the log can no longer issue the replica: its version, or its unused file id, is of an earlier generation. */
    private boolean isObsolete(TrackedReplica replica) {
        long fileId = replica.report().getFileId();
        return isOfEarlierGeneration(replica)
                || (getIdGeneration(fileId) < scope.term().getGeneration()
                        && scope.state().getNamespace().findFile(fileId) == null);
    }

    private boolean isOfEarlierGeneration(TrackedReplica replica) {
        return getEpochGeneration(replica.getVersion()) < scope.term().getGeneration();
    }
}
