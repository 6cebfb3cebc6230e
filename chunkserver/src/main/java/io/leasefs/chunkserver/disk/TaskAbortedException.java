package io.leasefs.chunkserver.disk;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** The disk left service before a task had returned. The task may still be blocked, and use its buffers. */
public final class TaskAbortedException extends IOException {
    private final transient CompletableFuture<?> taskEnd;

    TaskAbortedException(IOException cause, CompletableFuture<?> taskEnd) {
        super(cause.getMessage(), cause);
        this.taskEnd = taskEnd;
    }

    /** Runs {@code action} once the task that failed with {@code error} has returned, which is usually at once. */
    public static void runAfterTask(IOException error, Runnable action) {
        if (error instanceof TaskAbortedException abortError) {
            abortError.taskEnd.thenRun(action);
        } else {
            action.run();
        }
    }
}
