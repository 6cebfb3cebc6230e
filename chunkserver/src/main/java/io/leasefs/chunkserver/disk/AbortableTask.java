package io.leasefs.chunkserver.disk;

import io.leasefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** A disk task whose result can fail before it returns. An aborted task that has not started never runs. */
final class AbortableTask<T> implements Runnable, PendingOperations.Operation {
    private final EventLoop loop;
    private final DiskTasks.Task<T> task;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final CompletableFuture<Void> taskEnd = new CompletableFuture<>();
    private final AtomicBoolean isClaimed = new AtomicBoolean();

    AbortableTask(EventLoop loop, DiskTasks.Task<T> task) {
        this.loop = loop;
        this.task = task;
    }

    /** The result completes on the loop. */
    CompletableFuture<T> getResult() {
        return result;
    }

    @Override
    public void run() {
        if (isClaimed.getAndSet(true)) {
            return;
        }
        try {
            T value = task.call();
            finishTask(() -> result.complete(value));
        } catch (IOException e) {
            finishTask(() -> result.completeExceptionally(e));
        }
    }

    @Override
    public void abortOperation(IOException cause) {
        CompletableFuture<Void> end = isClaimed.getAndSet(true) ? taskEnd : CompletableFuture.completedFuture(null);
        loop.execute(() -> result.completeExceptionally(new TaskAbortedException(cause, end)));
    }

    private void finishTask(Runnable completion) {
        loop.execute(() -> {
            taskEnd.complete(null);
            completion.run();
        });
    }
}
