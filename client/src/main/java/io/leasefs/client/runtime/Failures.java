package io.leasefs.client.runtime;

import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Creates and unwraps the failures of the client's futures. */
public final class Failures {
    private Failures() {}

    public static LeaseFsException createClientClosed() {
        return LeaseFsException.create(ErrorCode.UNAVAILABLE, "the client is closed");
    }

    /** Returns {@code step} of an operation that has had an effect already, which {@code TIMEOUT} would deny. */
    public static <T> CompletableFuture<T> convertTimeout(CompletableFuture<T> step, String effect) {
        return step.exceptionallyCompose(error -> {
            LeaseFsException cause = unwrapError(error);
            return CompletableFuture.failedFuture(
                    cause.getCode() == ErrorCode.TIMEOUT
                            ? LeaseFsException.create(
                                    ErrorCode.OUTCOME_UNKNOWN, "%s, and then %s", effect, cause.getMessage())
                            : cause);
        });
    }

    /** Returns the exception behind the error that a future's callback received. */
    public static LeaseFsException unwrapError(Throwable error) {
        Throwable cause = error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
        if (cause instanceof LeaseFsException exception) {
            return exception;
        }
        LeaseFsException exception = LeaseFsException.create(ErrorCode.IO_ERROR, "%s", cause);
        exception.initCause(cause);
        return exception;
    }
}
