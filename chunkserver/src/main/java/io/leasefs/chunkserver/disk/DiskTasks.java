package io.leasefs.chunkserver.disk;

import io.leasefs.protocol.disk.ResourceLimitException;
import io.leasefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects blocking disk tasks to an event loop. An {@link IOException} is an expected result. Any other exception
 * is a bug, and must reach the top of a thread, where it stops the node, instead of staying in a future.
 */
public final class DiskTasks {
    private static final Duration RESOURCE_RETRY_DELAY = Duration.ofMillis(50);
    private static final int MAX_RESOURCE_RETRY_COUNT = 200;

    private DiskTasks() {}

    /** A blocking operation with a result. */
    public interface Task<T> {
        T call() throws IOException;
    }

    /** A blocking operation without a result. */
    public interface Action {
        void run() throws IOException;
    }

    /**
     * Runs {@code task} on {@code executor}, and completes the returned future on {@code loop}. If the disk leaves service
     * first, the future fails with a {@link TaskAbortedException}, and the task's own result is dropped.
     */
    public static <T> CompletableFuture<T> submitTask(Executor executor, EventLoop loop, Task<T> task) {
        var abortableTask = new AbortableTask<>(loop, task);
        executor.execute(abortableTask);
        return abortableTask.getResult();
    }

    /** Runs {@code action} on {@code executor}, and completes the returned future on {@code loop}. */
    public static CompletableFuture<Void> submitAction(Executor executor, EventLoop loop, Action action) {
        return submitTask(executor, loop, () -> {
                    action.run();
                    return true;
                })
                .thenAccept(_ -> {});
    }

    /**
     * Does what {@link #submitAction} does, and repeats {@code action} for up to 10 s while it fails for lack of a file
     * descriptor. An overload causes that on all members of a pipeline at once.
     */
    public static CompletableFuture<Void> submitWithResourceRetries(Executor executor, EventLoop loop, Action action) {
        return submitWithRetries(executor, loop, action, MAX_RESOURCE_RETRY_COUNT);
    }

    private static CompletableFuture<Void> submitWithRetries(
            Executor executor, EventLoop loop, Action action, int retryCount) {
        return submitAction(executor, loop, action).exceptionallyCompose(error -> {
            if (retryCount == 0 || !(unwrapIoException(error) instanceof ResourceLimitException)) {
                return CompletableFuture.failedFuture(error);
            }
            var timer = new CompletableFuture<Void>();
            loop.schedule(RESOURCE_RETRY_DELAY.toNanos(), () -> timer.complete(null));
            return timer.thenCompose(_ -> submitWithRetries(executor, loop, action, retryCount - 1));
        });
    }

    /** Returns the {@link IOException} with which a future failed, and throws if the cause is anything else. */
    public static IOException unwrapIoException(Throwable error) {
        Throwable cause = error instanceof CompletionException ? error.getCause() : error;
        if (cause instanceof IOException ioException) {
            return ioException;
        }
        throw new IllegalStateException("unexpected exception in an asynchronous operation", error);
    }

    /** Ends a chain of futures with one of two callbacks. An unchecked exception is rethrown on {@code loop}. */
    public static <T extends @Nullable Object> void handleResult(
            EventLoop loop, CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
        future.whenComplete((value, error) -> {
            try {
                if (error == null) {
                    onSuccess.accept(value);
                } else {
                    onFailure.accept(unwrapIoException(error));
                }
            } catch (RuntimeException | Error e) {
                loop.execute(() -> {
                    throw e;
                });
            }
        });
    }

    /** Ends a chain of futures that handles its own {@link IOException}s. */
    public static void handleCompletion(EventLoop loop, CompletableFuture<?> future, Runnable onCompletion) {
        handleResult(loop, future, _ -> onCompletion.run(), error -> {
            throw new IllegalStateException("unhandled I/O error", error);
        });
    }
}
