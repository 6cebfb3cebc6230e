package io.leasefs.client.metadata;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * A session that may still be opening. Its callbacks run in the order in which their edits were called, although an edit
 * that an expired session has refused is added after later ones. Confined to the metadata loop.
 */
final class SessionFuture {
    final CompletableFuture<Session> result = new CompletableFuture<>();

    private final NavigableMap<Long, BiConsumer<Session, Throwable>> callbacksByEditIndex = new TreeMap<>();
    private boolean isRunningCallbacks;

    SessionFuture() {
        result.whenComplete((session, error) -> runCallbacks());
    }

    void addCallback(long editIndex, BiConsumer<Session, Throwable> callback) {
        callbacksByEditIndex.put(editIndex, callback);
        if (result.isDone() && !isRunningCallbacks) {
            runCallbacks();
        }
    }

    private void runCallbacks() {
        isRunningCallbacks = true;
        while (!callbacksByEditIndex.isEmpty()) {
            result.whenComplete(callbacksByEditIndex.pollFirstEntry().getValue());
        }
        isRunningCallbacks = false;
    }
}
