package io.leasefs.client.runtime;

import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.PauseTolerantClock;
import java.time.Duration;

/** A timer on a {@link PauseTolerantClock}. */
public final class Deadline implements EventLoop.Timer {
    private static final long TICK_NANOS = Duration.ofMillis(125).toNanos();

    private final EventLoop loop;
    private final PauseTolerantClock clock;
    private final long timeoutNanos;
    private final Runnable task;
    private EventLoop.Timer timer;

    /** Runs {@code task} after {@code timeoutNanos}. Must be called on {@code loop}. */
    public Deadline(EventLoop loop, long timeoutNanos, Runnable task) {
        this.loop = loop;
        this.clock = new PauseTolerantClock(loop, TICK_NANOS);
        this.timeoutNanos = timeoutNanos;
        this.task = task;
        this.timer = loop.schedule(Math.min(timeoutNanos, TICK_NANOS), this::handleTick);
    }

    @Override
    public void cancel() {
        timer.cancel();
    }

    private void handleTick() {
        long remainingNanos = timeoutNanos - clock.getNanos();
        if (remainingNanos <= 0) {
            task.run();
        } else {
            timer = loop.schedule(Math.min(remainingNanos, TICK_NANOS), this::handleTick);
        }
    }
}
