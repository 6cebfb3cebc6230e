package io.leasefs.metadata.report;

import io.leasefs.protocol.runtime.EventLoop;
import java.util.Random;
import java.util.random.RandomGenerator;

/** Runs tasks on the calling thread. Its clock does not advance, so no timer fires. */
public final class InlineLoop implements EventLoop {
    private final Random random = new Random(1);

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    @Override
    public long getNanoTime() {
        return 0;
    }

    @Override
    public long getWallClockMillis() {
        return 0;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        return () -> {};
    }
}
