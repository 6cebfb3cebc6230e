package io.leasefs.metadata.rpc;

import io.leasefs.metadata.log.Responses;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.ReserveLimits;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.MetadataResponse;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Serves the allocations of one term, those first whose writers have the fewest chunks.
 *
 * <p>A roll-over or the loss of a zone makes every feed ask for about six chunks, each of which then costs the loop
 * three reports. A step serves the allocations of a few pipelines and queues the next step behind that work. So the burst takes
 * all of the loop's spare time, and no other task waits for more than one step.
 */
final class AllocationQueue {
    private static final int MAX_ALLOCATIONS_PER_STEP = 32;

    /** While edits queue, writers that have a chunk get about this many pipelines per {@link #BACKLOG_PAUSE_NANOS}. */
    private static final int MAX_RESERVES_PER_BACKLOG_STEP = 4;

    private static final long BACKLOG_PAUSE_NANOS = 1_000_000;
    private static final int URGENT_LEVEL = 0;
    private static final int STANDBY_LEVEL = 4;

    private record Allocation(int pipelineCount, Runnable handler, Consumer<MetadataResponse> callback) {}

    private final EventLoop loop;
    private final BooleanSupplier hasEditBacklog;
    private final List<Queue<Allocation>> levels = Stream.<Queue<Allocation>>generate(ArrayDeque::new)
            .limit(STANDBY_LEVEL + 1)
            .toList();
    private boolean isStepScheduled;

    AllocationQueue(EventLoop loop, BooleanSupplier hasEditBacklog) {
        this.loop = loop;
        this.hasEditBacklog = hasEditBacklog;
    }

    /** Runs {@code handler} later, or passes {@code NOT_LEADER} to {@code callback} if the term ends first. */
    void addAllocation(AllocatePipeline request, Runnable handler, Consumer<MetadataResponse> callback) {
        int pipelineCount = 1
                + Math.clamp(request.getLaterPipelineCount(), 0, ReserveLimits.MAX_LATER_PIPELINES)
                + (request.getNeedsStandbys() ? Protocols.REPLICA_COUNT : 0);
        levels.get(getLevel(request)).add(new Allocation(pipelineCount, handler, callback));
        if (!isStepScheduled) {
            isStepScheduled = true;
            loop.execute(this::runStep);
        }
    }

    void close() {
        for (Queue<Allocation> level : levels) {
            List<Allocation> allocations = List.copyOf(level);
            level.clear();
            loop.execute(() ->
                    allocations.forEach(allocation -> allocation.callback().accept(Responses.NOT_LEADER)));
        }
    }

    /** A writer names silent servers only while its packets wait for a chunk. */
    private static int getLevel(AllocatePipeline request) {
        if (request.getSilentStorageIdsCount() > 0) {
            return URGENT_LEVEL;
        }
        return request.getOmittedZone().isEmpty()
                ? Math.min(request.getOpenPipelinesCount(), STANDBY_LEVEL - 1)
                : STANDBY_LEVEL;
    }

    private void runStep() {
        boolean isBacklogged = hasEditBacklog.getAsBoolean();
        int servedCount = 0;
        for (int level = URGENT_LEVEL; level <= STANDBY_LEVEL; level++) {
            int maxCount =
                    isBacklogged && level != URGENT_LEVEL ? MAX_RESERVES_PER_BACKLOG_STEP : MAX_ALLOCATIONS_PER_STEP;
            Queue<Allocation> queue = levels.get(level);
            while (servedCount < maxCount && !queue.isEmpty()) {
                Allocation allocation = queue.remove();
                servedCount += allocation.pipelineCount();
                allocation.handler().run();
            }
        }
        if (levels.stream().allMatch(Queue::isEmpty)) {
            isStepScheduled = false;
        } else if (isBacklogged && levels.get(URGENT_LEVEL).isEmpty()) {
            loop.schedule(BACKLOG_PAUSE_NANOS, this::runStep);
        } else {
            loop.execute(this::runStep);
        }
    }
}
