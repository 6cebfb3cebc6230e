package io.leasefs.chunkserver.disk;

import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.wire.ReadRequest.ReadPurpose;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Orders the tasks of one disk, so that a flush finds at most one other operation in the device's queue. Thread-safe.
 *
 * <p>A write task starts at once. Every read and background task is a <em>slice</em>. Slices share one concurrency
 * limit, which halves when a slice takes longer than {@link #TARGET_SLICE_NANOS}: it is 1 on a hard disk, and grows on
 * flash. Running writes take one unit of the limit, except at the moment when one of them ends, so a slice runs between
 * two writes and is not starved. While destaging keeps up, it yields to the reads of clients, and up to three writes for which flushes
 * wait run without a slice between them. Every third slice is background work. The reads of copies alternate with those of
 * clients, however many those are, and three of four go to urgent copies. Within a purpose, reads rotate among their flows.
 * A disk without recent writes runs at least two slices, so that it transfers while the other one is verified.
 */
public final class DiskScheduler {
    public static final int MAX_SLICE_COUNT = 8;

    private static final long TARGET_SLICE_NANOS = Duration.ofMillis(10).toNanos();

    /**
     * The concurrency limit grows by one once the number of fast slices that had others waiting reaches this multiple
     * of the limit.
     */
    private static final int FAST_ROUNDS_PER_INCREASE = 8;

    /** Live feeds come first: destaging gets up to this many times as much of a busy disk's time as all other slices. */
    private static final int DESTAGE_TIME_RATIO = 4;

    /** Destaging is behind once it has had tasks without a pause for this long. It then yields neither to reads nor to flushes. */
    private static final long MAX_DESTAGE_BUSY_NANOS = Duration.ofMillis(400).toNanos();

    /** A read of a hard disk may overrun the pause of destaging. A longer slice, as of a copy, shortens the next pauses. */
    private static final long MAX_PAUSE_OVERRUN_NANOS = Duration.ofMillis(20).toNanos();

    /** On a hard disk with 3.6 feeds, a slice between any two writes raises the flushes' p99 by half. See journal/disk-scheduler.md. */
    private static final int MAX_CONSECUTIVE_WRITE_COUNT = 3;

    private static final long MIN_SEEK_NANOS = Duration.ofMillis(1).toNanos();
    private static final int MEAN_SAMPLE_COUNT = 8;
    private static final int READS_PER_BACKGROUND_SLICE = 2;
    private static final int URGENT_READS_PER_COPY_READ = 3;

    /** Twice the flush interval of a recording. */
    private static final long WRITE_EXPIRY_NANOS = Duration.ofSeconds(2).toNanos();

    private final AttachedDisk device;
    private final LongSupplier clock;
    private final FlowQueue clientReads = new FlowQueue();
    private final FlowQueue copyReads = new FlowQueue();
    private final FlowQueue urgentCopyReads = new FlowQueue();
    private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
    private final Queue<Runnable> destageTasks = new ArrayDeque<>();

    /** The time that other slices may still take before the next one that destages. Negative if they have taken more. */
    private long destagePauseNanos;

    private long destageBusyNanoTime;
    private int pendingDestageCount;
    private int announcedWriteCount;
    private int consecutiveWriteCount;

    /** The time of the slices since the last write has ended. */
    private long turnNanos;

    private long meanSliceNanos;
    private long lastSliceNanoTime;
    private long lastWriteNanos;
    private int sliceLimit = 1;
    private int fastSliceCount;
    private int consecutiveReadCount;
    private int consecutiveUrgentCount;
    private boolean wasLastReadForCopy;
    private int runningSliceCount;
    private int runningWriteCount;
    private boolean wasLastSliceSlow;
    private boolean areWritesHung;

    /** The executors of {@code device} run the tasks that this scheduler starts. */
    public DiskScheduler(AttachedDisk device, LongSupplier nanoClock) {
        this.device = device;
        this.clock = nanoClock;
        this.lastWriteNanos = nanoClock.getAsLong();
    }

    /** Returns {@code disk} with executors that submit to this scheduler. All its reads are one flow. */
    public AttachedDisk attachDisk(Disk disk) {
        return new AttachedDisk(
                disk,
                this::startWrite,
                getReadExecutor(this),
                this::submitBackgroundTask,
                this::submitDestageTask,
                this::announceWrite);
    }

    /** Returns an executor whose tasks start in order, alternating with those of other values of {@code flow}. */
    public Executor getReadExecutor(Object flow) {
        return getReadExecutor(flow, ReadPurpose.CLIENT);
    }

    public Executor getReadExecutor(Object flow, ReadPurpose purpose) {
        FlowQueue queue = switch (purpose) {
            case CLIENT, UNRECOGNIZED -> clientReads;
            case COPY -> copyReads;
            case URGENT_COPY -> urgentCopyReads;
        };
        return task -> submitRead(queue, flow, task);
    }

    /** Returns whether the last slice took long enough for a seek to matter. */
    public synchronized boolean hasSlowSlices() {
        return wasLastSliceSlow;
    }

    /** Returns about how long a client's read would wait if its flow had {@code queuedCount} reads before it. */
    public synchronized long estimateWaitNanos(int queuedCount) {
        // The read's own flow counts even while its next task is being started.
        int flowCount =
                Math.max(clientReads.getFlowCount(), Integer.signum(queuedCount)) + (hasQueuedCopyRead() ? 1 : 0);
        int readCount = flowCount * Math.max(1, queuedCount);
        int writeCount = areWritesHung ? 0 : runningWriteCount + announcedWriteCount;
        long queueNanos = (2L * (readCount + writeCount) + runningSliceCount) * meanSliceNanos / 2 / sliceLimit;
        // A slice that has outlasted the mean is likely to take as long again.
        long overdueNanos = runningSliceCount < sliceLimit ? 0 : clock.getAsLong() - lastSliceNanoTime - meanSliceNanos;
        long waitNanos = queueNanos + Math.max(0, overdueNanos);
        return isDestagingBehind() ? waitNanos * DESTAGE_TIME_RATIO : waitNanos;
    }

    /** Returns whether a flush is likely to arrive soon. */
    public synchronized boolean hasRecentWrites() {
        return clock.getAsLong() - lastWriteNanos < WRITE_EXPIRY_NANOS;
    }

    public synchronized boolean isIdle() {
        return runningSliceCount == 0 && runningWriteCount == 0;
    }

    /** While {@code areHung}, slices do not wait for writes: a disk whose syncs hang may still serve reads. */
    public synchronized void setWritesHung(boolean areHung) {
        areWritesHung = areHung;
        startSlices(false);
    }

    private synchronized Runnable announceWrite() {
        announcedWriteCount++;
        return this::endAnnouncement;
    }

    private synchronized void endAnnouncement() {
        announcedWriteCount--;
        startSlices(false);
    }

    private synchronized void startWrite(Runnable task) {
        runningWriteCount++;
        lastWriteNanos = clock.getAsLong();
        device.writeExecutor().execute(() -> {
            task.run();
            finishWrite();
        });
    }

    private synchronized void finishWrite() {
        runningWriteCount--;
        turnNanos = 0;
        consecutiveWriteCount = hasQueuedSlice() ? consecutiveWriteCount + 1 : 0;
        startSlices(true);
    }

    private synchronized void submitRead(FlowQueue queue, Object flow, Runnable task) {
        queue.addTask(flow, task);
        startSlices(false);
    }

    private synchronized void submitBackgroundTask(Runnable task) {
        backgroundTasks.add(task);
        startSlices(false);
    }

    /** Its slice counts as a write, so that it runs alone on a hard disk, and merged reads stay short. */
    private synchronized void submitDestageTask(Runnable task) {
        if (pendingDestageCount++ == 0) {
            destageBusyNanoTime = clock.getAsLong();
            destagePauseNanos = Math.max(0, destagePauseNanos);
        }
        destageTasks.add(task);
        lastWriteNanos = clock.getAsLong();
        startSlices(false);
    }

    private void startSlices(boolean hasWriteEnded) {
        boolean isBehind = isDestagingBehind();
        boolean yieldsToFlush =
                announcedWriteCount > 0 && consecutiveWriteCount < MAX_CONSECUTIVE_WRITE_COUNT && !isBehind;
        int writeShare = (yieldsToFlush || (runningWriteCount > 0 && !hasWriteEnded)) && !areWritesHung ? 1 : 0;
        int limit = hasRecentWrites() ? sliceLimit : Math.max(sliceLimit, 2);
        while (runningSliceCount + writeShare < limit && hasQueuedSlice()) {
            consecutiveWriteCount = 0;
            if (!destageTasks.isEmpty()
                    && (isBehind || clientReads.isEmpty())
                    && (destagePauseNanos <= 0 || (!hasQueuedRead() && backgroundTasks.isEmpty()))) {
                startSlice(device.destageExecutor(), destageTasks.remove(), true);
            } else if (!hasQueuedRead()
                    || (!backgroundTasks.isEmpty() && consecutiveReadCount >= READS_PER_BACKGROUND_SLICE)) {
                consecutiveReadCount = 0;
                startSlice(device.backgroundExecutor(), backgroundTasks.remove(), false);
            } else {
                consecutiveReadCount = Math.min(consecutiveReadCount + 1, READS_PER_BACKGROUND_SLICE);
                startSlice(device.readExecutor(), takeNextRead(), false);
            }
        }
    }

    private boolean isDestagingBehind() {
        return pendingDestageCount > 0 && clock.getAsLong() - destageBusyNanoTime >= MAX_DESTAGE_BUSY_NANOS;
    }

    private boolean hasQueuedSlice() {
        return hasQueuedRead() || !backgroundTasks.isEmpty() || !destageTasks.isEmpty();
    }

    private boolean hasQueuedRead() {
        return !clientReads.isEmpty() || hasQueuedCopyRead();
    }

    private boolean hasQueuedCopyRead() {
        return !copyReads.isEmpty() || !urgentCopyReads.isEmpty();
    }

    private Runnable takeNextRead() {
        wasLastReadForCopy = hasQueuedCopyRead() && (clientReads.isEmpty() || !wasLastReadForCopy);
        if (!wasLastReadForCopy) {
            return clientReads.takeTask();
        }
        boolean isUrgent = !urgentCopyReads.isEmpty()
                && (copyReads.isEmpty() || consecutiveUrgentCount < URGENT_READS_PER_COPY_READ);
        consecutiveUrgentCount = isUrgent ? Math.min(consecutiveUrgentCount + 1, URGENT_READS_PER_COPY_READ) : 0;
        return (isUrgent ? urgentCopyReads : copyReads).takeTask();
    }

    private void startSlice(Executor executor, Runnable task, boolean isDestage) {
        runningSliceCount++;
        long startNanos = clock.getAsLong();
        lastSliceNanoTime = startNanos;
        executor.execute(() -> {
            task.run();
            finishSlice(clock.getAsLong() - startNanos, isDestage);
        });
    }

    private synchronized void finishSlice(long durationNanos, boolean isDestage) {
        if (isDestage) {
            destagePauseNanos = Math.min(0, destagePauseNanos) + durationNanos / DESTAGE_TIME_RATIO;
        } else {
            long overrunNanos =
                    Math.clamp(durationNanos - destagePauseNanos, 0, Math.min(durationNanos, MAX_PAUSE_OVERRUN_NANOS));
            destagePauseNanos -= durationNanos - overrunNanos;
        }
        runningSliceCount--;
        turnNanos += durationNanos;
        pendingDestageCount -= isDestage ? 1 : 0;
        meanSliceNanos +=
                (durationNanos - meanSliceNanos) / (durationNanos > 4 * meanSliceNanos ? 2 : MEAN_SAMPLE_COUNT);
        wasLastSliceSlow = durationNanos > TARGET_SLICE_NANOS;
        if (wasLastSliceSlow) {
            sliceLimit = Math.max(1, sliceLimit / 2);
            fastSliceCount = 0;
        } else if (hasQueuedSlice() && ++fastSliceCount >= FAST_ROUNDS_PER_INCREASE * sliceLimit) {
            sliceLimit = Math.min(MAX_SLICE_COUNT, sliceLimit + 1);
            fastSliceCount = 0;
        }
        // A slice that the page cache has served does not use up the turn between two writes.
        startSlices(isDestage && durationNanos < MIN_SEEK_NANOS && turnNanos < TARGET_SLICE_NANOS);
    }
}
