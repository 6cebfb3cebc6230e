package io.leasefs.metadata.repair;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.repair.CopyRequest.Source;
import io.leasefs.metadata.report.ChunkHolders;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.report.TrackedReplica;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.CopyReplica;
import io.leasefs.protocol.wire.RepairStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Decides whether a sealed chunk needs another replica, how urgently, and from which sources. */
final class CopyPlanner {
    /** After this time an unsealed replica on a responsive server no longer counts as about to be current. */
    private static final long SEAL_TIMEOUT_NANOS = 10_000_000_000L;

    /** The same while the server's seals wait for their turn. The replica is durable, and a copy would add to the disks' work. */
    private static final long QUEUED_SEAL_TIMEOUT_NANOS = 600_000_000_000L;

    private final LeaderScope scope;
    private final BooleanSupplier isViewComplete;
    private final RepairQueue queue;
    private final PendingDeletes deletes;
    private final SourceRetention retention;
    private final CopyScheduler copies;
    private final Runnable onCopyEnd;

    CopyPlanner(
            LeaderScope scope,
            BooleanSupplier isViewComplete,
            RepairQueue queue,
            PendingDeletes deletes,
            CopyScheduler copies,
            Runnable onCopyEnd) {
        this.scope = scope;
        this.isViewComplete = isViewComplete;
        this.queue = queue;
        this.deletes = deletes;
        this.retention = new SourceRetention(scope, deletes);
        this.copies = copies;
        this.onCopyEnd = onCopyEnd;
    }

    /** Queues the chunk by its number of replicas, and tries to copy it if {@code mayCopy}. Needs a complete view. */
    void updateQueue(ChunkId chunkId, SealedChunkState chunk, boolean mayCopy) {
        if (queueLastReachableReplica(chunkId, chunk, mayCopy)) {
            return;
        }
        boolean needsOtherDomain = needsOtherDomain(chunk.currentHolders);
        if (chunk.currentHolders.size() == chunk.requiredCount
                && chunk.drainingHolders.isEmpty()
                && chunk.unclassifiedHolders.isEmpty()
                && !needsOtherDomain) {
            queue.removeChunk(chunkId);
            return;
        }
        long nowNanos = scope.getNanos();
        RepairQueue.Entry entry = queue.findEntry(chunkId);
        List<ReportStream> holders = new ArrayList<>(chunk.currentHolders);
        holders.addAll(ChunkHolders.listUnreportedHolders(scope.replicas(), chunkId));
        // The first report, the seal and the report of the seal may each wait for a heartbeat.
        long sealTimeoutNanos = SEAL_TIMEOUT_NANOS + 3 * scope.getAddedHeartbeatNanos();
        int drainingCount = chunk.drainingHolders.size();
        for (TrackedReplica replica : chunk.expectedReplicas) {
            ReportStream holder = replica.stream();
            if (holder.getServer().isDecommissioned()) {
                drainingCount++;
            } else if (entry == null
                    || nowNanos - entry.queuedNanos < sealTimeoutNanos
                    || !holder.isResponsive()
                    || isSealQueued(holder, nowNanos - entry.queuedNanos)
                    || !retention.maySeal(chunk, replica)) {
                holders.add(holder);
            }
        }
        boolean needsCopy = (holders.size() < chunk.requiredCount || needsOtherDomain)
                && (entry == null || nowNanos >= entry.graceEndNanos);
        int level = needsOtherDomain
                ? RepairQueue.SINGLE_DOMAIN_LEVEL
                : Math.min(holders.size() + drainingCount, Protocols.REPLICA_COUNT - 1);
        if (level == 0 && !chunk.expectedReplicas.isEmpty()) {
            // A replica whose seal waits for disk space still serves its bytes, so the chunk is not missing.
            level = 1;
        }
        if (level == Protocols.REPLICA_COUNT - 1 && chunk.hasLaggingReplica()) {
            level = RepairQueue.RECOVERED_LEVEL;
        }
        boolean isDrainOnly = holders.size() + drainingCount >= chunk.requiredCount && !needsOtherDomain;
        if (needsCopy && level == Protocols.REPLICA_COUNT - 1) {
            if (scope.directory().getOfflineDisks().isReplicaAwaited(chunkId)) {
                copies.recordWait(RepairStatus.Wait.OFFLINE_DISK);
                queue.putChunk(chunkId, RepairQueue.OFFLINE_DISK_LEVEL, nowNanos);
                return;
            }
            level = isDrainOnly ? RepairQueue.DRAIN_LEVEL : level;
        }
        entry = queue.putChunk(chunkId, needsCopy ? level : RepairQueue.WATCH_LEVEL, nowNanos);
        if (needsCopy && mayCopy && entry != null && entry.copyAttempts.isReady(nowNanos)) {
            CopyPriority priority =
                    level <= 1 ? CopyPriority.URGENT : isDrainOnly ? CopyPriority.BACKGROUND : CopyPriority.REPAIR;
            startCopy(priority, chunkId, chunk, holders, entry.copyAttempts);
        }
    }

    private static boolean isSealQueued(ReportStream holder, long waitNanos) {
        return waitNanos < QUEUED_SEAL_TIMEOUT_NANOS
                && holder.getServer().getUsage().getFeedLoad().getIsDestagingBehind();
    }

    /**
     * Returns whether absent servers leave the chunk one reachable replica, and treats that as its last one if so. A maintenance
     * alone does not count, because it would copy a large part of the cluster each time.
     */
    private boolean queueLastReachableReplica(ChunkId chunkId, SealedChunkState chunk, boolean mayCopy) {
        List<ReportStream> holders = listAllHolders(chunkId, chunk);
        if (chunk.requiredCount == 0
                || holders.stream().noneMatch(holder -> holder.getServer().isAbsent())) {
            return false;
        }
        holders.removeIf(holder -> holder.getServer().isUnreachable());
        if (holders.size() != 1) {
            return false;
        }
        RepairQueue.Entry entry = queue.putChunk(chunkId, 1, scope.getNanos());
        if (mayCopy
                && entry != null
                && scope.getNanos() >= entry.graceEndNanos
                && entry.copyAttempts.isReady(scope.getNanos())) {
            startCopy(CopyPriority.LAST_REACHABLE, chunkId, chunk, holders, entry.copyAttempts);
        }
        return true;
    }

    private List<ReportStream> listAllHolders(ChunkId chunkId, SealedChunkState chunk) {
        List<ReportStream> holders = new ArrayList<>(chunk.currentHolders);
        chunk.expectedReplicas.forEach(replica -> holders.add(replica.stream()));
        holders.addAll(chunk.drainingHolders);
        holders.addAll(ChunkHolders.listUnreportedHolders(scope.replicas(), chunkId));
        return holders;
    }

    /**
     * Tries to copy a sealed chunk whose holders are all silent or lost but one.
     *
     * @param hasLostReplica false if a missing replica may only be unreported
     * @return whether the chunk is in that state, and the view and the other servers allow a copy
     */
    boolean copyLastResponsiveReplica(ChunkId chunkId, boolean hasLostReplica, CopyAttempts attempts) {
        FileInode file = scope.state().getNamespace().findFile(chunkId.fileId());
        if (file == null || !isViewComplete.getAsBoolean()) {
            return false;
        }
        var chunk = new SealedChunkState(
                scope.term().getGeneration(),
                file,
                chunkId.chunkIndex(),
                scope.replicas().getReplicas(chunkId));
        List<ReportStream> holders = listAllHolders(chunkId, chunk);
        boolean hasSilentHolder = holders.removeIf(holder -> !holder.isResponsive());
        if (!(hasSilentHolder || hasLostReplica)
                || holders.size() != 1
                || !scope.directory()
                        .getPlacer()
                        .hasCandidateOtherThan(holders.getFirst().getServer())) {
            return false;
        }
        startCopy(CopyPriority.URGENT, chunkId, chunk, holders, attempts);
        return true;
    }

    /**
     * A chunk that was placed while only one zone responded gets a fourth replica in another zone. Repair
     * then deletes one of the first three.
     */
    private boolean needsOtherDomain(List<ReportStream> holders) {
        return scope.directory().getTopology().isConcentrated(Lists.transform(holders, ReportStream::getServer));
    }

    /** Keeps three replicas of the prefix of a chunk whose other bytes no responsive server holds. */
    private void copyPrefix(
            ChunkId chunkId, SealedChunkState chunk, long endOffset, List<Source> sources, CopyAttempts attempts) {
        List<TrackedReplica> replicas = scope.replicas().getReplicas(chunkId).trackedReplicas();
        List<ServerState> holders = replicas.stream()
                .filter(replica -> replica.stream().getServer().isInService()
                        && replica.report().getDurable().getStartOffset() <= chunk.startOffset
                        && replica.report().getDurable().getEndOffset() >= endOffset)
                .map(replica -> replica.stream().getServer())
                .distinct()
                .toList();
        // A silent holder of the whole chunk may return.
        if (endOffset == chunk.startOffset
                || holders.size() >= Protocols.REPLICA_COUNT
                || !chunk.currentHolders.isEmpty()) {
            return;
        }
        CopyReplica.Builder command = chunk.createCopyCommand(chunkId).toBuilder()
                .setIsPrefix(true)
                .setPipelineId(scope.loop().getRandom().nextLong() | 1);
        command.getExtentBuilder().setEndOffset(endOffset);
        List<ServerState> excludedServers =
                replicas.stream().map(replica -> replica.stream().getServer()).toList();
        copies.tryStartCopy(
                CopyPriority.URGENT,
                new CopyRequest(command.build(), sources, List.of(), holders, excludedServers),
                attempts,
                _ -> onCopyEnd.run());
    }

    private void startCopy(
            CopyPriority priority,
            ChunkId chunkId,
            SealedChunkState chunk,
            List<ReportStream> holders,
            CopyAttempts attempts) {
        List<Source> currentSources = Stream.concat(chunk.currentHolders.stream(), chunk.drainingHolders.stream())
                .filter(ReportStream::isResponsive)
                .map(holder -> new Source(holder.getServer(), chunkId.chunkIndex(), chunk.version))
                .toList();
        List<TrackedReplica> partialReplicas =
                PartialReplicas.listSources(scope.replicas(), chunk.file, chunkId.chunkIndex()).stream()
                        .filter(replica -> replica.stream().isResponsive())
                        .toList();
        List<Source> partialSources = partialReplicas.stream()
                .map(replica -> new Source(
                        replica.stream().getServer(), replica.report().getChunkIndex(), replica.getVersion()))
                .toList();
        boolean isRebuild = currentSources.isEmpty();
        long coveredEndOffset = PartialReplicas.findCoveredEnd(partialReplicas, chunk.startOffset);
        if (isRebuild && coveredEndOffset < chunk.endOffset) {
            copyPrefix(chunkId, chunk, coveredEndOffset, partialSources, attempts);
            return;
        }
        List<ServerState> excludedServers = new ArrayList<>();

        for (TrackedReplica replica : Iterables.concat(chunk.invalidReplicas, chunk.unsealedReplicas)) {
            if (deletes.isPending(replica.stream().getStorageId(), chunkId)) {
                excludedServers.add(replica.stream().getServer());
            }
        }
        copies.tryStartCopy(
                priority,
                new CopyRequest(
                        chunk.createCopyCommand(chunkId),
                        isRebuild ? partialSources : currentSources,
                        isRebuild ? List.of() : partialSources,
                        holders.stream().map(ReportStream::getServer).toList(),
                        excludedServers),
                attempts,
                _ -> onCopyEnd.run());
    }
}
