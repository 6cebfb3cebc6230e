package io.leasefs.metadata.location;

import com.google.common.collect.Lists;
import io.leasefs.metadata.work.WorkerTasks;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.SealedSlice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Collects slices into batches, each of which one worker merges. Merging saves time only for slices that cover the same
 * files, so a group of slices is sorted by file id before it is divided.
 */
public final class SliceQueue {
    /** While one group is collected, the workers apply the others. */
    private static final int GROUP_COUNT = 4;

    private static final int BATCHES_PER_GROUP = 2;
    private static final long MAX_GROUP_DELAY_NANOS = 250_000_000;

    private final EventLoop loop;
    private final Executor workerPool;
    private final LocationTable locations;
    private List<QueuedSlice> queuedSlices = new ArrayList<>();
    private EventLoop.@Nullable Timer groupTimer;
    private final Deque<byte[]> freeBuffers = new ArrayDeque<>();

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

    /**
     * Has a worker apply the slice of {@code cursor}, and then runs {@code callback} on the loop.
     *
     * @param pullCount how many slices can be pulled and unapplied at once
     */
    public void submitSlice(SliceCursor cursor, int pullCount, Runnable callback) {
        queuedSlices.add(new QueuedSlice(cursor, callback));
        if (queuedSlices.size() >= pullCount / GROUP_COUNT) {
            startGroup();
        } else if (groupTimer == null) {
            groupTimer = loop.schedule(MAX_GROUP_DELAY_NANOS, this::startGroup);
        }
    }

    private void startGroup() {
        if (groupTimer != null) {
            groupTimer.cancel();
            groupTimer = null;
        }
        List<QueuedSlice> group = queuedSlices;
        queuedSlices = new ArrayList<>();
        group.sort(Comparator.comparingLong(slice -> slice.cursor().reader.getFileId()));
        for (List<QueuedSlice> batch : Lists.partition(group, Math.ceilDiv(group.size(), BATCHES_PER_GROUP))) {
            WorkerTasks.runOnWorker(
                    workerPool, loop, () -> applyBatch(batch), callbacks -> callbacks.forEach(loop::execute));
        }
    }

    private List<Runnable> applyBatch(List<QueuedSlice> batch) {
        SliceMerger.applySlices(locations, Lists.transform(batch, QueuedSlice::cursor));
        return Lists.transform(batch, QueuedSlice::callback);
    }
}
