package io.leasefs.gateway;

import io.leasefs.http.PauseDetector;
import io.leasefs.http.ServerClocks;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Queue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.util.component.AbstractLifeCycle;
import org.eclipse.jetty.util.thread.Scheduler;

/** The clocks of a gateway, which advance only when a test says so. Timeouts run on that test's thread. */
final class ManualClock extends AbstractLifeCycle implements Scheduler {
    private static final Duration STEP = Duration.ofMillis(250);

    private record ScheduledTask(long dueNanos, Runnable action) {}

    private final Queue<ScheduledTask> tasks =
            new PriorityBlockingQueue<>(16, Comparator.comparingLong(ScheduledTask::dueNanos));
    private final Instant startTime = Instant.now();
    private volatile long nowNanos;
    final ServerClocks clocks =
            new ServerClocks(new PauseDetector(() -> nowNanos, this), () -> startTime.plusNanos(nowNanos));

    @Override
    public Task schedule(Runnable action, long delay, TimeUnit unit) {
        var task = new ScheduledTask(nowNanos + unit.toNanos(delay), action);
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    /** Lets {@code duration} pass while the gateway runs. */
    void advanceTime(Duration duration) {
        for (long step = 0; step < duration.dividedBy(STEP); step++) {
            simulatePause(STEP);
        }
    }

    /** Lets {@code duration} pass in one step, as a stopped process observes it. */
    void simulatePause(Duration duration) {
        long endNanos = nowNanos + duration.toNanos();
        nowNanos = endNanos;
        clocks.pauses().getRunningNanos();
        for (ScheduledTask task = tasks.peek(); task != null && task.dueNanos() <= endNanos; task = tasks.peek()) {
            if (tasks.remove(task)) {
                task.action().run();
            }
        }
    }
}
