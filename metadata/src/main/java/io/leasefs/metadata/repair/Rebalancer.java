package io.leasefs.metadata.repair;

import static io.leasefs.metadata.alert.Alerts.createAlert;
import static java.util.Objects.requireNonNull;

import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.namespace.ChunkServerTable;
import io.leasefs.metadata.report.ChunkCursor;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.wire.ClusterStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Moves sealed replicas from servers above their share to servers below it, while the log has a rebalance rate. It
 * clears that rate once every server is within its tolerance, or a whole pass over the chunks has moved nothing. In a
 * cluster with replica sets, the sets determine the shares, and only the {@link Relocator} moves replicas.
 *
 * <p>One tick costs a bounded number of chunks, and one visit of each server.
 */
final class Rebalancer {
    private static final int MAX_CURSOR_STEPS_PER_TICK = 1024;
    private static final int MAX_TARGETS_PER_CHUNK = 8;

    private final LeaderScope scope;
    private final ChunkMover mover;
    private final Relocator relocator;
    private final ChunkCursor cursor;
    private final Map<ServerState, ServerBalance> balancesByServer = new LinkedHashMap<>();
    private double lastActivePassCount;
    private boolean isFinishInFlight;

    Rebalancer(LeaderScope scope, CopyScheduler copies, PendingDeletes deletes) {
        this.scope = scope;
        mover = new ChunkMover(scope, copies, deletes);
        relocator = new Relocator(scope, mover);
        cursor = new ChunkCursor(scope.replicas());
    }

    /** Returns the server that should give up its replica of a chunk that is being moved. */
    @Nullable
    ServerState findMoveSource(ChunkId chunkId) {
        return mover.findMoveSource(chunkId);
    }

    /** Requires a complete view. */
    void runPeriodicWork() {
        // A pass during moves proves nothing, because the balances may count each move twice until it expires.
        if (getBytesPerSecond() == 0 || mover.hasMoves() || mover.hasChargedServers()) {
            lastActivePassCount = cursor.getPassCount();
        }
        mover.expireMoves();
        if (getBytesPerSecond() == 0) {
            relocator.runPeriodicWork(false);
            return;
        }
        if (isFinishInFlight) {
            return;
        }
        computeBalances();
        boolean isClusterAvailable = areAllMembersAvailable();
        List<ServerBalance> targets = scope.directory().getPlacer().usesReplicaSets() ? List.of() : listTargets();
        boolean hasWork = !targets.isEmpty() && cursor.getPassCount() <= lastActivePassCount + 1;
        if (hasWork) {
            startMoves(targets);
        }
        relocator.runPeriodicWork(!isClusterAvailable);
        if (!hasWork && !mover.hasMoves() && isClusterAvailable && relocator.isIdle()) {
            isFinishInFlight = true;
            scope.proposeEdit(Edit.newBuilder().setRebalanceBytesPerSecond(0), _ -> isFinishInFlight = false);
        } else if (!isClusterAvailable) {
            lastActivePassCount = cursor.getPassCount();
        }
    }

    void describeRebalance(ClusterStatus.Builder status) {
        status.getStorageBuilder()
                .setMovedReplicaCount(mover.getMovedReplicaCount())
                .setMisplacedChunkCount(relocator.getMisplacedChunkCount())
                .setIsRebalancing(getBytesPerSecond() != 0);
        if (getBytesPerSecond() != 0) {
            double remainingCount = balancesByServer.values().stream()
                    .mapToDouble(balance -> Math.max(0, balance.getDeficitCount()))
                    .sum();
            status.addAlerts(createAlert(
                    AlertKind.REBALANCING,
                    "Up to %d more replicas are being moved, at %s/s per chunk server."
                            .formatted(
                                    Math.max(Math.round(remainingCount), relocator.getMisplacedChunkCount()),
                                    Units.formatSize(getBytesPerSecond())),
                    "It ends by itself, or with `leasefs admin rebalance --stop`."));
        }
    }

    private long getBytesPerSecond() {
        return mover.getRebalanceBytesPerSecond();
    }

    /** A pass shows that nothing can move only if no server or disk that is expected to return was absent during it. */
    private boolean areAllMembersAvailable() {
        return balancesByServer.size()
                        == scope.state().getChunkServers().getServers().stream()
                                .filter(ChunkServerTable::isInService)
                                .map(record -> scope.directory().findServer(record.getStorageId()))
                                .filter(server -> server == null || !server.isOutdated())
                                .count()
                && balancesByServer.keySet().stream()
                        .noneMatch(server -> server.getUsage().getHasFailingDisk()
                                || scope.directory().getOfflineDisks().isDiskAwaited(server));
    }

    private void computeBalances() {
        List<ServerState> servers = scope.directory().getServers().stream()
                .filter(mover::isAvailable)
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
        mover.visitMoves(this::recordMove);
    }

    private void recordMove(ServerState source, ServerState target) {
        Optional.ofNullable(balancesByServer.get(source)).ifPresent(ServerBalance::recordOutgoingMove);
        Optional.ofNullable(balancesByServer.get(target)).ifPresent(ServerBalance::recordIncomingMove);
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
            if (chunkId != null) {
                List<ServerBalance> candidates =
                        targets.subList(Math.max(0, targets.size() - MAX_TARGETS_PER_CHUNK), targets.size());
                tryMoveChunk(chunkId, candidates);
                candidates.removeIf(target -> isThrottled(target) || target.getDeficitCount() <= 0);
            }
        }
    }

    private void tryMoveChunk(ChunkId chunkId, List<ServerBalance> targets) {
        List<ServerState> holders = mover.findMovableHolders(chunkId);
        if (holders == null) {
            return;
        }
        List<ServerBalance> sources = holders.stream()
                .map(holder -> requireNonNull(balancesByServer.get(holder)))
                .sorted(Comparator.comparingDouble(ServerBalance::getExcessCount)
                        .reversed())
                .toList();
        for (ServerBalance source : sources) {
            for (ServerBalance target : targets) {
                if (source.isImprovedByMoveTo(target)
                        && !isThrottled(source)
                        && mover.canReceive(target.getServer(), chunkId)
                        && scope.directory().getPlacer().allowsMove(holders, source.getServer(), target.getServer())) {
                    // Repair may occupy the servers now, but the chunk is movable.
                    lastActivePassCount = cursor.getPassCount();
                    if (mover.tryStartMove(chunkId, holders, source.getServer(), target.getServer())) {
                        recordMove(source.getServer(), target.getServer());
                    }
                    return;
                }
            }
        }
    }

    private boolean isThrottled(ServerBalance balance) {
        return mover.isThrottled(balance.getServer());
    }
}
