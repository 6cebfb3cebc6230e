package io.leasefs.metadata.repair;

import static java.util.Objects.requireNonNull;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.SealedExtents;
import io.leasefs.metadata.repair.CopyRequest.Source;
import io.leasefs.metadata.report.ChunkReplicas;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves sealed replicas between servers. While the log has a rebalance rate, that limits each server. Otherwise the
 * limit is {@link #BACKGROUND_BYTES_PER_SECOND} for each of its disks.
 *
 * <p>Invariant: it only adds a fourth replica. The {@link ChunkReconciler} deletes the surplus one under its usual
 * rule, so a failure at any step leaves at least three.
 */
public final class ChunkMover {
    /** Under 1% of a hard disk's time. */
    public static final long BACKGROUND_BYTES_PER_SECOND = 1 << 20;

    /** A small replica costs a hard disk the same seeks as one of this size. */
    private static final long MIN_BACKGROUND_MOVE_BYTES = 1 << 20;

    private static final long BURST_NANOS = 100_000_000;

    /** After this time from the end of its copy, both servers' heartbeats include a move. */
    private static final long REPORT_DELAY_NANOS = 3 * Protocols.REPORT_HEARTBEAT_INTERVAL.toNanos();

    private final LeaderScope scope;
    private final CopyScheduler copies;
    private final PendingDeletes deletes;
    private final Map<ChunkId, Move> movesByChunk = new LinkedHashMap<>();
    private final Long2LongOpenHashMap chargedUntilNanosByStorageId = new Long2LongOpenHashMap();

    /** The rebalance rate from which {@link #chargedUntilNanosByStorageId} was computed. */
    private long chargedBytesPerSecond;

    private long movedReplicaCount;

    ChunkMover(LeaderScope scope, CopyScheduler copies, PendingDeletes deletes) {
        this.scope = scope;
        this.copies = copies;
        this.deletes = deletes;
    }

    /** Returns the logged rate of a rebalance, or 0. */
    long getRebalanceBytesPerSecond() {
        return scope.state().getMaintenance().getRebalanceBytesPerSecond();
    }

    long getMovedReplicaCount() {
        return movedReplicaCount;
    }

    /** Returns the server that should give up its replica of a chunk that is being moved. */
    @Nullable
    ServerState findMoveSource(ChunkId chunkId) {
        Move move = movesByChunk.get(chunkId);
        return move == null ? null : move.source;
    }

    /** Passes the source and the target of each move that the heartbeats may not include yet. */
    void visitMoves(BiConsumer<ServerState, ServerState> visitor) {
        movesByChunk.values().forEach(move -> visitor.accept(move.source, move.target));
    }

    boolean hasMoves() {
        return !movesByChunk.isEmpty();
    }

    boolean hasChargedServers() {
        return !chargedUntilNanosByStorageId.isEmpty();
    }

    void expireMoves() {
        long nowNanos = scope.getNanos();
        movesByChunk.values().removeIf(move -> nowNanos >= move.expiryNanos);
        boolean hasRateChanged = getRebalanceBytesPerSecond() != chargedBytesPerSecond;
        chargedBytesPerSecond = getRebalanceBytesPerSecond();
        chargedUntilNanosByStorageId.values().removeIf((long nanos) -> nowNanos >= nanos || hasRateChanged);
    }

    /** Returns the holders of a chunk with exactly three replicas, all current, on live servers and not being deleted. */
    @Nullable
    List<ServerState> findMovableHolders(ChunkId chunkId) {
        FileInode file = scope.state().getNamespace().findFile(chunkId.fileId());
        ChunkReplicas replicas = scope.replicas().getReplicas(chunkId);
        if (file == null
                || file.extents().isEmpty(chunkId.chunkIndex())
                || movesByChunk.containsKey(chunkId)
                || replicas.sealedHolders().size() != Protocols.REPLICA_COUNT
                || !replicas.trackedReplicas().isEmpty()) {
            return null;
        }
        List<ServerState> holders = new ArrayList<>(Protocols.REPLICA_COUNT);
        for (ReportStream holder : replicas.sealedHolders()) {
            if (!isAvailable(holder.getServer()) || deletes.isPending(holder.getStorageId(), chunkId)) {
                return null;
            }
            holders.add(holder.getServer());
        }
        return holders;
    }

    boolean isAvailable(ServerState server) {
        return scope.isLive(server.getStream()) && server.isInService() && !server.isInMaintenance();
    }

    boolean canReceive(ServerState target, ChunkId chunkId) {
        return isAvailable(target)
                && copies.getBudget().allowsCopy(target, CopyPriority.BACKGROUND, getByteCount(chunkId))
                && !deletes.isPending(target.getStorageId(), chunkId);
    }

    private long getByteCount(ChunkId chunkId) {
        SealedExtents extents = requireNonNull(scope.state().getNamespace().findFile(chunkId.fileId()))
                .extents();
        return extents.getEndOffset(chunkId.chunkIndex()) - extents.getStartOffset(chunkId.chunkIndex());
    }

    boolean isThrottled(ServerState server) {
        return chargedUntilNanosByStorageId.get(server.getStorageId()) > scope.getNanos() + BURST_NANOS;
    }

    /** Starts to move a chunk with {@linkplain #findMovableHolders movable holders}, unless repair occupies the servers. */
    boolean tryStartMove(ChunkId chunkId, List<ServerState> holders, ServerState source, ServerState target) {
        FileInode file = requireNonNull(scope.state().getNamespace().findFile(chunkId.fileId()));
        var chunk = new SealedChunkState(
                scope.term().getGeneration(),
                file,
                chunkId.chunkIndex(),
                scope.replicas().getReplicas(chunkId));
        var request = new CopyRequest(
                chunk.createCopyCommand(chunkId),
                List.of(new Source(source, chunkId.chunkIndex(), chunk.version)),
                holders.stream()
                        .filter(holder -> !holder.equals(source))
                        .map(holder -> new Source(holder, chunkId.chunkIndex(), chunk.version))
                        .toList(),
                holders,
                List.of());
        var move = new Move(source, target);
        boolean isStarted = copies.tryStartCopyTo(target, request, stream -> {
            move.expiryNanos = scope.getNanos() + REPORT_DELAY_NANOS + scope.getAddedHeartbeatNanos();
            movedReplicaCount += stream == null ? 0 : 1;
        });
        if (isStarted) {
            movesByChunk.put(chunkId, move);
            chargeServer(source, chunk.endOffset - chunk.startOffset);
            chargeServer(target, chunk.endOffset - chunk.startOffset);
        }
        return isStarted;
    }

    private void chargeServer(ServerState server, long byteCount) {
        double seconds = getRebalanceBytesPerSecond() != 0
                ? (double) byteCount / getRebalanceBytesPerSecond()
                : (double) Math.max(byteCount, MIN_BACKGROUND_MOVE_BYTES)
                        / BACKGROUND_BYTES_PER_SECOND
                        / server.getDiskCount();
        long startNanos = Math.max(chargedUntilNanosByStorageId.get(server.getStorageId()), scope.getNanos());
        chargedUntilNanosByStorageId.put(
                server.getStorageId(), startNanos + (long) (seconds * TimeUnit.SECONDS.toNanos(1)));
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
