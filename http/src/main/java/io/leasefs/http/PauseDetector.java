package io.leasefs.http;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.eclipse.jetty.util.thread.Scheduler;

/**
 * Notices pauses of this process. Jetty's timers run on through a pause, and at its end would close connections whose
 * input has been waiting in the kernel. Thread-safe.
 */
final class PauseDetector {
    private static final Duration TICK = Duration.ofMillis(250);
    private static final Duration MIN_PAUSE = Duration.ofSeconds(1);

    /** The running time after a pause in which the server reads what has arrived, and blocked peers send again. */
    private static final Duration MAX_GRACE_PERIOD = Duration.ofSeconds(10);

    private final LongSupplier nanoClock;
    private final long gracePeriodNanos;
    private long lastReadNanos;
    private long graceEndNanos;

    PauseDetector(LongSupplier nanoClock, Duration idleTimeout) {
        this.nanoClock = nanoClock;
        this.gracePeriodNanos = Comparators.min(idleTimeout, MAX_GRACE_PERIOD).toNanos();
        this.lastReadNanos = nanoClock.getAsLong();
        this.graceEndNanos = lastReadNanos;
    }

    /** Reads the clock at every tick, until {@code scheduler} stops. */
    void runTicks(Scheduler scheduler) {
        readClock();
        scheduler.schedule(() -> runTicks(scheduler), TICK);
    }

    /** Returns whether an idle timeout that expires now must start again, because this process has just been paused. */
    synchronized boolean isInGracePeriod() {
        readClock();
        return lastReadNanos - graceEndNanos < 0;
    }

    private synchronized void readClock() {
        long nowNanos = nanoClock.getAsLong();
        if (nowNanos - lastReadNanos >= MIN_PAUSE.toNanos()) {
            graceEndNanos = nowNanos + gracePeriodNanos;
        }
        lastReadNanos = nowNanos;
    }
}
