package io.leasefs.metadata.repair;

import static io.leasefs.metadata.alert.Alerts.createAlert;

import io.leasefs.metadata.namespace.ChunkServerTable;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.repair.CopyRequest.Source;
import io.leasefs.metadata.report.ChunkCursor;
import io.leasefs.metadata.report.ChunkReplicas;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.wire.ClusterStatus;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Moves sealed replicas from servers above their share to servers below it, while the log has a rebalance rate. It
 * clears that rate once every server is within its tolerance, or a whole pass over the chunks has moved nothing.
 *
 * <p>Invariant: it only adds a fourth replica. The {@link ChunkReconciler} deletes the surplus one under its usual
 * rule, so a failure at any step leaves at least three. One tick costs a bounded number of chunks, and one visit of
 * each server.
 */
final class Rebalancer {
    private static final int MAX_CURSOR_STEPS_PER_TICK = 1024;
    private static final int MAX_TARGETS_PER_CHUNK = 8;
    private static final long BURST_NANOS = 100_000_000;
    /** After this time from the end of its copy, both servers' heartbeats include a move. */
    private static final long REPORT_DELAY_NANOS = 3 * Protocols.REPORT_HEARTBEAT_INTERVAL.toNanos();

    private final LeaderScope scope;
    private final CopyScheduler copies;
    private final PendingDeletes deletes;
    private final ChunkCursor cursor;
    private final Map<ChunkId, Move> movesByChunk = new LinkedHashMap<>();
    private final Map<ServerState, ServerBalance> balancesByServer = new LinkedHashMap<>();
    private final Long2LongOpenHashMap chargedUntilNanosByStorageId = new Long2LongOpenHashMap();

    /** The rate from which {@link #chargedUntilNanosByStorageId} was computed. */
    private long chargedBytesPerSecond;

    private double lastActivePassCount;
    private long movedReplicaCount;
    private boolean isFinishInFlight;

    Rebalancer(LeaderScope scope, CopyScheduler copies, PendingDeletes deletes) {
        this.scope = scope;
        this.copies = copies;
        this.deletes = deletes;
        cursor = new ChunkCursor(scope.replicas());
    }

    /** Returns the server that should give up its replica of a chunk that is being moved. */
    @Nullable
    ServerState findMoveSource(ChunkId chunkId) {
        Move move = movesByChunk.get(chunkId);
        return move == null ? null : move.source;
    }

    /** Requires a complete view. */
    void runPeriodicWork() {
        long nowNanos = scope.getNanos();
        movesByChunk.values().removeIf(move -> nowNanos >= move.expiryNanos);
        boolean hasRateChanged = getBytesPerSecond() != chargedBytesPerSecond;
        chargedBytesPerSecond = getBytesPerSecond();
        chargedUntilNanosByStorageId.values().removeIf((long nanos) -> nowNanos >= nanos || hasRateChanged);
        if (getBytesPerSecond() == 0 || !movesByChunk.isEmpty() || !chargedUntilNanosByStorageId.isEmpty()) {
            lastActivePassCount = cursor.getPassCount();
        }
        if (getBytesPerSecond() == 0 || isFinishInFlight) {
            return;
        }
        computeBalances();
        boolean isClusterAvailable = areAllMembersAvailable();
        List<ServerBalance> targets = listTargets();
        if (!targets.isEmpty() && cursor.getPassCount() <= lastActivePassCount + 1) {
            startMoves(targets);
            if (!isClusterAvailable) {
                lastActivePassCount = cursor.getPassCount();
            }
        } else if (movesByChunk.isEmpty() && isClusterAvailable) {
            isFinishInFlight = true;
            scope.proposeEdit(Edit.newBuilder().setRebalanceBytesPerSecond(0), _ -> isFinishInFlight = false);
        } else {
            lastActivePassCount = cursor.getPassCount();
        }
    }

    void describeRebalance(ClusterStatus.Builder status) {
        status.getStorageBuilder().setMovedReplicaCount(movedReplicaCount).setIsRebalancing(getBytesPerSecond() != 0);
        if (getBytesPerSecond() != 0) {
            double remainingCount = balancesByServer.values().stream()
                    .mapToDouble(balance -> Math.max(0, balance.getDeficitCount()))
                    .sum();
            status.addAlerts(createAlert(
                    "rebalancing",
                    "Up to %d more replicas are being moved, at %s/s per chunk server."
                            .formatted(Math.round(remainingCount), Units.formatSize(getBytesPerSecond())),
                    "It ends by itself, or with `leasefs admin rebalance --stop`."));
        }
    }

    private long getBytesPerSecond() {
        return scope.state().getMaintenance().getRebalanceBytesPerSecond();
    }

    /** A pass shows that nothing can move only if no server or disk that is expected to return was absent during it. */
    private boolean areAllMembersAvailable() {
        return balancesByServer.size()
                        == scope.state().getChunkServers().getServers().stream()
                                .filter(ChunkServerTable::isInService)
                                .count()
                && balancesByServer.keySet().stream()
                        .noneMatch(server -> server.getUsage().getHasFailingDisk()
                                || scope.directory().getOfflineDisks().isDiskAwaited(server));
    }

    private void computeBalances() {
        List<ServerState> servers = scope.directory().getServers().stream()
                .filter(server ->
                        scope.isLive(server.getStream()) && !server.isDecommissioned() && !server.isInMaintenance())
                .toList();
        double replicaCount = 0;
        double capacityBytes = 1;
        for (ServerState server : servers) {
            replicaCount += (double) server.getUsage().getReplicaCount();
            capacityBytes += (double) server.getUsage().getCapacityBytes();
        }
        balancesByServer.clear();
        for (ServerState server : servers) {
            balancesByServer.put(server, new ServerBalance(server, replicaCount / capacityBytes));
        }
        movesByChunk.values().forEach(this::recordMove);
    }

    private void recordMove(Move move) {
        Optional.ofNullable(balancesByServer.get(move.source)).ifPresent(ServerBalance::recordOutgoingMove);
        Optional.ofNullable(balancesByServer.get(move.target)).ifPresent(ServerBalance::recordIncomingMove);
    }

    /** Returns, in random order, the servers to which a move could improve the balance. */
    private List<ServerBalance> listTargets() {
        boolean isAnyOverloaded = balancesByServer.values().stream().anyMatch(ServerBalance::isOverloaded);
        List<ServerBalance> targets = new ArrayList<>(balancesByServer.values());
        targets.removeIf(target -> !scope.directory().hasSpace(target.getServer())
                || !(isAnyOverloaded ? target.getDeficitCount() > 0 : target.isUnderloaded()));
        Collections.shuffle(targets, scope.loop().getRandom());
        return targets;
    }

    private void startMoves(List<ServerBalance> targets) {
        targets.removeIf(this::isThrottled);
        for (int stepCount = 0; stepCount < MAX_CURSOR_STEPS_PER_TICK && !targets.isEmpty(); stepCount++) {
            ChunkId chunkId = cursor.advanceCursor();
            if (chunkId != null && !movesByChunk.containsKey(chunkId)) {
                List<ServerBalance> candidates =
                        targets.subList(Math.max(0, targets.size() - MAX_TARGETS_PER_CHUNK), targets.size());
                tryMoveChunk(chunkId, candidates);
                candidates.removeIf(target -> isThrottled(target) || target.getDeficitCount() <= 0);
            }
        }
    }

    /** Moves only a chunk with exactly three replicas, all current, on live servers and not being deleted. */
    private void tryMoveChunk(ChunkId chunkId, List<ServerBalance> targets) {
        FileInode file = scope.state().getNamespace().findFile(chunkId.fileId());
        ChunkReplicas replicas = scope.replicas().getReplicas(chunkId);
        if (file == null
                || file.extents().isEmpty(chunkId.chunkIndex())
                || replicas.sealedHolders().size() != Protocols.REPLICA_COUNT
                || !replicas.trackedReplicas().isEmpty()) {
            return;
        }
        List<ServerBalance> sources = new ArrayList<>();
        for (ReportStream holder : replicas.sealedHolders()) {
            ServerBalance source = balancesByServer.get(holder.getServer());
            if (source == null || deletes.isPending(holder.getStorageId(), chunkId)) {
                return;
            }
            sources.add(source);
        }
        sources.sort(Comparator.comparingDouble(ServerBalance::getExcessCount).reversed());
        List<ServerState> holders =
                sources.stream().map(ServerBalance::getServer).toList();
        for (ServerBalance source : sources) {
            for (ServerBalance target : targets) {
                if (source.isImprovedByMoveTo(target)
                        && !isThrottled(source)
                        && !deletes.isPending(target.getServer().getStorageId(), chunkId)
                        && scope.directory().getPlacer().allowsMove(holders, source.getServer(), target.getServer())) {
                    var chunk =
                            new SealedChunkState(scope.term().getGeneration(), file, chunkId.chunkIndex(), replicas);
                    tryStartMove(chunkId, chunk, holders, new Move(source.getServer(), target.getServer()));
                    return;
                }
            }
        }
    }

    private void tryStartMove(ChunkId chunkId, SealedChunkState chunk, List<ServerState> holders, Move move) {
        // Repair may occupy the servers now, but the chunk is movable.
        lastActivePassCount = cursor.getPassCount();
        List<Source> sources = holders.stream()
                .map(holder -> new Source(holder, chunkId.chunkIndex(), chunk.version))
                .toList();
        var request = new CopyRequest(
                chunk.createCopyCommand(chunkId),
                sources.stream()
                        .filter(source -> source.server().equals(move.source))
                        .toList(),
                sources.stream()
                        .filter(source -> !source.server().equals(move.source))
                        .toList(),
                holders,
                List.of());
        boolean isStarted = copies.tryStartCopyTo(move.target, request, target -> {
            move.expiryNanos = scope.getNanos() + REPORT_DELAY_NANOS;
            movedReplicaCount += target == null ? 0 : 1;
        });
        if (isStarted) {
            movesByChunk.put(chunkId, move);
            recordMove(move);
            chargeServer(move.source, chunk.endOffset - chunk.startOffset);
            chargeServer(move.target, chunk.endOffset - chunk.startOffset);
        }
    }

    private boolean isThrottled(ServerBalance balance) {
        return chargedUntilNanosByStorageId.get(balance.getServer().getStorageId()) > scope.getNanos() + BURST_NANOS;
    }

    private void chargeServer(ServerState server, long byteCount) {
        long startNanos = Math.max(chargedUntilNanosByStorageId.get(server.getStorageId()), scope.getNanos());
        chargedUntilNanosByStorageId.put(
                server.getStorageId(), startNanos + byteCount * TimeUnit.SECONDS.toNanos(1) / getBytesPerSecond());
    }

    private static final class Move {
        final ServerState source;
        final ServerState target;
        long expiryNanos = Long.MAX_VALUE;

        Move(ServerState source, ServerState target) {
            this.source = source;
            this.target = target;
        }
    }
}
