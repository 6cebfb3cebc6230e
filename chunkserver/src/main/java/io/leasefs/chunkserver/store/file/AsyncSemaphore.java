package io.leasefs.chunkserver.store.file;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts asynchronous operations in order, while their weights fit in a capacity. Confined to one loop. */
final class AsyncSemaphore {
    private record Waiter(int weight, CompletableFuture<Void> permit) {}

    private final Queue<Waiter> waiters = new ArrayDeque<>(1);
    private final int capacity;
    private int usedWeight;
    private boolean isStarting;

    AsyncSemaphore(int capacity) {
        this.capacity = capacity;
    }

    boolean isIdle() {
        return usedWeight == 0 && waiters.isEmpty();
    }

    /** @param weight at most the capacity */
    <T extends @Nullable Object> CompletableFuture<T> runOperation(
            int weight, Supplier<CompletableFuture<T>> operation) {
        var waiter = new Waiter(weight, new CompletableFuture<>());
        waiters.add(waiter);
        CompletableFuture<T> result = waiter.permit()
                .thenCompose(_ -> operation.get())
                .whenComplete((_, _) -> {
                    usedWeight -= weight;
                    startWaiters();
                });
        startWaiters();
        return result;
    }

    /** An operation that completes at once does not recurse. */
    private void startWaiters() {
        if (isStarting) {
            return;
        }
        isStarting = true;
        while (!waiters.isEmpty() && usedWeight + waiters.element().weight() <= capacity) {
            Waiter waiter = waiters.remove();
            usedWeight += waiter.weight();
            waiter.permit().complete(null);
        }
        isStarting = false;
    }
}
