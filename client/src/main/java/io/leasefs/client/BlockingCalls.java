package io.leasefs.client;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.leasefs.client.runtime.Failures;
import io.leasefs.protocol.error.LeaseFsException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Waits for the futures of the asynchronous client on behalf of the blocking API. */
final class BlockingCalls {
    static final String IO_THREAD_NAME = "leasefs-client";

    private BlockingCalls() {}

    /**
     * Returns the value of {@code future}. An interrupt cancels it and leaves the thread's interrupt status set. If
     * the future can no longer be cancelled, its outcome is returned, so that no stream or lease is lost.
     */
    static <T> T waitForResult(CompletableFuture<T> future) throws IOException {
        if (!future.isDone() && isIoThread() && future.cancel(false)) {
            checkNotIoThread();
        }
        try {
            try {
                return future.get();
            } catch (InterruptedException interrupt) {
                Thread.currentThread().interrupt();
                if (future.cancel(false)) {
                    throw createInterruption();
                }
                // The future is complete, or about to be.
                return waitUninterruptibly(future);
            }
        } catch (ExecutionException error) {
            // A new exception has the caller's stack trace, and can be suppressed by an earlier one of the same stream.
            LeaseFsException cause = Failures.unwrapError(requireNonNull(error.getCause()));
            LeaseFsException exception = LeaseFsException.fromFailure(cause.getFailure());
            exception.initCause(cause.getCause());
            throw exception;
        }
    }

    private static <T> T waitUninterruptibly(CompletableFuture<T> future) throws ExecutionException {
        try {
            return future.join();
        } catch (CompletionException error) {
            throw new ExecutionException(error.getCause());
        }
    }

    static void checkNotIoThread() {
        checkState(!isIoThread(), "a blocking call on an I/O thread of the client would deadlock");
    }

    static boolean isIoThread() {
        return Thread.currentThread().getName().startsWith(IO_THREAD_NAME);
    }

    static InterruptedIOException createInterruption() {
        return new InterruptedIOException("the call was interrupted");
    }
}
