package io.leasefs.benchmarks.store;

import io.leasefs.protocol.runtime.EventLoop;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Adapts a blocking API to callers on an event loop. */
final class BlockingCalls {
    private BlockingCalls() {}

    /** Runs {@code call} on {@code executor}, and completes the result on {@code loop}. */
    static <T> CompletableFuture<T> submitCall(Executor executor, EventLoop loop, Callable<T> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        executor.execute(() -> {
            try {
                T value = call.call();
                loop.execute(() -> result.complete(value));
            } catch (Exception e) {
                loop.execute(() -> result.completeExceptionally(e));
            }
        });
        return result;
    }
}
