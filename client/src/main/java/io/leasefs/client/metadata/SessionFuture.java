package io.leasefs.client.metadata;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * A session that may still be opening. Its callbacks run in the order of their addition, so that edits keep their order.
 * The dependents of a {@link CompletableFuture} run in the reverse order. Confined to the metadata loop.
 */
final class SessionFuture {
    final CompletableFuture<Session> result = new CompletableFuture<>();

    private final Queue<BiConsumer<Session, Throwable>> callbacks = new ArrayDeque<>();

    SessionFuture() {
        result.whenComplete((session, error) -> runCallbacks());
    }

    void addCallback(BiConsumer<Session, Throwable> callback) {
        callbacks.add(callback);
        if (result.isDone() && callbacks.size() == 1) {
            runCallbacks();
        }
    }

    private void runCallbacks() {
        while (!callbacks.isEmpty()) {
            result.whenComplete(callbacks.element());
            callbacks.remove();
        }
    }
}
