package io.leasefs.http;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.thread.ScheduledExecutorScheduler;
import org.eclipse.jetty.util.thread.Scheduler;

/**
 * Notices pauses of this process, and measures its running time, which excludes them. The timers of Jetty and of the JDK
 * run on through a pause, and would take it for a peer's delay. Thread-safe.
 */
public final class PauseDetector {
    private static final Duration TICK = Duration.ofMillis(250);
    private static final Duration MIN_PAUSE = Duration.ofSeconds(1);

    /** The running time after a pause in which the server reads what has arrived, and blocked peers send again. */
    private static final Duration MAX_GRACE_PERIOD = Duration.ofSeconds(10);

    /** The instance that all timeouts of this process share. It ticks on a daemon thread. */
    public static final PauseDetector PROCESS = startDetector();

    private final LongSupplier nanoClock;
    private final Scheduler scheduler;
    private long lastReadNanos;
    private volatile long runningNanos;

    /** The running time at the end of the latest pause. */
    private long pauseEndNanos = -MAX_GRACE_PERIOD.toNanos();

    /** {@link #getRunningNanos} must be called at least once per second of {@code nanoClock}, except during a pause. */
    public PauseDetector(LongSupplier nanoClock, Scheduler scheduler) {
        this.nanoClock = nanoClock;
        this.scheduler = scheduler;
        this.lastReadNanos = nanoClock.getAsLong();
    }

    private static PauseDetector startDetector() {
        var scheduler = new ScheduledExecutorScheduler("pause-detector", /* daemon= */ true);
        LifeCycle.start(scheduler);
        var detector = new PauseDetector(System::nanoTime, scheduler);
        detector.runTicks();
        return detector;
    }

    private void runTicks() {
        getRunningNanos();
        scheduler.schedule(this::runTicks, TICK);
    }

    /** Returns the running time since this detector's creation. A pause counts as one tick. */
    public synchronized long getRunningNanos() {
        long elapsedNanos = nanoClock.getAsLong() - lastReadNanos;
        lastReadNanos += elapsedNanos;
        boolean isPause = elapsedNanos >= MIN_PAUSE.toNanos();
        long nowNanos = runningNanos + (isPause ? TICK.toNanos() : elapsedNanos);
        if (isPause) {
            pauseEndNanos = nowNanos;
        }
        runningNanos = nowNanos;
        return nowNanos;
    }

    /** Returns the latest result of {@link #getRunningNanos}, which is about one tick old at most. Takes no lock. */
    long getCachedRunningNanos() {
        return runningNanos;
    }

    Scheduler getScheduler() {
        return scheduler;
    }

    /**
     * Returns the running time by which an idle timeout that expires now is extended, because this process has just been
     * paused. A caller extends each timeout only once, so that repeated pauses cannot keep a silent connection open.
     */
    synchronized Duration getRemainingGracePeriod(Duration idleTimeout) {
        long nowNanos = getRunningNanos();
        return Comparators.max(
                Duration.ZERO, Comparators.min(idleTimeout, MAX_GRACE_PERIOD).minusNanos(nowNanos - pauseEndNanos));
    }

    /** Runs {@code action}, which must not block, after {@code timeout} of running time. */
    public Scheduler.Task scheduleTimeout(Runnable action, Duration timeout) {
        var task = new TimeoutTask(action, getRunningNanos(), timeout.toNanos());
        task.scheduleCheck(timeout.toNanos());
        return task;
    }

    private final class TimeoutTask implements Scheduler.Task {
        private final Runnable action;
        private final long startNanos;
        private final long timeoutNanos;
        private Scheduler.Task nextCheck = () -> false;
        private boolean isCancelled;

        TimeoutTask(Runnable action, long startNanos, long timeoutNanos) {
            this.action = action;
            this.startNanos = startNanos;
            this.timeoutNanos = timeoutNanos;
        }

        synchronized void scheduleCheck(long delayNanos) {
            if (!isCancelled) {
                nextCheck = scheduler.schedule(this::checkTimeout, Duration.ofNanos(delayNanos));
            }
        }

        private void checkTimeout() {
            long remainingNanos = timeoutNanos - (getRunningNanos() - startNanos);
            if (remainingNanos > 0) {
                scheduleCheck(remainingNanos);
            } else {
                action.run();
            }
        }

        @Override
        public synchronized boolean cancel() {
            isCancelled = true;
            return nextCheck.cancel();
        }
    }
}
