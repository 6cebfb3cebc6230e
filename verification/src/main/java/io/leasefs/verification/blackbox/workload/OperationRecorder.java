package io.leasefs.verification.blackbox.workload;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableSet;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.verification.blackbox.history.History;
import io.leasefs.verification.blackbox.history.Operation;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import io.leasefs.verification.blackbox.workload.RecordCodec.CorruptContentException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Makes one client's calls, and records each in the history. */
record OperationRecorder(History history, String clientName) {
    private static final ImmutableSet<ErrorCode> DEFINITE_ERRORS = ImmutableSet.of(
            ErrorCode.INVALID_ARGUMENT,
            ErrorCode.NOT_FOUND,
            ErrorCode.ALREADY_EXISTS,
            ErrorCode.NOT_DIRECTORY,
            ErrorCode.IS_DIRECTORY,
            ErrorCode.DIRECTORY_NOT_EMPTY,
            ErrorCode.LEASE_HELD,
            ErrorCode.LEASE_LOST);

    @FunctionalInterface
    interface Call<T> {
        T makeCall() throws IOException;
    }

    /** Returns the response, which describes the error if {@code call} throws an {@link IOException}. */
    Response recordCall(Request request, Call<Response> call) {
        Operation invocation = history.recordInvocation(clientName, request);
        Response response;
        try {
            response = call.makeCall();
        } catch (IOException e) {
            response = describeError(e);
        }
        return history.recordCompletion(invocation, response).response();
    }

    /** Records a call whose response carries no value. The returned future never fails. */
    CompletableFuture<Operation> recordAsyncCall(Request request, Call<CompletableFuture<?>> call) {
        Operation invocation = history.recordInvocation(clientName, request);
        CompletableFuture<?> result;
        try {
            result = call.makeCall();
        } catch (IOException e) {
            result = CompletableFuture.failedFuture(e);
        }
        return result.handle(
                (_, error) -> history.recordCompletion(invocation, error == null ? Response.OK : describeError(error)));
    }

    private static Response describeError(Throwable error) {
        return switch (Throwables.getRootCause(error)) {
            case CorruptContentException e -> Response.ofError(Outcome.CORRUPT, e.toString());
            case LeaseFsException e
            when DEFINITE_ERRORS.contains(e.getCode()) ->
                Response.ofError(Outcome.REJECTED, e.getCode().name());
            case Throwable e -> Response.ofError(Outcome.UNKNOWN, e.toString());
        };
    }
}
