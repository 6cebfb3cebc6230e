package io.leasefs.simulator.ingest;

import io.leasefs.protocol.runtime.EventLoop;
import java.util.random.RandomGenerator;

/** A loop that can stop running its tasks. */
final class HangingLoop implements EventLoop {
    private final EventLoop loop;
    private boolean isHung;

    HangingLoop(EventLoop loop) {
        this.loop = loop;
    }

    void hangLoop() {
        isHung = true;
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(() -> runTask(task));
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        return loop.schedule(delayNanos, () -> runTask(task));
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

    private void runTask(Runnable task) {
        if (!isHung) {
            task.run();
        }
    }
}
