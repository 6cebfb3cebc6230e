package io.leasefs.chunkserver.report;

import com.google.protobuf.Message;
import io.leasefs.protocol.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Starts the commands that no flush waits for, in order, within a small share of the loop's time. When thousands of
 * files close together, their seals and deletions would otherwise hold up the packets of the next files.
 */
final class PacedQueue {
    private static final int MAX_QUEUED_COUNT = 1 << 16;
    private static final int MAX_COUNT_PER_STEP = 64;
    private static final long STEP_BUDGET_NANOS = 200_000;
    private static final long STEP_INTERVAL_NANOS = 4_000_000;

    private final EventLoop loop;
    private final SequencedMap<Object, Runnable> actionsByCommand = new LinkedHashMap<>();
    private boolean isStepScheduled;

    PacedQueue(EventLoop loop) {
        this.loop = loop;
    }

    /** Queues {@code action}, unless an equal {@code command} is queued or the queue is full. */
    void addCommand(Message command, Runnable action) {
        if (actionsByCommand.size() < MAX_QUEUED_COUNT) {
            // The first call of a message's hashCode() loads protobuf's descriptors, which blocks the loop for 130 ms.
            actionsByCommand.putIfAbsent(List.of(command.getClass(), command.toByteString()), action);
        }
        scheduleStep(0);
    }

    void clear() {
        actionsByCommand.clear();
    }

    private void scheduleStep(long delayNanos) {
        if (!isStepScheduled) {
            isStepScheduled = true;
            loop.schedule(delayNanos, this::runStep);
        }
    }

    private void runStep() {
        isStepScheduled = false;
        if (actionsByCommand.isEmpty()) {
            return;
        }
        scheduleStep(STEP_INTERVAL_NANOS);
        long startNanos = loop.getNanoTime();
        int count = 0;
        do {
            actionsByCommand.pollFirstEntry().getValue().run();
        } while (!actionsByCommand.isEmpty()
                && ++count < MAX_COUNT_PER_STEP
                && loop.getNanoTime() - startNanos < STEP_BUDGET_NANOS);
    }
}
