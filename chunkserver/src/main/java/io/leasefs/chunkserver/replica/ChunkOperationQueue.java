package io.leasefs.chunkserver.replica;

import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs the asynchronous operations on one chunk one at a time, in order. Those on different chunks overlap. */
final class ChunkOperationQueue {
    private final EventLoop loop;
    private final Map<ChunkId, CompletableFuture<Void>> lastOperations = new HashMap<>();

    ChunkOperationQueue(EventLoop loop) {
        this.loop = loop;
    }

    /** Starts {@code operation} before it returns, if the chunk has no other. */
    <T> CompletableFuture<T> submitOperation(ChunkId chunkId, Supplier<CompletableFuture<T>> operation) {
        var finished = new CompletableFuture<Void>();
        CompletableFuture<Void> previous = lastOperations.put(chunkId, finished);
        CompletableFuture<T> result =
                previous == null ? operation.get() : previous.thenComposeAsync(_ -> operation.get(), loop);
        return result.whenComplete((_, _) -> {
            lastOperations.remove(chunkId, finished);
            finished.complete(null);
        });
    }
}
