package io.leasefs.metadata.report;

import com.google.common.collect.Lists;
import io.leasefs.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Collects slices into batches, each of which one worker merges. */
final class SliceQueue {
    private static final int MAX_BATCH_SIZE = 128;

    /** The slices that are being pulled are divided into this many batches, so that several workers are busy. */
    private static final int BATCH_COUNT = 12;

    private static final long MAX_BATCH_DELAY_NANOS = 50_000_000;

    private final EventLoop loop;
    private final Executor workerPool;
    private final LocationTable locations;
    private List<QueuedSlice> queuedSlices = new ArrayList<>();
    private EventLoop.@Nullable Timer batchTimer;

    private record QueuedSlice(SliceCursor cursor, Runnable callback) {}

    SliceQueue(EventLoop loop, Executor workerPool, LocationTable locations) {
        this.loop = loop;
        this.workerPool = workerPool;
        this.locations = locations;
    }

    /**
     * Has a worker apply the slice of {@code cursor}, and then runs {@code callback} on the loop.
     *
     * @param pullCount the slices that are pulled and not yet applied
     */
    void submitSlice(SliceCursor cursor, int pullCount, Runnable callback) {
        queuedSlices.add(new QueuedSlice(cursor, callback));
        if (queuedSlices.size() >= Math.min(MAX_BATCH_SIZE, pullCount / BATCH_COUNT)) {
            startBatch();
        } else if (batchTimer == null) {
            batchTimer = loop.schedule(MAX_BATCH_DELAY_NANOS, this::startBatch);
        }
    }

    private void startBatch() {
        if (batchTimer != null) {
            batchTimer.cancel();
            batchTimer = null;
        }
        List<QueuedSlice> batch = queuedSlices;
        queuedSlices = new ArrayList<>();
        WorkerTasks.runOnWorker(
                workerPool, loop, () -> applyBatch(batch), callbacks -> callbacks.forEach(loop::execute));
    }

    private List<Runnable> applyBatch(List<QueuedSlice> batch) {
        new SliceMerger(locations).applySlices(Lists.transform(batch, QueuedSlice::cursor));
        return Lists.transform(batch, QueuedSlice::callback);
    }
}
