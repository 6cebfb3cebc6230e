package io.leasefs.protocol.runtime;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * A single thread with its clock and random source. Protocol classes are confined to one loop, never block,
 * and take time and randomness only from it, so that a simulator can run them from a seed.
 *
 * <p>{@link #execute} may be called from any thread. It never runs the task inline, and tasks from one thread
 * run in submission order.
 */
public interface EventLoop extends Executor {
    /** Returns monotonic time with an arbitrary origin. Any thread may call it. */
    long getNanoTime();

    /** Returns Unix time, which may jump. No timeout or guarantee may depend on it. */
    long getWallClockMillis();

    /** Returns the random source. Only the loop's thread may use it. */
    RandomGenerator getRandom();

    /** Returns a source for secrets, which the values of {@link #getRandom} do not reveal. A simulation has no secrets. */
    default RandomGenerator getSecretRandom() {
        return getRandom();
    }

    /** Runs {@code task} on this loop after {@code delayNanos}. Only the loop's thread may call it. */
    Timer schedule(long delayNanos, Runnable task);

    /** A scheduled task. */
    interface Timer {
        /** Prevents the task from running, if it has not run. Only the loop's thread may call it. */
        void cancel();
    }
}
