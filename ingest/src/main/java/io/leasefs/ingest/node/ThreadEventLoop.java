package io.leasefs.ingest.node;

import io.leasefs.protocol.runtime.EventLoop;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An {@link EventLoop} on a thread of its own. Unlike a loop of the transport it has no selector, and so no file descriptors. */
final class ThreadEventLoop implements EventLoop {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadEventLoop.class);
    private static final SecureRandom SEEDS = new SecureRandom();

    private final ScheduledThreadPoolExecutor executor;
    private final Executor taskRunner;
    private final RandomGenerator random = new SplittableRandom(SEEDS.nextLong());

    /** {@code taskRunner} runs each task on the calling thread. */
    ThreadEventLoop(String threadName, Executor taskRunner) {
        this.taskRunner = taskRunner;
        executor = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().daemon().name(threadName).factory(), new ThreadPoolExecutor.DiscardPolicy());
        executor.setRemoveOnCancelPolicy(true);
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        // At the limit of threads this throws, whereas a later task would be queued and never run.
        executor.prestartCoreThread();
    }

    /** Drops the timers, and ignores later tasks. */
    void closeLoop() {
        executor.shutdown();
    }

    @Override
    public void execute(Runnable task) {
        executor.execute(() -> runTask(task));
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        Future<?> future = executor.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public long getWallClockMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    private void runTask(Runnable task) {
        try {
            taskRunner.execute(task);
        } catch (RuntimeException error) {
            LOG.error("Uncaught exception on {}", Thread.currentThread().getName(), error);
        } catch (Error error) {
            // The interrupted task may have left a feed without a next step. Other servers take over the feeds.
            try {
                LOG.error("Exiting after an error on {}", Thread.currentThread().getName(), error);
            } finally {
                Runtime.getRuntime().halt(1);
            }
        }
    }
}
