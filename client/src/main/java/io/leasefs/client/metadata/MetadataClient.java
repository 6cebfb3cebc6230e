package io.leasefs.client.metadata;

import com.google.common.collect.Comparators;
import io.leasefs.client.runtime.ClientLoop;
import io.leasefs.client.runtime.Failures;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.EditResult;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The client's access to the metadata servers. Any thread may call it. Futures complete on the metadata loop, and
 * fail with a {@link LeaseFsException} if the response holds a failure.
 */
public final class MetadataClient {
    private static final Duration DIRECT_CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(3);

    /** The result of an edit, and the session that holds any lease that it granted. */
    public record EditOutcome(Session session, EditResult result) {}

    private final ClientLoop loop;
    private final Network network;
    private final Duration operationTimeout;
    private final Consumer<Session> expiryHandler;
    private final LeaderChannel channel;
    private @Nullable CompletableFuture<Session> currentSession;
    private boolean isClosing;

    /** Creates a client that calls {@code expiryHandler} on {@code loop} when a session's leases are gone. */
    public MetadataClient(
            ClientLoop loop,
            Network network,
            List<String> addresses,
            Duration operationTimeout,
            Consumer<Session> expiryHandler) {
        this.loop = loop;
        this.network = network;
        this.operationTimeout = operationTimeout;
        this.expiryHandler = expiryHandler;
        this.channel = new LeaderChannel(loop.getEventLoop(), network, addresses);
    }

    /** Sends an idempotent request to the leader. Cancelling the future stops its retries. */
    public CompletableFuture<MetadataResponse> callLeader(MetadataRequest.Builder request) {
        return loop.submit(result -> {
            CompletableFuture<MetadataResponse> response = startCall(request, operationTimeout);
            forwardResponse(response, result);
            result.whenComplete((value, error) -> {
                if (result.isCancelled()) {
                    loop.trySubmit(() -> response.cancel(false));
                }
            });
        });
    }

    /** Sends a request to the server at {@code address}, once. */
    public CompletableFuture<MetadataResponse> callServer(String address, MetadataRequest.Builder request) {
        return loop.submit(result -> {
            var response = new CompletableFuture<MetadataResponse>();
            forwardResponse(response, result);
            new DirectCall(loop, network, address, Comparators.min(operationTimeout, DIRECT_CALL_TIMEOUT), response)
                    .sendRequest(request);
        });
    }

    /**
     * Applies an edit exactly once, in the current session or a new one. If the future was cancelled or timed out,
     * a lease that the edit grants is abandoned.
     */
    public CompletableFuture<EditOutcome> applyEdit(EditRequest.Builder edit) {
        return loop.submit(result -> applyInCurrentSession(edit, result));
    }

    /**
     * Applies a writer's edit exactly once. Fails with {@code LEASE_LOST} if {@code session} is gone.
     *
     * @param hasTimeout false retries without limit
     */
    public CompletableFuture<EditResult> applyLeaseEdit(Session session, EditRequest.Builder edit, boolean hasTimeout) {
        return loop.submit(result -> {
            MetadataCall call = createEditCall(edit, hasTimeout ? operationTimeout.toNanos() : MetadataCall.NO_TIMEOUT);
            startEdit(
                    session,
                    call,
                    result,
                    value -> result.complete(value),
                    () -> result.completeExceptionally(createLeaseLost()));
        });
    }

    /** Revokes a lease of this client in the background, so that its file is recovered. */
    public void abandonLease(Session session, FileLease lease) {
        if (!session.isExpired()) {
            applyLeaseEdit(session, EditRequest.newBuilder().setAbandon(lease), false);
        }
    }

    public static LeaseFsException createLeaseLost() {
        return LeaseFsException.create(
                ErrorCode.LEASE_LOST, "the lease was lost, because the client's session expired before it was renewed");
    }

    /** Closes the session, which revokes its leases, and fails every pending call. Waits only briefly for a leader. */
    public CompletableFuture<Void> close() {
        return loop.submit(result -> {
            isClosing = true;
            CompletableFuture<?> sessionClosed = CompletableFuture.completedFuture(null);
            if (currentSession != null && currentSession.isDone() && !currentSession.isCompletedExceptionally()) {
                sessionClosed =
                        startCall(currentSession.join().close(), Comparators.min(operationTimeout, CLOSE_TIMEOUT));
            }
            // The channel must not be closed from inside one of its callbacks.
            sessionClosed.whenComplete((response, error) -> loop.trySubmit(() -> {
                channel.close();
                result.complete(null);
            }));
        });
    }

    private void applyInCurrentSession(EditRequest.Builder edit, CompletableFuture<EditOutcome> result) {
        if (isClosing) {
            result.completeExceptionally(Failures.createClientClosed());
            return;
        }
        getSession().whenComplete((session, error) -> {
            if (error != null) {
                result.completeExceptionally(Failures.unwrapError(error));
            } else if (!result.isDone()) {
                applyInSession(session, edit, result);
            }
        });
    }

    private void applyInSession(Session session, EditRequest.Builder edit, CompletableFuture<EditOutcome> result) {
        MetadataCall call = createEditCall(edit, operationTimeout.toNanos());
        if (edit.hasCreate() || edit.hasAppendPath()) {
            // Renewals would keep a lease forever that was granted without this client's knowledge.
            call.lateResultHandler = response -> abandonGrant(session, response.getEditResult());
        }
        result.whenComplete((value, error) -> {
            if (result.isCancelled()) {
                loop.trySubmit(() -> call.result.cancel(false));
            }
        });
        Consumer<EditResult> successHandler = value -> {
            if (!result.complete(new EditOutcome(session, value))) {
                abandonGrant(session, value);
            }
        };
        startEdit(session, call, result, successHandler, () -> applyInCurrentSession(edit, result));
    }

    /** Runs {@code expiredHandler} if the session is gone and the edit is known not to have been applied. */
    private static void startEdit(
            Session session,
            MetadataCall call,
            CompletableFuture<?> result,
            Consumer<EditResult> successHandler,
            Runnable expiredHandler) {
        if (session.isExpired()) {
            expiredHandler.run();
            return;
        }
        call.result.whenComplete((response, error) -> {
            if (error != null) {
                result.completeExceptionally(error);
            } else if (!response.hasFailure()) {
                successHandler.accept(response.getEditResult());
            } else if (!session.detectExpiry(response)) {
                result.completeExceptionally(LeaseFsException.fromFailure(response.getFailure()));
            } else if (call.attemptCount == 1) {
                expiredHandler.run();
            } else {
                result.completeExceptionally(LeaseFsException.create(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "the operation may or may not have taken effect: the session expired before its retry"));
            }
        });
        session.startEdit(call);
    }

    private void abandonGrant(Session session, EditResult result) {
        if (result.hasLease()) {
            abandonLease(session, result.getLease().getLease());
        }
    }

    private CompletableFuture<Session> getSession() {
        if (currentSession == null
                || currentSession.isCompletedExceptionally()
                || (currentSession.isDone() && currentSession.join().isExpired())) {
            var response = new CompletableFuture<MetadataResponse>();
            currentSession = response.thenApply(
                    value -> new Session(loop.getEventLoop(), channel, value.getSession(), expiryHandler));
            forwardResponse(
                    startCall(
                            MetadataRequest.newBuilder().setOpenSession(Empty.getDefaultInstance()), operationTimeout),
                    response);
        }
        return currentSession;
    }

    private CompletableFuture<MetadataResponse> startCall(MetadataRequest.Builder request, Duration timeout) {
        var call = new MetadataCall(request, timeout.toNanos(), new CompletableFuture<>());
        channel.startCall(call);
        return call.result;
    }

    private static MetadataCall createEditCall(EditRequest.Builder edit, long timeoutNanos) {
        return new MetadataCall(MetadataRequest.newBuilder().setEdit(edit), timeoutNanos, new CompletableFuture<>());
    }

    private static void forwardResponse(
            CompletableFuture<MetadataResponse> source, CompletableFuture<MetadataResponse> target) {
        source.whenComplete((response, error) -> {
            if (error != null) {
                target.completeExceptionally(error);
            } else if (response.hasFailure()) {
                target.completeExceptionally(LeaseFsException.fromFailure(response.getFailure()));
            } else {
                target.complete(response);
            }
        });
    }
}
