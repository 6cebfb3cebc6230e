package io.leasefs.ingest.node;

import io.leasefs.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * Runs a task on the calling thread, but only a few at a time. Hundreds of runnable feed threads would starve the compiler, the
 * collector's safepoints and the heartbeats. A task that takes long loses its permit, so one that hangs in a disk blocks no other.
 */
final class TaskLimiter implements Executor {
    private static final long MAX_TASK_NANOS = Duration.ofMillis(250).toNanos();

    private record RunningTask(Thread thread, long startNanoTime) {}

    private final Semaphore permits;
    private final Set<RunningTask> runningTasks = ConcurrentHashMap.newKeySet();

    /** {@code timerLoop} must not use this limiter. */
    TaskLimiter(int permitCount, EventLoop timerLoop) {
        permits = new Semaphore(permitCount, true);
        timerLoop.execute(() -> reclaimPermits(timerLoop));
    }

    @Override
    public void execute(Runnable task) {
        permits.acquireUninterruptibly();
        var runningTask = new RunningTask(Thread.currentThread(), System.nanoTime());
        runningTasks.add(runningTask);
        try {
            task.run();
        } finally {
            releasePermit(runningTask);
        }
    }

    private void reclaimPermits(EventLoop timerLoop) {
        runningTasks.stream()
                .filter(task -> System.nanoTime() - task.startNanoTime() > MAX_TASK_NANOS)
                .forEach(this::releasePermit);
        timerLoop.schedule(MAX_TASK_NANOS / 2, () -> reclaimPermits(timerLoop));
    }

    private void releasePermit(RunningTask task) {
        if (runningTasks.remove(task)) {
            permits.release();
        }
    }
}
