package io.leasefs.cli.file;

import io.leasefs.cli.common.ErrorMessages;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Runs the file copies of a tree on several threads. A failed copy is reported, and does not stop the others. */
final class ParallelCopies implements AutoCloseable {
    /** A small file costs several round trips and disk syncs, which this many copies overlap. */
    private static final int THREAD_COUNT = 16;

    private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
    private final Semaphore permits = new Semaphore(2 * THREAD_COUNT);
    private final Consumer<IOException> failureListener;

    ParallelCopies(Consumer<IOException> failureListener) {
        this.failureListener = failureListener;
    }

    /** Blocks while the queue is full. */
    void startCopy(String sourcePath, StreamCopier.CopyTask task) {
        permits.acquireUninterruptibly();
        executor.execute(() -> {
            try {
                task.runCopy();
            } catch (IOException | RuntimeException error) {
                reportFailure(sourcePath, error);
            } finally {
                permits.release();
            }
        });
    }

    synchronized void reportFailure(String sourcePath, Exception error) {
        failureListener.accept(
                new IOException("cannot copy %s: %s".formatted(sourcePath, ErrorMessages.describeError(error)), error));
    }

    /** Waits for all copies. */
    @Override
    public void close() {
        executor.close();
    }
}
