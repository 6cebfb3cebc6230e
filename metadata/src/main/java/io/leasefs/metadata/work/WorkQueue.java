package io.leasefs.metadata.work;

import io.leasefs.protocol.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/** A queue without duplicates that the loop drains in tasks of bounded length. Unlike {@link PacedWork}, it never pauses. */
public final class WorkQueue<T> {
    private final EventLoop loop;
    private final int maxItemsPerStep;
    private final Consumer<T> itemHandler;
    private final SequencedSet<T> items = new LinkedHashSet<>();
    private boolean isStepScheduled;
    private boolean isClosed;

    public WorkQueue(EventLoop loop, int maxItemsPerStep, Consumer<T> itemHandler) {
        this.loop = loop;
        this.maxItemsPerStep = maxItemsPerStep;
        this.itemHandler = itemHandler;
    }

    public int getItemCount() {
        return items.size();
    }

    /** Queues {@code item} unless it is queued. The handler never runs inline. */
    public void addItem(T item) {
        items.add(item);
        scheduleStep();
    }

    /** Prevents all further steps. */
    public void close() {
        isClosed = true;
    }

    private void scheduleStep() {
        if (!isStepScheduled && !items.isEmpty()) {
            isStepScheduled = true;
            loop.execute(this::runStep);
        }
    }

    private void runStep() {
        if (isClosed) {
            return;
        }
        for (int count = 0; count < maxItemsPerStep && !items.isEmpty(); count++) {
            itemHandler.accept(items.removeFirst());
        }
        isStepScheduled = false;
        scheduleStep();
    }
}
