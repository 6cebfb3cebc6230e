package io.leasefs.protocol.transport;

import com.google.common.base.Preconditions;
import io.leasefs.protocol.runtime.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.Thread.UncaughtExceptionHandler;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * A fixed set of event loops on daemon threads. Each loop also performs the socket I/O of its connections. After
 * {@link #close}, {@link EventLoop#execute} throws {@code RejectedExecutionException}.
 */
public final class EventLoopPool implements AutoCloseable {
    private final List<NettyEventLoop> loops;
    private volatile boolean isClosing;

    /** Creates a pool that logs any exception that escapes a task or a listener. */
    public EventLoopPool(String name, int threadCount) {
        this(name, threadCount, EventLoopPool::logException);
    }

    /**
     * Creates a pool.
     *
     * @param exceptionHandler receives, on the loop's thread, any exception that escapes a task or a listener; a
     *     server halts its process there. If it returns, the loop continues and the listener's connection fails.
     */
    public EventLoopPool(String name, int threadCount, UncaughtExceptionHandler exceptionHandler) {
        Preconditions.checkArgument(threadCount > 0, "threadCount %s is not positive", threadCount);
        var threadFactory = new DefaultThreadFactory(name, true);
        UncaughtExceptionHandler loopHandler = (thread, error) -> {
            // The loops shut down one after another, so a task may submit work to one that has already terminated.
            if (!(isClosing && error instanceof RejectedExecutionException)) {
                exceptionHandler.uncaughtException(thread, error);
            }
        };
        loops = Stream.generate(() -> new NettyEventLoop(threadFactory, loopHandler))
                .limit(threadCount)
                .toList();
    }

    public List<EventLoop> getLoops() {
        return List.copyOf(loops);
    }

    /** Runs the tasks already submitted, drops the timers, closes the loops' sockets and ends the threads. */
    @Override
    public void close() {
        isClosing = true;
        loops.forEach(NettyEventLoop::startShutdown);
        loops.forEach(NettyEventLoop::awaitTermination);
    }

    static void logException(Thread thread, Throwable error) {
        LoggerFactory.getLogger(EventLoopPool.class).error("Uncaught exception on {}", thread.getName(), error);
    }
}
