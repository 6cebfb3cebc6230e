package io.leasefs.metadata.location;

import com.google.common.collect.Lists;
import io.leasefs.metadata.work.WorkerTasks;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.SealedSlice;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Collects slices into batches, each of which one worker merges.
 *
 * <p>Merging saves time only for slices that cover the same files. A batch therefore takes the lowest file ids, which
 * lets servers that started late catch up with the others, and a second worker starts only if the queue is long.
 */
public final class SliceQueue {
    private static final int MAX_BATCH_SIZE = 256;
    private static final int MIN_PARALLEL_QUEUE_SIZE = 1024;

    private final EventLoop loop;
    private final Executor workerPool;
    private final LocationTable locations;
    private final Deque<byte[]> freeBuffers = new ArrayDeque<>();

    /** Guarded by this object's monitor, as is {@link #runningBatchCount}. */
    private final Queue<QueuedSlice> queuedSlices =
            new PriorityQueue<>(Comparator.comparingLong(slice -> slice.cursor().getFileId()));

    private int runningBatchCount;

    private record QueuedSlice(SliceCursor cursor, Runnable callback) {}

    public SliceQueue(EventLoop loop, Executor workerPool, LocationTable locations) {
        this.loop = loop;
        this.workerPool = workerPool;
        this.locations = locations;
    }

    /**
     * Copies {@code slice} into a reused buffer. A slice waits through several young collections, so the gigabytes of a cold
     * start's reports would otherwise all be promoted.
     */
    public SliceCursor createCursor(SealedSlice slice, int slot, int maxUnmatchedCount) {
        int length = slice.getReplicas().size();
        byte[] buffer = freeBuffers.poll();
        return new SliceCursor(
                slice,
                buffer != null && buffer.length >= length ? buffer : new byte[length + length / 8],
                slot,
                maxUnmatchedCount);
    }

    /** Takes back the buffer of an applied slice, and keeps one for each of {@code pullCount} further slices. */
    public void releaseCursor(SliceCursor cursor, int pullCount) {
        freeBuffers.push(cursor.buffer);
        while (freeBuffers.size() > pullCount) {
            freeBuffers.removeLast();
        }
    }

    /** Has a worker apply the slice of {@code cursor}, and then runs {@code callback} on the loop. */
    public synchronized void submitSlice(SliceCursor cursor, Runnable callback) {
        queuedSlices.add(new QueuedSlice(cursor, callback));
        startBatch();
    }

    private synchronized void startBatch() {
        if (queuedSlices.size() >= (runningBatchCount == 0 ? 1 : MIN_PARALLEL_QUEUE_SIZE)) {
            List<QueuedSlice> batch = Stream.generate(queuedSlices::remove)
                    .limit(Math.min(MAX_BATCH_SIZE, queuedSlices.size()))
                    .toList();
            runningBatchCount++;
            WorkerTasks.runOnWorker(
                    workerPool, loop, () -> applyBatch(batch), callbacks -> callbacks.forEach(loop::execute));
        }
    }

    /** The worker starts the next batch itself, because the loop may be busy with a replay. */
    private List<Runnable> applyBatch(List<QueuedSlice> batch) {
        SliceMerger.applySlices(locations, Lists.transform(batch, QueuedSlice::cursor));
        synchronized (this) {
            runningBatchCount--;
            startBatch();
        }
        return Lists.transform(batch, QueuedSlice::callback);
    }
}
