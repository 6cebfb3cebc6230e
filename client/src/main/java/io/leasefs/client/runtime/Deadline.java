package io.leasefs.client.runtime;

import io.leasefs.protocol.runtime.EventLoop;
import java.time.Duration;

/** A timer that runs in short steps, so that a pause of this process counts as one step. */
public final class Deadline implements EventLoop.Timer {
    private static final long MAX_STEP_NANOS = Duration.ofMillis(250).toNanos();

    private final EventLoop loop;
    private final Runnable task;
    private long remainingNanos;
    private EventLoop.Timer timer;

    /** Runs {@code task} after {@code timeoutNanos}. Must be called on {@code loop}. */
    public Deadline(EventLoop loop, long timeoutNanos, Runnable task) {
        this.loop = loop;
        this.task = task;
        this.remainingNanos = timeoutNanos;
        this.timer = loop.schedule(Math.min(remainingNanos, MAX_STEP_NANOS), this::handleStep);
    }

    @Override
    public void cancel() {
        timer.cancel();
    }

    private void handleStep() {
        remainingNanos -= MAX_STEP_NANOS;
        if (remainingNanos <= 0) {
            task.run();
        } else {
            timer = loop.schedule(Math.min(remainingNanos, MAX_STEP_NANOS), this::handleStep);
        }
    }
}
