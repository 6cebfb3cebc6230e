package io.leasefs.protocol.transport;

import io.leasefs.protocol.runtime.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import java.lang.Thread.UncaughtExceptionHandler;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An {@link EventLoop} on a Netty I/O thread, with the system's clocks. */
final class NettyEventLoop implements EventLoop {
    private static final SecureRandom SECRET_RANDOM = new SecureRandom();

    static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

    private final IoEventLoop ioLoop;
    private final UncaughtExceptionHandler exceptionHandler;
    private @Nullable RandomGenerator random;

    NettyEventLoop(ThreadFactory threadFactory, UncaughtExceptionHandler exceptionHandler) {
        // A Netty group would report its termination on a non-daemon thread, which delays JVM exit by a second.
        this.ioLoop = new SingleThreadIoEventLoop(null, threadFactory, Sockets.createIoFactory());
        this.exceptionHandler = exceptionHandler;
    }

    static NettyEventLoop castLoop(EventLoop loop) {
        if (loop instanceof NettyEventLoop nettyLoop) {
            return nettyLoop;
        }
        throw new IllegalArgumentException("loop " + loop + " does not belong to an EventLoopPool");
    }

    @Override
    public void execute(Runnable task) {
        ioLoop.execute(() -> runGuarded(task));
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
        if (random == null) {
            // Ids drawn here must differ between processes that start at the same instant.
            random = new SplittableRandom(SECRET_RANDOM.nextLong());
        }
        return random;
    }

    @Override
    public RandomGenerator getSecretRandom() {
        return SECRET_RANDOM;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        Future<?> future = ioLoop.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    IoEventLoop getIoLoop() {
        return ioLoop;
    }

    /** Submits {@code task} and returns true, or returns false if the loop has shut down. */
    boolean tryExecute(Runnable task) {
        try {
            execute(task);
            return true;
        } catch (RejectedExecutionException error) {
            return false;
        }
    }

    void reportException(Throwable error) {
        exceptionHandler.uncaughtException(Thread.currentThread(), error);
    }

    void startShutdown() {
        ioLoop.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    void awaitTermination() {
        try {
            if (!ioLoop.inEventLoop()) {
                ioLoop.awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            }
        } catch (InterruptedException error) {
            Thread.currentThread().interrupt();
        }
    }

    private void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (Throwable error) {
            reportException(error);
        }
    }
}
