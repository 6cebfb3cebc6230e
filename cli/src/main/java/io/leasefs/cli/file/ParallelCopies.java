package io.leasefs.cli.file;

import com.google.common.base.Ticker;
import io.leasefs.protocol.error.ErrorMessages;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Runs the file copies of a tree on several threads. A failed copy is reported, and does not stop the others. */
final class ParallelCopies implements AutoCloseable {
    /** A small file costs several round trips and disk syncs, which this many copies overlap. */
    private static final int MAX_COPY_COUNT = 128;

    /** A large file counts as this many copies, so that at most 16 share the client's buffers. */
    private static final int LARGE_FILE_WEIGHT = 8;

    private static final long LARGE_FILE_BYTES = 1 << 20;

    private final CopyLimiter limiter = new CopyLimiter(Ticker.systemTicker());
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final Semaphore permits = new Semaphore(MAX_COPY_COUNT);
    private final Consumer<IOException> failureListener;

    ParallelCopies(Consumer<IOException> failureListener) {
        this.failureListener = failureListener;
    }

    /** Blocks until enough other copies have ended. */
    void startCopy(String sourcePath, long lengthBytes, StreamCopier.CopyTask task) {
        int weight = lengthBytes < LARGE_FILE_BYTES ? 1 : LARGE_FILE_WEIGHT;
        permits.acquireUninterruptibly(weight);
        limiter.acquireBytes(lengthBytes);
        executor.execute(() -> {
            try {
                task.runCopy();
            } catch (IOException | RuntimeException error) {
                reportFailure(sourcePath, error);
            } finally {
                limiter.releaseBytes(lengthBytes);
                permits.release(weight);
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
