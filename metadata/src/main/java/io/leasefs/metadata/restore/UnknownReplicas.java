package io.leasefs.metadata.restore;

import static io.leasefs.metadata.alert.Alerts.createAlert;
import static io.leasefs.metadata.namespace.IdAllocator.getIdGeneration;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.repair.PendingDeletes;
import io.leasefs.metadata.repair.SourceRetention;
import io.leasefs.metadata.repair.UnknownReplicaHandler;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.TrackedReplica;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.SkipChunks;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.ReplicaState;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The replicas that the log never issued. They may hold the only copy of data from a lost part of the log, so they are
 * counted and fenced, and deleted only on an operator's command and while no salvage is pending.
 */
public final class UnknownReplicas implements UnknownReplicaHandler {
    private final LeaderScope scope;
    private final PendingDeletes deletes;
    private final SalvageManager salvage;
    private final SourceRetention retention;
    private final Object2IntOpenHashMap<ChunkId> countsByChunk = new Object2IntOpenHashMap<>();
    private final Set<ChunkId> deletableChunkIds = new HashSet<>();
    private final SetMultimap<ChunkId, ReportStream> fencedReplicas = HashMultimap.create();
    private long replicaCount;

    public UnknownReplicas(LeaderScope scope, PendingDeletes deletes, SalvageManager salvage) {
        this.salvage = salvage;
        this.scope = scope;
        this.deletes = deletes;
        this.retention = new SourceRetention(scope, deletes);
    }

    public void describeReplicas(ClusterStatus.Builder status) {
        long unknownCount = replicaCount
                + scope.directory().getServers().stream()
                        .mapToLong(server -> server.getStream().getUntrackedReplicaCount())
                        .sum();
        status.getStorageBuilder().setUnknownReplicaCount(unknownCount);
        if (unknownCount > 0) {
            status.addAlerts(
                    createAlert(
                            AlertKind.UNKNOWN_REPLICAS,
                            unknownCount + " replicas belong to chunks that the metadata log never issued.",
                            "They remain from lost metadata, and are kept. After `leasefs admin salvage` has finished, and once no other backup will be restored, free their space with `leasefs admin delete-unknown-replicas`."));
        }
    }

    /**
     * Schedules the deletion of the unknown replicas that are {@linkplain #isObsolete obsolete}. From log version 9 on the order is
     * logged, and holds for every leader until no lost replica remains.
     */
    public void scheduleDeletion(Consumer<MetadataResponse> callback) throws LeaseFsException {
        if (salvage.isPending()) {
            SalvageWait wait = salvage.findMainWait();
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT,
                    "the salvage of these replicas has not finished. %s %s",
                    wait.cause(),
                    wait.remedy());
        }
        deletableChunkIds.addAll(countsByChunk.keySet());
        int generation = scope.term().getGeneration();
        if (generation > 0 && scope.state().getLogFormatVersion() >= LogFormat.VERSION_9) {
            scope.proposeEdit(Edit.newBuilder().setDeleteUnknownReplicasGeneration(generation), callback);
        } else {
            callback.accept(MetadataResponse.getDefaultInstance());
        }
    }

    @Override
    public void updateChunk(ChunkId chunkId, List<TrackedReplica> replicas) {
        countReplicas(chunkId, replicas);
        // Until the generation is raised, the newest directories may return, and their writers continue.
        replicas.stream().filter(this::isObsolete).forEach(replica -> fenceReplica(chunkId, replica));
        FileInode file = scope.state().getNamespace().findFile(chunkId.fileId());
        if (file != null && chunkId.chunkIndex() >= file.chunkCount()) {
            // A writer must not send packets to a chunk that is not logged.
            replicas.stream()
                    .filter(replica -> replica.hasData() && file.hasEpochEnded(replica.getVersion()))
                    .forEach(replica -> fenceReplica(chunkId, replica));
            skipLostChunk(chunkId, file, replicas);
        } else if (file != null && file.findOpenChunk(chunkId.chunkIndex()) != null) {
            fenceOtherPipelines(chunkId, file);
        }
        boolean isDeletable = deletableChunkIds.contains(chunkId)
                || scope.state().getMaintenance().getDeletesUnknownReplicas();
        if (isDeletable && !salvage.isPending()) {
            removeReplicas(chunkId, replicas);
        }
    }

    /**
     * Ends the streams of a lost log's writers under the id of an open chunk. A member of the logged pipeline has no such stream,
     * and a fence could displace its logged replica.
     */
    private void fenceOtherPipelines(ChunkId chunkId, FileInode file) {
        AddChunk chunk = requireNonNull(file.findOpenChunk(chunkId.chunkIndex()));
        for (TrackedReplica replica : scope.replicas().getReplicas(chunkId).trackedReplicas()) {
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
    private void skipLostChunk(ChunkId chunkId, FileInode file, List<TrackedReplica> replicas) {
        if (file.hasEpochEnded(file.epoch()) && replicas.stream().anyMatch(this::isOfEarlierGeneration)) {
            scope.proposeEdit(
                    Edit.newBuilder()
                            .setSkipChunks(SkipChunks.newBuilder()
                                    .setFileId(file.id())
                                    .setChunkCount(chunkId.chunkIndex() + 1)),
                    _ -> {});
        }
    }

    /** Deletes only obsolete replicas. A source of a live chunk waits for that chunk's repair. The salvage may have skipped a silent server. */
    private void removeReplicas(ChunkId chunkId, List<TrackedReplica> replicas) {
        List<TrackedReplica> obsoleteReplicas =
                replicas.stream().filter(this::isObsolete).toList();
        FileInode file = scope.state().getNamespace().findFile(chunkId.fileId());
        obsoleteReplicas.stream()
                .filter(replica -> replica.stream().isResponsive())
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

    /** Returns whether the log can no longer issue the replica: it is of an earlier generation, or of a file that a lost log has deleted. */
    private boolean isObsolete(TrackedReplica replica) {
        long fileId = replica.report().getFileId();
        return isOfEarlierGeneration(replica)
                || (getIdGeneration(fileId) < scope.term().getGeneration()
                        && (replica.getChunkVersion().isOfDeletedFile()
                                || scope.state().getNamespace().findFile(fileId) == null));
    }

    private boolean isOfEarlierGeneration(TrackedReplica replica) {
        return replica.getChunkVersion().getGeneration() < scope.term().getGeneration();
    }
}
