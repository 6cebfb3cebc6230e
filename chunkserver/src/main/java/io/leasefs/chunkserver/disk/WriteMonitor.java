package io.leasefs.chunkserver.disk;

import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.PauseTolerantClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Measures the write tasks of one disk, and decides whether the disk is slow or hung. Confined to one loop.
 */
public final class WriteMonitor {
    private static final long TICK_NANOS = Duration.ofMillis(25).toNanos();

    /** The largest batch of a log takes a healthy hard disk about 90 ms, with one read before it. */
    private static final long SLOW_NANOS = Duration.ofMillis(150).toNanos();

    private static final long HUNG_NANOS = Duration.ofMillis(1500).toNanos();

    /** The consecutive fast writes after which a slow disk has recovered. */
    private static final int RECOVERY_WRITE_COUNT = 3;

    private static final int LATENCY_SAMPLE_COUNT = 16;

    /** {@code durationNanos} is -1 until the task has ended. */
    private static final class Task {
        final boolean isMeasured;
        volatile long durationNanos = -1;
        long ageNanos;

        Task(boolean isMeasured) {
            this.isMeasured = isMeasured;
        }
    }

    private final EventLoop loop;
    private final PauseTolerantClock clock;
    private final Runnable changeListener;
    private final List<Task> tasks = new ArrayList<>();
    private long meanLatencyNanos;
    private volatile long delayNanos;
    private volatile long journalDelayNanos;
    private int fastWriteCount;
    private long stallNanos;

    /** {@code changeListener} runs when the disk becomes, or ceases to be, slow or hung. */
    public WriteMonitor(EventLoop loop, Runnable changeListener) {
        this.loop = loop;
        this.clock = new PauseTolerantClock(loop, TICK_NANOS);
        this.changeListener = changeListener;
    }

    /** Returns an executor for tasks that write and sync. Only the loop may submit to it. */
    public Executor measureWrites(Executor executor) {
        return task -> startTask(executor, task, true);
    }

    /** Returns an executor for tasks whose duration is no measure of the disk. One counts only if it hangs. */
    public Executor watchChecks(Executor executor) {
        return task -> startTask(executor, task, false);
    }

    /** Returns the moving mean of the writes' duration. */
    public long getMeanLatencyNanos() {
        return meanLatencyNanos;
    }

    /** Returns the duration of the latest slow task while the disk is slow, and otherwise 0. */
    public long getDelayNanos() {
        return Math.max(delayNanos, journalDelayNanos);
    }

    /** Any thread may call it. */
    public boolean isSlow() {
        return getDelayNanos() > 0;
    }

    /** Makes the disk slow while {@code newDelayNanos} is positive. */
    public void setJournalDelayNanos(long newDelayNanos) {
        boolean wasSlow = isSlow();
        journalDelayNanos = newDelayNanos;
        if (wasSlow != isSlow()) {
            changeListener.run();
        }
    }

    public boolean isHung() {
        return stallNanos >= HUNG_NANOS;
    }

    /** Returns for how long tasks have been pending while none has ended. */
    public long getStallNanos() {
        return stallNanos;
    }

    private void startTask(Executor executor, Runnable action, boolean isMeasured) {
        var task = new Task(isMeasured);
        if (tasks.isEmpty()) {
            clock.advanceClock();
            loop.schedule(TICK_NANOS, this::handleTick);
        }
        tasks.add(task);
        long startNanos = loop.getNanoTime();
        executor.execute(() -> {
            action.run();
            task.durationNanos = loop.getNanoTime() - startNanos;
        });
    }

    private void handleTick() {
        boolean wasSlow = isSlow();
        boolean wasHung = isHung();
        long stepNanos = clock.advanceClock();
        stallNanos += stepNanos;
        tasks.forEach(task -> task.ageNanos += stepNanos);
        tasks.removeIf(this::finishTask);
        if (tasks.isEmpty()) {
            stallNanos = 0;
        } else {
            loop.schedule(TICK_NANOS, this::handleTick);
        }
        for (Task task : tasks) {
            if (task.ageNanos >= (task.isMeasured ? SLOW_NANOS : HUNG_NANOS)) {
                delayNanos = Math.max(delayNanos, task.ageNanos);
                fastWriteCount = 0;
            }
        }
        if (wasSlow != isSlow() || wasHung != isHung()) {
            changeListener.run();
        }
    }

    /** Returns whether {@code task} has ended, and then records its duration. */
    private boolean finishTask(Task task) {
        long durationNanos = Math.min(task.durationNanos, task.ageNanos);
        if (durationNanos < 0) {
            return false;
        }
        if (task.isMeasured) {
            stallNanos = 0;
            meanLatencyNanos += (durationNanos - meanLatencyNanos) / LATENCY_SAMPLE_COUNT;
            if (task.ageNanos > SLOW_NANOS) {
                delayNanos = durationNanos;
                fastWriteCount = 0;
            } else if (delayNanos > 0 && ++fastWriteCount >= RECOVERY_WRITE_COUNT) {
                delayNanos = 0;
            }
        }
        return true;
    }
}
