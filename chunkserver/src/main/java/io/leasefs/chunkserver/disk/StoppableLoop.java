package io.leasefs.chunkserver.disk;

import io.leasefs.protocol.runtime.EventLoop;
import java.util.random.RandomGenerator;

/** A view of a loop whose timers can be stopped permanently, which ends all periodic work that was started on it. */
public final class StoppableLoop implements EventLoop {
    private final EventLoop loop;
    private boolean isStopped;

    public StoppableLoop(EventLoop loop) {
        this.loop = loop;
    }

    public void stopTimers() {
        isStopped = true;
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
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

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        return loop.schedule(delayNanos, () -> {
            if (!isStopped) {
                task.run();
            }
        });
    }
}
