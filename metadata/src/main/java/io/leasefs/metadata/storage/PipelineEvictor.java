package io.leasefs.metadata.storage;

import io.leasefs.metadata.placement.Topology;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.protocol.wire.AddChunk;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Ends the write streams of open chunks that stay in one zone although a new pipeline would span two. A writer leaves such a chunk by
 * itself only if its allocation was marked, which it was not if the zones have changed since.
 *
 * <p>Only the chunks that exist at a change of the servers are ended. A later one is marked, and its writer cannot reach another zone.
 */
final class PipelineEvictor {
    /** A delay is 1 to 2 times this, which spreads the new allocations of many writers. */
    private static final long MIN_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

    /** A file's chunks end from the last to the first, so that its writer has replaced the reserves before it needs one. */
    private static final long CHUNK_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

    /** A chunk that was allocated before a change is logged within this time. */
    private static final long LOGGING_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

    private final LeaderScope scope;
    private Map<Long, Long> dueNanosByPipelineId = Map.of();
    private Map<Long, Long> nextDueNanosByPipelineId = new HashMap<>();
    private boolean canSpreadPipeline;
    private @Nullable Topology lastTopology;
    private long changeNanos;
    private long passStartNanos;
    private boolean acceptsNewChunks;

    PipelineEvictor(LeaderScope scope) {
        this.scope = scope;
    }

    /** Precedes each pass over the open files. */
    void startPass() {
        dueNanosByPipelineId = nextDueNanosByPipelineId;
        nextDueNanosByPipelineId = new HashMap<>();
        if (!canSpreadPipeline || !scope.directory().getTopology().equals(lastTopology)) {
            lastTopology = scope.directory().getTopology();
            changeNanos = scope.getNanos();
        }
        // The previous start decides, so that one whole pass follows the delay however long a pass takes.
        acceptsNewChunks = passStartNanos - changeNanos < LOGGING_DELAY_NANOS;
        passStartNanos = scope.getNanos();
        canSpreadPipeline = scope.directory().getPlacer().canSpreadPipeline();
    }

    /** @param chunks the open chunks of one file that are in one zone, in index order */
    void visitChunks(List<AddChunk> chunks) {
        if (!canSpreadPipeline || chunks.isEmpty()) {
            return;
        }
        long nowNanos = scope.getNanos();
        long newDueNanos =
                nowNanos + MIN_DELAY_NANOS + Math.floorMod(chunks.getFirst().getPipelineId(), MIN_DELAY_NANOS);
        for (AddChunk chunk : chunks.reversed()) {
            if (!acceptsNewChunks && !dueNanosByPipelineId.containsKey(chunk.getPipelineId())) {
                continue;
            }
            long dueNanos = dueNanosByPipelineId.getOrDefault(chunk.getPipelineId(), newDueNanos);
            nextDueNanosByPipelineId.put(chunk.getPipelineId(), dueNanos);
            newDueNanos += CHUNK_INTERVAL_NANOS;
            ReportStream head = scope.directory().findResponsiveStream(chunk.getMemberStorageIds(0));
            if (nowNanos >= dueNanos && head != null) {
                scope.commands()
                        .addDeferredCommand(head, command -> command.addEndedPipelineIds(chunk.getPipelineId()));
            }
        }
    }
}
