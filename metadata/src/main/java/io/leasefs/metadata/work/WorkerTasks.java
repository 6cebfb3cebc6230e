package io.leasefs.metadata.work;

import io.leasefs.protocol.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Moves a computation off the event loop. */
public final class WorkerTasks {
    private WorkerTasks() {}

    /** Passes the result of {@code task} to {@code callback} on the loop, or rethrows its exception there. */
    public static <T> void runOnWorker(Executor workerPool, EventLoop loop, Supplier<T> task, Consumer<T> callback) {
        CompletableFuture<T> future = CompletableFuture.supplyAsync(task, workerPool);
        future.whenComplete((_, _) -> loop.execute(() -> callback.accept(future.join())));
    }
}
