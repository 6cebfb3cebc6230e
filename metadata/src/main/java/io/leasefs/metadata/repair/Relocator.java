package io.leasefs.metadata.repair;

import io.leasefs.metadata.placement.ReplicaPlacer;
import io.leasefs.metadata.placement.Topology;
import io.leasefs.metadata.report.ChunkCursor;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.protocol.ChunkId;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves {@linkplain ReplicaPlacer#isMisplaced misplaced} chunks back into their replica sets or into three zones, in passes
 * over all chunks. One tick costs a bounded number of chunks.
 *
 * <p>Unless an operator has started a rebalance, it pauses after an idle pass, at the start of a term and after each
 * change of the registered servers, so that it moves nothing for a server that is about to return.
 */
final class Relocator {
    private static final int MAX_CURSOR_STEPS_PER_TICK = 1024;
    private static final long PAUSE_NANOS = Duration.ofMinutes(10).toNanos();

    private final LeaderScope scope;
    private final ChunkMover mover;
    private final ChunkCursor cursor;
    private @Nullable Topology lastTopology;
    private long resumeNanos;
    private double passStartCount;
    private long passMisplacedCount;
    private long misplacedChunkCount;

    /** Whether this pass has met a chunk that can move, or has begun before the last change of the servers or the rate. */
    private boolean needsAnotherPass;

    private boolean wasRebalancing;
    private boolean isIdle;

    Relocator(LeaderScope scope, ChunkMover mover) {
        this.scope = scope;
        this.mover = mover;
        cursor = new ChunkCursor(scope.replicas());
    }

    /** Returns the number of misplaced chunks that the last complete pass has met. */
    long getMisplacedChunkCount() {
        return misplacedChunkCount;
    }

    /** Returns whether a whole pass has found nothing to move. */
    boolean isIdle() {
        return isIdle;
    }

    /**
     * Requires a complete view.
     *
     * @param isPassVoid whether this pass proves nothing, because a server is absent
     */
    void runPeriodicWork(boolean isPassVoid) {
        ReplicaPlacer<ServerState> placer = scope.directory().getPlacer();
        boolean isRebalancing = mover.getRebalanceBytesPerSecond() != 0;
        boolean hasTopologyChanged = !scope.directory().getTopology().equals(lastTopology);
        if (hasTopologyChanged) {
            lastTopology = scope.directory().getTopology();
            resumeNanos = scope.getNanos() + PAUSE_NANOS;
        }
        if (hasTopologyChanged || (isRebalancing && !wasRebalancing) || isPassVoid) {
            needsAnotherPass = true;
            isIdle = false;
        }
        wasRebalancing = isRebalancing;
        if (!placer.canMisplace()) {
            misplacedChunkCount = 0;
            isIdle = true;
        } else if (isRebalancing || scope.getNanos() >= resumeNanos) {
            visitChunks(placer);
        }
    }

    private void visitChunks(ReplicaPlacer<ServerState> placer) {
        for (int stepCount = 0; stepCount < MAX_CURSOR_STEPS_PER_TICK; stepCount++) {
            ChunkId chunkId = cursor.advanceCursor();
            if (cursor.getPassCount() > passStartCount + 1) {
                finishPass();
                return;
            }
            List<ServerState> holders = chunkId == null ? null : mover.findMovableHolders(chunkId);
            if (chunkId != null && holders != null && placer.isMisplaced(holders)) {
                passMisplacedCount++;
                relocateChunk(placer, chunkId, holders);
            }
        }
    }

    private void relocateChunk(ReplicaPlacer<ServerState> placer, ChunkId chunkId, List<ServerState> holders) {
        ReplicaPlacer.Move<ServerState> move =
                placer.planRelocation(holders, scope.loop().getRandom());
        if (move != null && mover.canReceive(move.target(), chunkId)) {
            needsAnotherPass = true;
            if (!mover.isThrottled(move.source()) && !mover.isThrottled(move.target())) {
                mover.tryStartMove(chunkId, holders, move.source(), move.target());
            }
        }
    }

    private void finishPass() {
        passStartCount++;
        misplacedChunkCount = passMisplacedCount;
        passMisplacedCount = 0;
        isIdle = !needsAnotherPass;
        // The next pass skips a chunk whose first move is in flight.
        needsAnotherPass = mover.hasMoves();
        resumeNanos = isIdle ? scope.getNanos() + PAUSE_NANOS : resumeNanos;
    }
}
