package io.leasefs.benchmarks.aging;

import static com.google.common.base.Preconditions.checkState;

import io.leasefs.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An event loop in simulated time. Its tasks run on the calling thread, and take no simulated time. */
final class SimulatedLoop implements EventLoop {
    private static final class Event implements Timer, Comparable<Event> {
        final long dueNanos;
        final long sequenceNumber;
        Runnable task;

        Event(long dueNanos, long sequenceNumber, Runnable task) {
            this.dueNanos = dueNanos;
            this.sequenceNumber = sequenceNumber;
            this.task = task;
        }

        @Override
        public void cancel() {
            task = () -> {};
        }

        @Override
        public int compareTo(Event other) {
            return dueNanos != other.dueNanos
                    ? Long.compare(dueNanos, other.dueNanos)
                    : Long.compare(sequenceNumber, other.sequenceNumber);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final RandomGenerator random;
    private @Nullable List<Runnable> capturedTasks;
    private long nowNanos;
    private long eventCount;

    SimulatedLoop(long seed) {
        random = new SplittableRandom(seed);
    }

    @Override
    public long getNanoTime() {
        return nowNanos;
    }

    @Override
    public long getWallClockMillis() {
        return nowNanos / 1_000_000;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        var event = new Event(nowNanos + Math.max(0, delayNanos), eventCount++, task);
        events.add(event);
        return event;
    }

    @Override
    public void execute(Runnable task) {
        if (capturedTasks != null) {
            capturedTasks.add(task);
        } else {
            schedule(0, task);
        }
    }

    /** Runs {@code task}, and returns the tasks that it passed to {@link #execute}, which are not queued. */
    List<Runnable> captureTasks(Runnable task) {
        List<Runnable> tasks = new ArrayList<>(2);
        capturedTasks = tasks;
        task.run();
        capturedTasks = null;
        return tasks;
    }

    void runFor(Duration duration) {
        var timer = new CompletableFuture<Boolean>();
        schedule(duration.toNanos(), () -> timer.complete(true));
        runUntil(timer::isDone);
    }

    <T> T waitFor(CompletableFuture<T> future) {
        runUntil(future::isDone);
        return future.join();
    }

    void runUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            checkState(!events.isEmpty(), "the simulation has no event left");
            Event event = events.remove();
            nowNanos = event.dueNanos;
            event.task.run();
        }
    }
}
