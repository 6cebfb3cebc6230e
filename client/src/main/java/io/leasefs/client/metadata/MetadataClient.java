package io.leasefs.client.metadata;

import com.google.common.collect.Comparators;
import io.leasefs.client.runtime.ClientLoop;
import io.leasefs.client.runtime.Failures;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.EditResult;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.Pipeline;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The client's access to the metadata servers. Any thread may call it. Futures complete on the metadata loop, and
 * fail with a {@link LeaseFsException} if the response holds a failure.
 */
public final class MetadataClient {
    private static final Duration DIRECT_CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(3);

    /** The result of an edit, the session that holds any lease that it granted, and a pipeline for that lease, which may have no members. */
    public record EditOutcome(Session session, EditResult result, Pipeline firstPipeline) {}

    private final ClientLoop loop;
    private final Network network;
    private final Duration operationTimeout;
    private final Consumer<Session> expiryHandler;
    private final LeaderChannel channel;
    private final Token token;
    private final boolean closesIdleSession;

    /** Shared with every view, like the channel. */
    private final Map<Token, SessionFuture> sessionsByToken;

    /** The expired sessions whose refused edits may still move to the next session. */
    private final Map<Token, Session> drainingSessionsByToken;

    private final AtomicBoolean isClosing;
    private final AtomicLong editCount;

    /** Creates a client that calls {@code expiryHandler} on {@code loop} when a session's leases are gone. */
    public MetadataClient(
            ClientLoop loop,
            Network network,
            List<String> addresses,
            Token token,
            Duration operationTimeout,
            Consumer<Session> expiryHandler) {
        this.loop = loop;
        this.network = network;
        this.operationTimeout = operationTimeout;
        this.expiryHandler = expiryHandler;
        this.channel = new LeaderChannel(loop.getEventLoop(), network, addresses, token);
        this.token = token;
        this.closesIdleSession = false;
        this.sessionsByToken = new LinkedHashMap<>();
        this.drainingSessionsByToken = new LinkedHashMap<>();
        this.isClosing = new AtomicBoolean();
        this.editCount = new AtomicLong();
    }

    private MetadataClient(MetadataClient parent, Token token) {
        this.loop = parent.loop;
        this.network = parent.network;
        this.operationTimeout = parent.operationTimeout;
        this.expiryHandler = parent.expiryHandler;
        this.channel = parent.channel;
        this.token = token;
        this.closesIdleSession = true;
        this.sessionsByToken = parent.sessionsByToken;
        this.drainingSessionsByToken = parent.drainingSessionsByToken;
        this.isClosing = parent.isClosing;
        this.editCount = parent.editCount;
    }

    /** Returns a view that sends {@code callerToken}. Each token has one session, which ends when it is idle. */
    public MetadataClient withToken(Token callerToken) {
        return callerToken.equals(token) ? this : new MetadataClient(this, callerToken);
    }

    /** Sends an idempotent request to the leader. Cancelling the future stops its retries. */
    public CompletableFuture<MetadataResponse> callLeader(MetadataRequest.Builder request) {
        return loop.submit(result -> {
            if (request.hasAdmin()) {
                request.setCommandId(loop.getEventLoop().getRandom().nextLong() | 1);
            }
            CompletableFuture<MetadataResponse> response = startCall(request, operationTimeout);
            forwardResponse(response, result);
            result.whenComplete((value, error) -> {
                if (result.isCancelled()) {
                    loop.trySubmit(() -> response.cancel(false));
                }
            });
        });
    }

    /** Returns whether calls have found no responsive leader for longer than a failover takes. */
    public boolean isLeaderAbsent() {
        return channel.isLeaderAbsent();
    }

    /** Sends a request to the server at {@code address}, once. */
    public CompletableFuture<MetadataResponse> callServer(String address, MetadataRequest.Builder request) {
        return loop.submit(result -> {
            var response = new CompletableFuture<MetadataResponse>();
            forwardResponse(response, result);
            new DirectCall(loop, network, address, Comparators.min(operationTimeout, DIRECT_CALL_TIMEOUT), response)
                    .sendRequest(request.setToken(token.revealBytes()));
        });
    }

    /**
     * Applies an edit exactly once, in the current session or a new one. If the future was cancelled or timed out,
     * a lease that the edit grants is abandoned.
     */
    public CompletableFuture<EditOutcome> applyEdit(EditRequest.Builder edit) {
        return applyEdit(MetadataRequest.newBuilder().setEdit(edit).build());
    }

    /** Like {@link #applyEdit(EditRequest.Builder)}, for a request that may have a {@code first_allocation}. */
    public CompletableFuture<EditOutcome> applyEdit(MetadataRequest request) {
        return loop.submit(result -> applyInCurrentSession(editCount.getAndIncrement(), request, result));
    }

    /**
     * Applies a writer's edit exactly once. Fails with {@code LEASE_LOST} if {@code session} is gone.
     *
     * @param hasTimeout false retries without limit
     */
    public CompletableFuture<EditResult> applyLeaseEdit(Session session, EditRequest.Builder edit, boolean hasTimeout) {
        return loop.submit(result -> {
            MetadataCall call = createEditCall(
                    MetadataRequest.newBuilder().setEdit(edit),
                    hasTimeout ? operationTimeout.toNanos() : MetadataCall.NO_TIMEOUT);
            startEdit(
                    session,
                    call,
                    result,
                    response -> result.complete(response.getEditResult()),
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
                ErrorCode.LEASE_LOST,
                "the lease was lost, because the client's session expired before it was renewed, or its token was revoked");
    }

    /** Closes the sessions, which revokes their leases, and fails every pending call. Waits only briefly for a leader. */
    public CompletableFuture<Void> close() {
        return loop.submit(result -> {
            isClosing.set(true);
            CompletableFuture<Void> sessionsClosed =
                    CompletableFuture.allOf(List.copyOf(sessionsByToken.values()).stream()
                            .map(session -> session.result)
                            .filter(CompletableFuture::isDone)
                            .map(session -> closeSession(session.join()))
                            .toArray(CompletableFuture[]::new));
            // The channel must not be closed from inside one of its callbacks.
            sessionsClosed.whenComplete((response, error) -> loop.trySubmit(() -> {
                channel.close();
                result.complete(null);
            }));
        });
    }

    private void applyInCurrentSession(long editIndex, MetadataRequest request, CompletableFuture<EditOutcome> result) {
        if (isClosing.get()) {
            result.completeExceptionally(Failures.createClientClosed());
            return;
        }
        getSession().addCallback(editIndex, (session, error) -> {
            if (error != null) {
                result.completeExceptionally(Failures.unwrapError(error));
            } else if (!result.isDone()) {
                applyInSession(session, editIndex, request, result);
            }
        });
    }

    private void applyInSession(
            Session session, long editIndex, MetadataRequest request, CompletableFuture<EditOutcome> result) {
        MetadataCall call = createEditCall(request.toBuilder(), operationTimeout.toNanos());
        EditRequest edit = request.getEdit();
        if (edit.hasCreate() || edit.hasAppendPath() || edit.hasResumeUpload()) {
            // The edit may have granted a lease although its caller got no result. The session's renewals would keep
            // that lease forever, so it is abandoned.
            call.lateResultHandler = response -> abandonGrant(session, response.getEditResult());
        }
        result.whenComplete((value, error) -> {
            if (result.isCancelled()) {
                loop.trySubmit(() -> call.result.cancel(false));
            }
        });
        Consumer<MetadataResponse> successHandler = response -> {
            EditResult value = response.getEditResult();
            if (!result.complete(new EditOutcome(session, value, response.getFirstPipeline()))) {
                abandonGrant(session, value);
            } else if (value.hasLease()) {
                session.addWriter();
            }
        };
        startEdit(session, call, result, successHandler, () -> applyInCurrentSession(editIndex, request, result));
    }

    /** Runs {@code expiredHandler} if the session is gone and the edit is known not to have been applied. */
    private void startEdit(
            Session session,
            MetadataCall call,
            CompletableFuture<?> result,
            Consumer<MetadataResponse> successHandler,
            Runnable expiredHandler) {
        if (session.isExpired()) {
            expiredHandler.run();
            return;
        }
        call.result.whenComplete((response, error) -> {
            if (error != null) {
                result.completeExceptionally(error);
            } else if (response.getEditResult().getUnfencedChunksCount() > 0) {
                abandonGrant(session, response.getEditResult());
                result.completeExceptionally(LeaseFsException.create(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "the open file was deleted or replaced, but its writer may still have flushes acknowledged,"
                                + " because none of its chunk servers has answered the metadata leader"));
            } else if (!response.hasFailure()) {
                successHandler.accept(response);
            } else if (!session.detectExpiry(response)) {
                result.completeExceptionally(LeaseFsException.fromFailure(response.getFailure()));
            } else if (call.attemptCount <= 1) {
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

    /** Invariant: {@code sessionsByToken} holds no session that failed to open, expired or was closed. */
    private SessionFuture getSession() {
        SessionFuture currentSession = sessionsByToken.get(token);
        if (currentSession != null) {
            return currentSession;
        }
        var session = new SessionFuture();
        sessionsByToken.put(token, session);
        var response = new CompletableFuture<MetadataResponse>();
        response.whenComplete((value, error) -> {
            if (error != null) {
                sessionsByToken.remove(token);
                session.result.completeExceptionally(error);
                return;
            }
            session.result.complete(new Session(
                    loop.getEventLoop(),
                    channel,
                    value.getSession(),
                    token,
                    expiredSession -> {
                        sessionsByToken.remove(token, session);
                        drainingSessionsByToken.put(token, expiredSession);
                        expiredSession.drainResult.thenRun(() -> drainingSessionsByToken.remove(token));
                        expiryHandler.accept(expiredSession);
                    },
                    closesIdleSession ? this::closeSession : idleSession -> {}));
        });
        Session drainingSession = drainingSessionsByToken.get(token);
        if (drainingSession == null) {
            requestSession(response);
        } else {
            drainingSession.drainResult.thenRun(() -> requestSession(response));
        }
        return session;
    }

    private void requestSession(CompletableFuture<MetadataResponse> response) {
        forwardResponse(
                startCall(MetadataRequest.newBuilder().setOpenSession(Empty.getDefaultInstance()), operationTimeout),
                response);
    }

    private CompletableFuture<MetadataResponse> closeSession(Session session) {
        sessionsByToken.remove(session.getToken());
        return withToken(session.getToken())
                .startCall(session.close(), Comparators.min(operationTimeout, CLOSE_TIMEOUT));
    }

    private CompletableFuture<MetadataResponse> startCall(MetadataRequest.Builder request, Duration timeout) {
        var call =
                new MetadataCall(request.setToken(token.revealBytes()), timeout.toNanos(), new CompletableFuture<>());
        channel.startCall(call);
        return call.result;
    }

    private static MetadataCall createEditCall(MetadataRequest.Builder request, long timeoutNanos) {
        return new MetadataCall(request, timeoutNanos, new CompletableFuture<>());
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
