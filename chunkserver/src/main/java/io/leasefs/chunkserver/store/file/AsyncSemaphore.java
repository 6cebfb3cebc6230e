package io.leasefs.chunkserver.store.file;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts asynchronous operations by rank and then in order, while their weights fit in a capacity. Confined to one loop. */
final class AsyncSemaphore {
    private record Waiter(int weight, long rank, long sequenceNumber, CompletableFuture<Void> permit) {}

    private static final Comparator<Waiter> ORDER =
            Comparator.comparingLong(Waiter::rank).thenComparingLong(Waiter::sequenceNumber);

    private final Queue<Waiter> waiters = new PriorityQueue<>(1, ORDER);
    private final int capacity;
    private long nextSequenceNumber;
    private int usedWeight;
    private boolean isStarting;

    AsyncSemaphore(int capacity) {
        this.capacity = capacity;
    }

    boolean isIdle() {
        return usedWeight == 0 && waiters.isEmpty();
    }

    boolean hasWaiters() {
        return !waiters.isEmpty();
    }

    /** @param weight at most the capacity */
    <T extends @Nullable Object> CompletableFuture<T> runOperation(
            int weight, Supplier<CompletableFuture<T>> operation) {
        return runOperation(weight, 0, operation);
    }

    /** The waiter with the lowest {@code rank} starts first. */
    <T extends @Nullable Object> CompletableFuture<T> runOperation(
            int weight, long rank, Supplier<CompletableFuture<T>> operation) {
        var waiter = new Waiter(weight, rank, nextSequenceNumber++, new CompletableFuture<>());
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
