package io.leasefs.metadata.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.placement.Topology;
import io.leasefs.metadata.report.ChunkHolders;
import io.leasefs.metadata.report.ChunkReplicas;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.report.TrackedReplica;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.PipelineIds;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.SealReplica;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Compares one chunk's reported replicas with the committed log and sends the commands that reduce the difference.
 * The result depends on the current state alone, never on the event that caused the call, so any call may be
 * repeated or replaced by a later one.
 *
 * <p>Fences are sent at once, and so are seals unless nobody waits for them. Deletes and copies wait for a complete view, and no replica of a nonempty
 * chunk is deleted unless three others are confirmed in this term.
 */
final class ChunkReconciler {
    private static final long SEAL_DURATION_NANOS = 1_000_000_000;

    private final LeaderScope scope;
    private final BooleanSupplier isViewComplete;
    private final RepairQueue queue;
    private final PendingDeletes deletes;
    private final SourceRetention retention;
    private final CopyPlanner copyPlanner;
    private final Rebalancer rebalancer;
    private final UnknownReplicaHandler unknown;

    ChunkReconciler(
            LeaderScope scope,
            BooleanSupplier isViewComplete,
            RepairQueue queue,
            PendingDeletes deletes,
            CopyPlanner copyPlanner,
            Rebalancer rebalancer,
            UnknownReplicaHandler unknown) {
        this.scope = scope;
        this.isViewComplete = isViewComplete;
        this.queue = queue;
        this.deletes = deletes;
        this.retention = new SourceRetention(scope, deletes);
        this.copyPlanner = copyPlanner;
        this.rebalancer = rebalancer;
        this.unknown = unknown;
    }

    /** @param mayCopy true only for calls in the order of the repair queue, so that fewest replicas go first */
    void reconcileChunk(ChunkId chunkId, boolean mayCopy) {
        ChunkReplicas replicas = scope.replicas().getReplicas(chunkId);
        FileInode file = scope.state().getNamespace().findFile(chunkId.fileId());
        List<TrackedReplica> unknownReplicas = List.of();
        if (file == null) {
            queue.removeChunk(chunkId);
            if (scope.replicas().isFileDeleted(chunkId.fileId())) {
                removeReplicasOfDeletedFile(chunkId, replicas);
            } else {
                unknownReplicas = replicas.trackedReplicas();
                removeSealedReplicasOfReissuedId(chunkId, replicas.sealedHolders());
            }
        } else if (chunkId.chunkIndex() >= file.chunkCount()) {
            unknownReplicas = replicas.trackedReplicas();
            removeUnloggedReplicas(chunkId, file, unknownReplicas);

        } else if (file.isChunkSealed(chunkId.chunkIndex())) {
            var chunk = new SealedChunkState(scope.term().getGeneration(), file, chunkId.chunkIndex(), replicas);
            unknownReplicas = chunk.unknownReplicas;
            sealReplicas(chunkId, chunk);
            if (isViewComplete.getAsBoolean()) {
                removeExcessReplicas(chunkId, chunk);
                copyPlanner.updateQueue(chunkId, chunk, mayCopy);
            }
        } else if (file.findOpenChunk(chunkId.chunkIndex()) != null) {
            removeUnmatchedReplicas(chunkId, file, replicas.trackedReplicas());
        }
        unknown.updateChunk(chunkId, unknownReplicas);
    }

    private void removeReplicasOfDeletedFile(ChunkId chunkId, ChunkReplicas replicas) {
        for (TrackedReplica replica : replicas.trackedReplicas()) {
            // A fence, unlike a delete, needs no complete view and tells the writer that its lease is lost.
            if (replica.getState() == ReplicaState.UNSEALED
                    && !replica.getChunkVersion().isOfDeletedFile()
                    && replica.stream().isResponsive()) {
                scope.commands()
                        .addFence(
                                replica.stream(),
                                chunkId,
                                replica.report().getPipelineId(),
                                ChunkVersion.DELETED_FILE.value());
            }
        }
        if (isViewComplete.getAsBoolean()) {
            for (TrackedReplica replica : replicas.trackedReplicas()) {
                if (replica.isDuplicate()) {
                    deletes.requestDelete(replica);
                } else {
                    deletes.requestDelete(replica.stream(), chunkId, PipelineIds.ANY_REPLICA);
                }
            }
            replicas.sealedHolders().forEach(holder -> deletes.requestDelete(holder, chunkId, PipelineIds.ANY_REPLICA));
        }
    }

    /**
     * Deletes the replicas that have the logged version of a deleted file whose id a lost part of the log may also have issued.
     * A holder whose version is unknown gets a seal with version 0. It only reports its replica again, which is then tracked.
     */
    private void removeSealedReplicasOfReissuedId(ChunkId chunkId, List<ReportStream> holders) {
        if (!isViewComplete.getAsBoolean()) {
            return;
        }
        long version = scope.replicas().getSealedVersion(chunkId);
        for (ReportStream holder : holders) {
            if (version != 0) {
                deletes.requestSurplusDelete(holder, chunkId, version);
            } else if (holder.isResponsive()) {
                SealReplica.Builder seal =
                        SealReplica.newBuilder().setFileId(chunkId.fileId()).setChunkIndex(chunkId.chunkIndex());
                scope.commands().addCommand(holder, command -> command.addSeals(seal));
            }
        }
    }

    /** Deletes the empty replicas of a creation attempt that can no longer be logged. */
    private void removeUnloggedReplicas(ChunkId chunkId, FileInode file, List<TrackedReplica> replicas) {
        for (TrackedReplica replica : replicas) {
            if (file.hasEpochEnded(replica.getVersion())) {
                removeEmptyReplica(chunkId, replica);
            }
        }
    }

    /**
     * Deletes the empty replicas of failed creation attempts from decommissioned servers. Otherwise they would stay until the
     * chunk is sealed, which can take days, and the server would not be drained.
     */
    private void removeUnmatchedReplicas(ChunkId chunkId, FileInode file, List<TrackedReplica> replicas) {
        long loggedPipelineId =
                requireNonNull(file.findOpenChunk(chunkId.chunkIndex())).getPipelineId();
        for (TrackedReplica replica : replicas) {
            if (replica.stream().getServer().isDecommissioned()
                    && replica.report().getPipelineId() != loggedPipelineId) {
                removeEmptyReplica(chunkId, replica);
            }
        }
    }

    private void removeEmptyReplica(ChunkId chunkId, TrackedReplica replica) {
        if (isViewComplete.getAsBoolean()
                && (replica.getState() == ReplicaState.UNSEALED || replica.isDuplicate())
                // A lost log batch marks every open replica of its disk as damaged, also an empty one.
                && replica.report().getDurable().equals(Progress.getDefaultInstance())
                && replica.report().getPipelineId() != PipelineIds.ANY_REPLICA
                && replica.getChunkVersion().getGeneration() == scope.term().getGeneration()) {
            if (replica.isDuplicate()) {
                deletes.requestDelete(replica);
            } else {
                deletes.requestDelete(
                        replica.stream(), chunkId, replica.report().getPipelineId());
            }
        }
    }

    private void sealReplicas(ChunkId chunkId, SealedChunkState chunk) {
        List<ReportStream> unreportedHolders = ChunkHolders.listUnreportedHolders(scope.replicas(), chunkId);
        boolean isDeferred = canDeferSeals(chunkId, chunk, unreportedHolders);
        if (!isDeferred) {
            unreportedHolders.stream().filter(ReportStream::isResponsive).forEach(scope.commands()::sendPosition);
        }
        for (TrackedReplica replica : chunk.unsealedReplicas) {
            if (retention.maySeal(chunk, replica)) {
                sendSeal(
                        replica.stream(), chunkId, chunk, SourceRetention.findRedundantEnd(chunk, replica), isDeferred);
            }
        }
        // These seals cut nothing. They make a server report its replica's version, or promote its duplicate.
        chunk.unclassifiedHolders.forEach(holder -> sendSeal(holder, chunkId, chunk, chunk.endOffset, false));
        chunk.listDisplacedReplicas()
                .forEach(replica -> sendSeal(replica.stream(), chunkId, chunk, chunk.endOffset, false));
    }

    /**
     * A copy needs a sealed source, so the seals are urgent unless three responsive servers hold the chunk as its writer left it. So is a
     * seal that cuts bytes, because it relies on other replicas that exist now. A small cluster has no need to defer a seal of stored bytes.
     */
    private boolean canDeferSeals(ChunkId chunkId, SealedChunkState chunk, List<ReportStream> unreportedHolders) {
        if (chunk.requiredCount == 0) {
            return true;
        }
        // The first report, the seal and its report each wait for a heartbeat. After that, repair soon gives up on the
        // replica.
        RepairQueue.Entry entry = queue.findEntry(chunkId);
        if (entry != null
                && scope.getNanos() - entry.queuedNanos
                        > 3 * scope.directory().getTiming().getInterval().toNanos() + SEAL_DURATION_NANOS) {
            return false;
        }
        Stream<ReportStream> unsealedHolders = chunk.expectedReplicas.stream().map(TrackedReplica::stream);
        return scope.getAddedHeartbeatNanos() > 0
                && chunk.unsealedReplicas.stream().allMatch(chunk::isAsWriterLeftIt)
                && Streams.concat(chunk.currentHolders.stream(), unsealedHolders, unreportedHolders.stream())
                                .filter(holder -> holder.isResponsive()
                                        && !holder.getServer().isDecommissioned())
                                .count()
                        >= chunk.requiredCount;
    }

    private void sendSeal(
            ReportStream stream, ChunkId chunkId, SealedChunkState chunk, long redundantEndOffset, boolean isDeferred) {
        if (stream.isResponsive()) {
            SealReplica.Builder seal = SealReplica.newBuilder()
                    .setFileId(chunkId.fileId())
                    .setChunkIndex(chunkId.chunkIndex())
                    .setVersion(chunk.version)
                    .setStartOffset(chunk.startOffset)
                    .setEndOffset(chunk.endOffset)
                    .setReportedEndOffset(redundantEndOffset);
            if (isDeferred) {
                scope.commands().addDeferredSeal(stream, seal.build());
            } else {
                scope.commands().addCommand(stream, command -> command.addSeals(seal));
            }
        }
    }

    private void removeExcessReplicas(ChunkId chunkId, SealedChunkState chunk) {
        if (chunk.invalidReplicas.isEmpty()
                && chunk.unsealedReplicas.isEmpty()
                && chunk.drainingHolders.isEmpty()
                && chunk.currentHolders.size() <= chunk.requiredCount) {
            return;
        }
        List<ServerState> confirmedHolders = new ArrayList<>(retention.listConfirmedHolders(chunkId, chunk));
        List<ReportStream> excessHolders = new ArrayList<>(chunk.drainingHolders);
        chunk.currentHolders.stream()
                .filter(holder -> deletes.isPending(holder.getStorageId(), chunkId))
                .forEach(excessHolders::add);
        if (confirmedHolders.size() < chunk.requiredCount) {
            return;
        }
        while (confirmedHolders.size() > chunk.requiredCount) {
            ServerState surplusHolder = scope.directory()
                    .getPlacer()
                    .selectSurplusHolder(confirmedHolders, rebalancer.findMoveSource(chunkId));
            confirmedHolders.remove(surplusHolder);
            excessHolders.add(surplusHolder.getStream());
        }
        Topology topology = scope.directory().getTopology();
        if (topology.isConcentrated(confirmedHolders)) {
            // A decommissioned server keeps the only replica in a second zone until another server there has one.
            excessHolders.removeIf(holder -> chunk.drainingHolders.contains(holder)
                    && topology.countMissingDomains(
                                    Stream.concat(confirmedHolders.stream(), Stream.of(holder.getServer()))
                                            .toList())
                            < topology.countMissingDomains(confirmedHolders));
        }
        // Unsealed replicas are deleted too: a server with a full disk cannot store the seal, and the leader would
        // repeat the seal command forever.
        for (TrackedReplica replica : Iterables.concat(chunk.invalidReplicas, chunk.unsealedReplicas)) {
            if (retention.mayDelete(chunk, replica)) {
                deletes.requestDelete(replica);
            }
        }
        excessHolders.forEach(holder -> deletes.requestSurplusDelete(holder, chunkId, chunk.version));
    }
}
