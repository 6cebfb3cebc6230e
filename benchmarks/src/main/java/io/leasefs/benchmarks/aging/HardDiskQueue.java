package io.leasefs.benchmarks.aging;

import io.leasefs.chunkserver.disk.DiskScheduler;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * The timing of a hard disk: one first-in, first-out queue, 6.7 ms per operation and 157 MB/s. A disk task runs at
 * once. Its requests then pass through the queue one after another, and its result reaches the loop after the last.
 */
final class HardDiskQueue {
    private static final long OPERATION_NANOS = 6_700_000;
    private static final long MEGABYTES_PER_SECOND = 157;

    /** A SATA SSD syncs in 0.5 ms, which the model charges as three operations. */
    private static final long SSD_OPERATION_NANOS = 167_000;

    private static final long SSD_MEGABYTES_PER_SECOND = 500;

    private final SimulatedLoop loop;
    private final long operationNanos;
    private final long megabytesPerSecond;
    private final TaskClass writes = new TaskClass();
    private final TaskClass reads = new TaskClass();
    private final TaskClass background = new TaskClass();
    private final TaskClass destaging = new TaskClass();
    private LongList requestNanos = new LongArrayList();
    private long busyUntilNanos;
    private long busyNanos;

    HardDiskQueue(SimulatedLoop loop) {
        this(loop, OPERATION_NANOS, MEGABYTES_PER_SECOND);
    }

    private HardDiskQueue(SimulatedLoop loop, long operationNanos, long megabytesPerSecond) {
        this.loop = loop;
        this.operationNanos = operationNanos;
        this.megabytesPerSecond = megabytesPerSecond;
    }

    /** Returns the same kind of queue with the timing of an SSD. */
    static HardDiskQueue createSsdQueue(SimulatedLoop loop) {
        return new HardDiskQueue(loop, SSD_OPERATION_NANOS, SSD_MEGABYTES_PER_SECOND);
    }

    /** Adds a request to the running task. */
    void addRequest(int operationCount, long byteCount) {
        requestNanos.add(operationCount * operationNanos + byteCount * 1000 / megabytesPerSecond);
    }

    long getBusyNanos() {
        return busyNanos;
    }

    /** Returns the part of {@link #getBusyNanos} for which flushes, creations and fences waited. */
    long getWriteNanos() {
        return writes.classNanos;
    }

    long getDestagingNanos() {
        return destaging.classNanos;
    }

    /** Returns {@code disk} with executors that start each task at once, as those of {@code journal.directory} do. */
    AttachedDisk attachUnscheduledDisk(Disk disk) {
        return new AttachedDisk(disk, task -> writes.submitTask(task, writes::startTask));
    }

    /** Returns {@code disk} with the executors of a {@link DiskScheduler}, whose tasks use this queue. */
    AttachedDisk attachDisk(Disk disk) {
        var device = new AttachedDisk(
                disk, writes::startTask, reads::startTask, background::startTask, destaging::startTask, () -> () -> {});
        AttachedDisk scheduled = new DiskScheduler(device, loop::getNanoTime).attachDisk(disk);
        return new AttachedDisk(
                disk,
                task -> writes.submitTask(task, scheduled.writeExecutor()),
                task -> reads.submitTask(task, scheduled.readExecutor()),
                task -> background.submitTask(task, scheduled.backgroundExecutor()),
                task -> destaging.submitTask(task, scheduled.destageExecutor()),
                scheduled.writeAnnouncer());
    }

    /**
     * A task cannot block in simulated time. The scheduler therefore gets an empty task instead, which runs when the
     * requests of the real one have ended. The scheduler starts the tasks of one class in order.
     */
    private final class TaskClass {
        private final ArrayDeque<Runnable> waitingTasks = new ArrayDeque<>();
        private long classNanos;

        void submitTask(Runnable task, Executor scheduler) {
            waitingTasks.add(task);
            scheduler.execute(() -> {});
        }

        void startTask(Runnable emptyTask) {
            Runnable task = waitingTasks.remove();
            loop.execute(() -> {
                requestNanos = new LongArrayList(2);
                List<Runnable> results = loop.captureTasks(task);
                submitRequest(requestNanos, 0, () -> {
                    emptyTask.run();
                    results.forEach(loop::execute);
                });
            });
        }

        private void submitRequest(LongList requests, int index, Runnable completion) {
            if (index == requests.size()) {
                completion.run();
                return;
            }
            busyNanos += requests.getLong(index);
            classNanos += requests.getLong(index);
            busyUntilNanos = Math.max(busyUntilNanos, loop.getNanoTime()) + requests.getLong(index);
            loop.schedule(busyUntilNanos - loop.getNanoTime(), () -> submitRequest(requests, index + 1, completion));
        }
    }
}
