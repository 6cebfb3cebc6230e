package io.leasefs.recorder;

import io.leasefs.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** A loop on which each submitted task waits for {@code taskDelay}. */
record BusyLoop(EventLoop loop, Duration taskDelay) implements EventLoop {
    @Override
    public void execute(Runnable task) {
        loop.execute(() -> loop.schedule(taskDelay.toNanos(), task));
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        return loop.schedule(delayNanos, task);
    }

    @Override
    public long getNanoTime() {
        return loop.getNanoTime();
    }

    @Override
    public long getWallClockMillis() {
        return loop.getWallClockMillis();
    }

    @Override
    public RandomGenerator getRandom() {
        return loop.getRandom();
    }
}
