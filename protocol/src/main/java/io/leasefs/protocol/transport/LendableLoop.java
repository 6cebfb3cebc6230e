package io.leasefs.protocol.transport;

import io.leasefs.protocol.runtime.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that a blocked caller may borrow and run on its own thread, so that the bytes it waits for are received
 * into its own processor's cache. One thread at a time runs the loop.
 *
 * <p>The loop stays lent between the calls of a fast caller. Its own thread recalls it when a task is submitted from
 * outside, or after a check interval with few socket polls. So timers, socket events and the borrower's interrupt are
 * delayed by at most two intervals.
 */
public final class LendableLoop implements AutoCloseable {
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A poll may receive only one frame. At this rate the default read-ahead is received within a hedge timeout. */
    private static final int MIN_POLLS_PER_INTERVAL = 4;

    private final IoLoop ioLoop;
    private final NettyEventLoop loop;

    /** Has one permit while the loop is lent and no borrower runs it. */
    private final Semaphore runPermit = new Semaphore(0);

    private final AtomicInteger pollCount = new AtomicInteger();

    /** The loop's own thread while the loop is lent, and otherwise null. */
    private volatile @Nullable Thread lender;

    private volatile @Nullable Thread borrower;
    private volatile boolean isRequested;
    private volatile boolean isRecalled;

    /** Creates a loop on a daemon thread that logs any exception that escapes a task or a listener. */
    public LendableLoop(String threadName) {
        ioLoop = new IoLoop(threadName);
        loop = new NettyEventLoop(ioLoop, EventLoopPool::logException);
    }

    public EventLoop getEventLoop() {
        return loop;
    }

    /**
     * Calls {@code starter}, and runs the loop until the future that it returns is done, the loop is recalled or the
     * thread is interrupted. Returns that future, for which the caller must wait if it is not done.
     */
    public <F extends Future<?>> F runUntilDone(Supplier<F> starter) {
        boolean isBorrowed = tryBorrowLoop();
        try {
            F result = starter.get();
            isBorrowed = isBorrowed || (!result.isDone() && requestLoop());
            if (isBorrowed) {
                ioLoop.processEvents(result);
            }
            return result;
        } finally {
            if (isBorrowed) {
                borrower = null;
                runPermit.release();
            }
        }
    }

    /** Like {@link EventLoopPool#close}. */
    @Override
    public void close() {
        loop.startShutdown();
        recallLoop();
        loop.awaitTermination();
    }

    static boolean isLendable(NettyEventLoop loop) {
        return loop.getIoLoop() instanceof IoLoop;
    }

    private boolean tryBorrowLoop() {
        if (isRecalled || !runPermit.tryAcquire()) {
            return false;
        }
        borrower = Thread.currentThread();
        return true;
    }

    /** Asks the loop's own thread to lend the loop, and returns whether the current thread has borrowed it. */
    private boolean requestLoop() {
        isRequested = true;
        try {
            ioLoop.interruptPoll();
            if (runPermit.tryAcquire(CHECK_INTERVAL_NANOS, TimeUnit.NANOSECONDS)) {
                borrower = Thread.currentThread();
                return true;
            }
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
        } catch (RejectedExecutionException error) {
            // The loop has shut down.
        } finally {
            isRequested = false;
        }
        return false;
    }

    private void recallLoop() {
        Thread ownThread = lender;
        if (ownThread != null) {
            isRecalled = true;
            LockSupport.unpark(ownThread);
        }
    }

    private final class IoLoop extends SingleThreadIoEventLoop {
        IoLoop(String threadName) {
            super(null, new DefaultThreadFactory(threadName, true), Sockets.createIoFactory());
        }

        @Override
        public boolean inEventLoop(Thread thread) {
            return lender == null ? super.inEventLoop(thread) : thread.equals(borrower);
        }

        @Override
        public void execute(Runnable task) {
            super.execute(task);
            if (!inEventLoop()) {
                recallLoop();
            }
        }

        @Override
        protected int runIo() {
            if (!isRequested || isShuttingDown()) {
                return super.runIo();
            }
            lendLoop();
            return 0;
        }

        void interruptPoll() {
            super.execute(() -> {});
        }

        void processEvents(Future<?> result) {
            if (hasTasks()) {
                runAllTasks();
            }
            while (!result.isDone() && !isRecalled && !Thread.currentThread().isInterrupted()) {
                super.runIo();
                pollCount.incrementAndGet();
                runAllTasks();
            }
        }

        /** Blocks the loop's own thread until it may run the loop again. */
        private void lendLoop() {
            isRecalled = false;
            pollCount.set(0);
            lender = Thread.currentThread();
            runPermit.release();
            do {
                LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
            } while (!isRecalled && pollCount.getAndSet(0) >= MIN_POLLS_PER_INTERVAL);
            isRecalled = true;
            interruptPoll();
            runPermit.acquireUninterruptibly();
            lender = null;
        }
    }
}
