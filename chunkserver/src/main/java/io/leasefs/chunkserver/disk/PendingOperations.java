package io.leasefs.chunkserver.disk;

import io.leasefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The operations that wait for one disk, and fail when it leaves service even if its threads are blocked. Thread-safe. */
public final class PendingOperations {
    interface Operation {
        /** Schedules the failure of the result, and has no effect on a result that completes first. */
        void abortOperation(IOException cause);
    }

    private final Set<Operation> operations = new LinkedHashSet<>();
    private @Nullable IOException abortCause;

    /** Returns a view of {@code executor} that adds each task of {@link DiskTasks#submitTask} until it returns. */
    public Executor trackTasks(Executor executor) {
        return task -> {
            if (!(task instanceof Operation operation)) {
                executor.execute(task);
            } else if (addOperation(operation)) {
                executor.execute(() -> {
                    task.run();
                    removeOperation(operation);
                });
            }
        };
    }

    /** Adds {@code result}, which completes on {@code loop}, until it does. */
    public void trackResult(EventLoop loop, CompletableFuture<?> result) {
        Operation operation = cause -> loop.execute(() -> result.completeExceptionally(cause));
        addOperation(operation);
        result.whenComplete((_, _) -> removeOperation(operation));
    }

    /** Fails the pending operations, and all later ones. */
    public synchronized void abortOperations(IOException cause) {
        abortCause = cause;
        operations.forEach(operation -> operation.abortOperation(cause));
        operations.clear();
    }

    private synchronized boolean addOperation(Operation operation) {
        if (abortCause != null) {
            operation.abortOperation(abortCause);
            return false;
        }
        return operations.add(operation);
    }

    private synchronized void removeOperation(Operation operation) {
        operations.remove(operation);
    }
}
