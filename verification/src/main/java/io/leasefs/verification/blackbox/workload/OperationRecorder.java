package io.leasefs.verification.blackbox.workload;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableSet;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.OutcomeUnknownException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.verification.blackbox.history.History;
import io.leasefs.verification.blackbox.history.Operation;
import io.leasefs.verification.blackbox.history.OperationType.Category;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import io.leasefs.verification.blackbox.workload.RecordCodec.CorruptContentException;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Makes one client's calls, and records each in the history. */
record OperationRecorder(History history, String clientName) {
    static final ImmutableSet<ErrorCode> DEFINITE_ERRORS = ImmutableSet.of(
            ErrorCode.INVALID_ARGUMENT,
            ErrorCode.NOT_FOUND,
            ErrorCode.ALREADY_EXISTS,
            ErrorCode.NOT_DIRECTORY,
            ErrorCode.IS_DIRECTORY,
            ErrorCode.DIRECTORY_NOT_EMPTY,
            ErrorCode.LEASE_HELD,
            ErrorCode.LEASE_LOST,
            ErrorCode.UNAUTHENTICATED,
            ErrorCode.PERMISSION_DENIED);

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
            response = describeError(request, e);
        }
        return history.recordCompletion(invocation, response).response();
    }

    Response recordRequest(Request request, RequestSender sender) {
        return recordCall(request, () -> sender.sendRequest(request));
    }

    /** Records a create or an append, and returns the open file if it succeeded. */
    Optional<WriterClient.Output> recordOpen(Request request, Call<WriterClient.Output> call) {
        CompletableFuture<WriterClient.Output> opened = new CompletableFuture<>();
        recordCall(request, () -> {
            opened.complete(call.makeCall());
            return Response.ofLength(opened.join().getPosition(), false);
        });
        return opened.isDone() ? Optional.of(opened.join()) : Optional.empty();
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
        return result.handle((_, error) -> {
            if (error != null && ClientProcess.isBug(error)) {
                history.recordUncheckedException(clientName, error);
            }
            return history.recordCompletion(invocation, error == null ? Response.OK : describeError(request, error));
        });
    }

    private static Response describeError(Request request, Throwable error) {
        if (Throwables.getCausalChain(error).stream().anyMatch(OutcomeUnknownException.class::isInstance)) {
            return Response.ofError(Outcome.UNKNOWN, error.toString());
        }
        return switch (Throwables.getRootCause(error)) {
            case CorruptContentException e -> Response.ofError(Outcome.CORRUPT, e.toString());
            case LeaseFsException e
            when DEFINITE_ERRORS.contains(e.getCode()) ->
                Response.ofError(Outcome.REJECTED, e.getCode().name());
            case RejectedException e -> Response.ofError(Outcome.REJECTED, String.valueOf(e.getMessage()));
            case LeaseFsException e
            when request.type().getCategory() == Category.NAMESPACE ->
                Response.ofError(Outcome.NO_EFFECT, e.toString());
            case Throwable e -> Response.ofError(Outcome.UNKNOWN, e.toString());
        };
    }
}
