package io.leasefs.metadata.work;

import io.leasefs.protocol.runtime.EventLoop;
import java.util.function.IntPredicate;

/** Divides bulk work on the loop into steps of a few items, with pauses in which edits run. */
public final class PacedWork {
    private static final int MAX_ITEMS_PER_STEP = 128;
    private static final long MIN_PAUSE_NANOS = 1_000_000;

    /** Limits the work to a fifth of the loop's time. */
    private static final int PAUSE_FACTOR = 4;

    /** A step that took longer was interrupted by a pause of the process. */
    private static final long MAX_CHARGED_NANOS = 10_000_000;

    private final EventLoop loop;
    private final IntPredicate step;
    private int remainingCount;
    private boolean isStepScheduled;

    /** Creates idle work. {@code step} handles up to the given number of items, and returns false if no more are due. */
    public PacedWork(EventLoop loop, IntPredicate step) {
        this.loop = loop;
        this.step = step;
    }

    /** Replaces the number of items that are still to be handled. Unless a step is scheduled, the first runs now. */
    public void handleItems(int itemCount) {
        remainingCount = itemCount;
        if (!isStepScheduled) {
            runStep();
        }
    }

    public int getRemainingCount() {
        return remainingCount;
    }

    public void cancelItems() {
        remainingCount = 0;
    }

    private void runStep() {
        int itemCount = Math.min(remainingCount, MAX_ITEMS_PER_STEP);
        remainingCount -= itemCount;
        isStepScheduled = itemCount > 0;
        if (isStepScheduled) {
            long startNanos = loop.getNanoTime();
            if (!step.test(itemCount)) {
                cancelItems();
            }
            loop.schedule(
                    Math.max(
                            MIN_PAUSE_NANOS,
                            PAUSE_FACTOR * Math.min(loop.getNanoTime() - startNanos, MAX_CHARGED_NANOS)),
                    this::runStep);
        }
    }
}
