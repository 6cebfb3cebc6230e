package io.leasefs.metadata.repair;

import static io.leasefs.metadata.namespace.IdAllocator.getEpochGeneration;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.placement.ReplicaPlacer;
import io.leasefs.metadata.repair.CopyRequest.Source;
import io.leasefs.metadata.report.ChunkReplicas;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.report.TrackedReplica;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.SkipChunks;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.FenceReplica;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.SealReplica;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Compares one chunk's reported replicas with the committed log and sends the commands that reduce the difference.
 * The result depends on the current state alone, never on the event that caused the call, so any call may be
 * repeated or replaced by a later one.
 *
 * <p>Seals and fences are sent at once. Deletes and copies wait for a complete view, and no replica of a nonempty
 * chunk is deleted unless three others are confirmed in this term.
 */
final class ChunkReconciler {
    /** The version with which the replicas of a deleted file are fenced. It is above every lease epoch. */
    private static final long DELETED_FILE_VERSION = Long.MAX_VALUE;

    /** After this time an unsealed replica on a responsive server no longer counts as about to be current. */
    private static final long SEAL_TIMEOUT_NANOS = 10_000_000_000L;

    private final LeaderScope scope;
    private final BooleanSupplier isViewComplete;
    private final RepairQueue queue;
    private final PendingDeletes deletes;
    private final CopyScheduler copies;
    private final Rebalancer rebalancer;
    private final Runnable onCopyEnd;
    private final Object2IntOpenHashMap<ChunkId> unknownCountsByChunk = new Object2IntOpenHashMap<>();
    private final Set<ChunkId> deletableUnknownChunkIds = new HashSet<>();
    private final SetMultimap<ChunkId, ReportStream> fencedUnknownReplicas = HashMultimap.create();
    private long unknownReplicaCount;

    ChunkReconciler(
            LeaderScope scope,
            BooleanSupplier isViewComplete,
            RepairQueue queue,
            PendingDeletes deletes,
            CopyScheduler copies,
            Rebalancer rebalancer,
            Runnable onCopyEnd) {
        this.scope = scope;
        this.isViewComplete = isViewComplete;
        this.queue = queue;
        this.deletes = deletes;
        this.copies = copies;
        this.rebalancer = rebalancer;
        this.onCopyEnd = onCopyEnd;
    }

    long getUnknownReplicaCount() {
        return unknownReplicaCount;
    }

    /** Lets the chunks that have unknown replicas now lose those of earlier generations. */
    void scheduleUnknownReplicaDeletion() {
        deletableUnknownChunkIds.addAll(unknownCountsByChunk.keySet());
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
            }
        } else if (chunkId.chunkIndex() >= file.chunkCount()) {
            unknownReplicas = replicas.trackedReplicas();
            removeUnloggedReplicas(chunkId, file, unknownReplicas);
            skipLostChunk(chunkId, file, unknownReplicas);
        } else if (file.findOpenChunk(chunkId.chunkIndex()) == null) {
            var census = new SealedChunkCensus(file, chunkId.chunkIndex(), replicas);
            unknownReplicas = census.unknownReplicas;
            sealReplicas(chunkId, census);
            if (isViewComplete.getAsBoolean()) {
                removeExcessReplicas(chunkId, census);
                updateQueue(chunkId, census, mayCopy);
            }
        } else {
            removeUnmatchedReplicas(chunkId, file, replicas.trackedReplicas());
        }
        countUnknownReplicas(chunkId, unknownReplicas);
        if (deletableUnknownChunkIds.contains(chunkId)) {
            removeUnknownReplicas(chunkId, unknownReplicas);
        }
    }

    private boolean isOfEarlierGeneration(TrackedReplica replica) {
        return getEpochGeneration(replica.getVersion()) < scope.term().getGeneration();
    }

    /** A server has one replica per chunk id, so an append could not use the index of a chunk from a lost log. */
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

    /** An id of the current generation may yet be issued, and a late delete would then hit a valid replica. */
    private void removeUnknownReplicas(ChunkId chunkId, List<TrackedReplica> replicas) {
        List<TrackedReplica> obsoleteReplicas =
                replicas.stream().filter(this::isOfEarlierGeneration).toList();
        obsoleteReplicas.forEach(replica -> deletes.requestDelete(replica.stream(), chunkId, 0));
        if (obsoleteReplicas.isEmpty()) {
            deletableUnknownChunkIds.remove(chunkId);
        }
    }

    /**
     * Tries to copy a sealed chunk whose holders are all silent but one.
     *
     * @return whether the chunk is in that state, and the view and the other servers allow a copy
     */
    boolean copyLastResponsiveReplica(ChunkId chunkId, CopyAttempts attempts) {
        FileInode file = scope.state().getNamespace().findFile(chunkId.fileId());
        if (file == null || !isViewComplete.getAsBoolean()) {
            return false;
        }
        var census = new SealedChunkCensus(
                file, chunkId.chunkIndex(), scope.replicas().getReplicas(chunkId));
        List<ReportStream> holders = new ArrayList<>(census.currentHolders);
        holders.addAll(census.expectedHolders);
        holders.addAll(census.drainingHolders);
        if (!holders.removeIf(holder -> !holder.isResponsive())
                || holders.size() != 1
                || !scope.directory()
                        .getPlacer()
                        .hasCandidateOtherThan(holders.getFirst().getServer())) {
            return false;
        }
        startCopy(chunkId, census, holders, attempts);
        return true;
    }

    private void removeReplicasOfDeletedFile(ChunkId chunkId, ChunkReplicas replicas) {
        for (TrackedReplica replica : replicas.trackedReplicas()) {
            // A fence, unlike a delete, needs no complete view and tells the writer that its lease is lost.
            if (replica.getState() == ReplicaState.UNSEALED
                    && replica.getVersion() != DELETED_FILE_VERSION
                    && replica.stream().isResponsive()) {
                sendFence(chunkId, replica, DELETED_FILE_VERSION);
            }
        }
        if (isViewComplete.getAsBoolean()) {
            replicas.trackedReplicas().forEach(replica -> deletes.requestDelete(replica.stream(), chunkId, 0));
            replicas.sealedHolders().forEach(holder -> deletes.requestDelete(holder, chunkId, 0));
        }
    }

    /** Returns false if the replica's stream is closed or congested. */
    private boolean sendFence(ChunkId chunkId, TrackedReplica replica, long version) {
        FenceReplica.Builder fence = FenceReplica.newBuilder()
                .setFileId(chunkId.fileId())
                .setChunkIndex(chunkId.chunkIndex())
                .setPipelineId(replica.report().getPipelineId())
                .setVersion(version);
        return scope.commands().addCommand(replica.stream(), command -> command.addFences(fence));
    }

    /** Deletes the empty replicas of a creation attempt that can no longer be logged. */
    private void removeUnloggedReplicas(ChunkId chunkId, FileInode file, List<TrackedReplica> replicas) {
        for (TrackedReplica replica : replicas) {
            if (file.hasEpochEnded(replica.getVersion())) {
                removeEmptyReplica(chunkId, replica);
                // Data is kept, but a writer that ignores the protocol must not outlast its lease. The version stays as
                // it is.
                if (replica.hasData()
                        && replica.getState() == ReplicaState.UNSEALED
                        && !fencedUnknownReplicas.containsEntry(chunkId, replica.stream())
                        && sendFence(chunkId, replica, replica.getVersion())) {
                    fencedUnknownReplicas.put(chunkId, replica.stream());
                }
            }
        }
    }

    /** Deletes what a failed creation attempt left on a decommissioned server, because a chunk can stay open for days. */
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
                && replica.getState() == ReplicaState.UNSEALED
                && !replica.hasData()
                && replica.report().getPipelineId() != 0
                && getEpochGeneration(replica.getVersion()) == scope.term().getGeneration()) {
            deletes.requestDelete(replica.stream(), chunkId, replica.report().getPipelineId());
        }
    }

    private void sealReplicas(ChunkId chunkId, SealedChunkCensus census) {
        for (TrackedReplica replica : census.unsealedReplicas) {
            if (replica.stream().isResponsive()) {
                SealReplica.Builder seal = SealReplica.newBuilder()
                        .setFileId(chunkId.fileId())
                        .setChunkIndex(chunkId.chunkIndex())
                        .setVersion(census.version)
                        .setStartOffset(census.startOffset)
                        .setEndOffset(census.endOffset);
                scope.commands().addCommand(replica.stream(), command -> command.addSeals(seal));
            }
        }
    }

    private void removeExcessReplicas(ChunkId chunkId, SealedChunkCensus census) {
        if (census.invalidReplicas.isEmpty()
                && census.unsealedReplicas.isEmpty()
                && census.drainingHolders.isEmpty()
                && census.currentHolders.size() <= census.requiredCount) {
            return;
        }
        List<ServerState> confirmedHolders = new ArrayList<>();
        List<ReportStream> excessHolders = new ArrayList<>(census.drainingHolders);
        for (ReportStream holder : census.currentHolders) {
            if (deletes.isPending(holder.getStorageId(), chunkId)) {
                excessHolders.add(holder);
            } else if (scope.isLive(holder)) {
                confirmedHolders.add(holder.getServer());
            }
        }
        if (confirmedHolders.size() < census.requiredCount) {
            return;
        }
        while (confirmedHolders.size() > census.requiredCount) {
            ServerState surplusHolder =
                    ReplicaPlacer.selectSurplusHolder(confirmedHolders, rebalancer.findMoveSource(chunkId));
            confirmedHolders.remove(surplusHolder);
            excessHolders.add(surplusHolder.getStream());
        }
        census.invalidReplicas.forEach(replica -> excessHolders.add(replica.stream()));
        // A server that cannot store the seal, as on a full disk, would otherwise be sent it forever.
        census.unsealedReplicas.forEach(replica -> excessHolders.add(replica.stream()));
        excessHolders.forEach(holder -> deletes.requestDelete(holder, chunkId, 0));
    }

    private void updateQueue(ChunkId chunkId, SealedChunkCensus census, boolean mayCopy) {
        boolean needsOtherDomain = needsOtherDomain(census.currentHolders);
        if (census.currentHolders.size() == census.requiredCount
                && census.drainingHolders.isEmpty()
                && !needsOtherDomain) {
            queue.removeChunk(chunkId);
            return;
        }
        long nowNanos = scope.getNanos();
        RepairQueue.Entry entry = queue.findEntry(chunkId);
        List<ReportStream> holders = new ArrayList<>(census.currentHolders);
        int drainingCount = census.drainingHolders.size();
        for (ReportStream holder : census.expectedHolders) {
            if (holder.getServer().isDecommissioned()) {
                drainingCount++;
            } else if (entry == null || nowNanos - entry.queuedNanos < SEAL_TIMEOUT_NANOS || !holder.isResponsive()) {
                holders.add(holder);
            }
        }
        boolean needsCopy = (holders.size() < census.requiredCount || needsOtherDomain)
                && (entry == null || nowNanos >= entry.graceEndNanos);
        int level = needsOtherDomain
                ? RepairQueue.SINGLE_DOMAIN_LEVEL
                : Math.min(holders.size() + drainingCount, Protocols.REPLICA_COUNT - 1);
        entry = queue.putChunk(chunkId, needsCopy ? level : RepairQueue.WATCH_LEVEL, nowNanos);
        if (needsCopy && mayCopy && entry != null && entry.copyAttempts.isReady(nowNanos)) {
            startCopy(chunkId, census, holders, entry.copyAttempts);
        }
    }

    /**
     * A chunk that was placed while only one failure domain responded gets a fourth replica in another. One of the first
     * three is then the surplus.
     */
    private boolean needsOtherDomain(List<ReportStream> holders) {
        return holders.size() >= Protocols.REPLICA_COUNT
                && holders.stream()
                        .allMatch(holder -> holder.getServer()
                                .getFailureDomain()
                                .equals(holders.getFirst().getServer().getFailureDomain()))
                && scope.directory().hasSeveralDomains();
    }

    private void startCopy(
            ChunkId chunkId, SealedChunkCensus census, List<ReportStream> holders, CopyAttempts attempts) {
        List<Source> currentSources = Stream.concat(census.currentHolders.stream(), census.drainingHolders.stream())
                .filter(ReportStream::isResponsive)
                .map(holder -> new Source(holder.getServer(), census.version))
                .toList();
        List<TrackedReplica> readableReplicas = census.invalidReplicas.stream()
                .filter(replica -> replica.hasData() && replica.stream().isResponsive())
                .toList();
        List<Source> invalidSources = readableReplicas.stream()
                .map(replica -> new Source(replica.stream().getServer(), replica.getVersion()))
                .limit(2 * Protocols.REPLICA_COUNT)
                .toList();
        boolean isRebuild = currentSources.isEmpty();
        if (isRebuild && !census.isCoveredBy(readableReplicas)) {
            return;
        }
        List<ServerState> excludedServers = new ArrayList<>();
        census.unknownReplicas.forEach(
                replica -> excludedServers.add(replica.stream().getServer()));
        for (TrackedReplica replica : Iterables.concat(census.invalidReplicas, census.unsealedReplicas)) {
            if (deletes.isPending(replica.stream().getStorageId(), chunkId)) {
                excludedServers.add(replica.stream().getServer());
            }
        }
        copies.tryStartCopy(
                new CopyRequest(
                        census.createCopyCommand(chunkId),
                        isRebuild ? invalidSources : currentSources,
                        isRebuild ? List.of() : invalidSources,
                        holders.stream().map(ReportStream::getServer).toList(),
                        excludedServers),
                attempts,
                _ -> onCopyEnd.run());
    }

    private void countUnknownReplicas(ChunkId chunkId, List<TrackedReplica> replicas) {
        int count = 0;
        for (TrackedReplica replica : replicas) {
            count += replica.hasData() || isOfEarlierGeneration(replica) ? 1 : 0;
        }
        int previousCount =
                count == 0 ? unknownCountsByChunk.removeInt(chunkId) : unknownCountsByChunk.put(chunkId, count);
        unknownReplicaCount += count - previousCount;
        if (count == 0 && previousCount > 0) {
            fencedUnknownReplicas.removeAll(chunkId);
        }
    }
}
