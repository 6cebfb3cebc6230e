package io.leasefs.client.metadata;

import io.leasefs.client.runtime.Deadline;
import io.leasefs.client.runtime.Failures;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.SessionGrant;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * One session at the metadata servers. It numbers edits, so that each takes effect once however often it is retried,
 * and renews itself, which keeps its leases. Confined to the metadata loop, except for its public methods.
 *
 * <p>While chunk servers renew the session at a leader with many clients, it skips two of three renewals, and an answered edit
 * counts as one. A quarter of the lease timeout remains even if their reports end at once.
 */
public final class Session {
    private static final int RENEWALS_PER_LEASE_TIMEOUT = 4;
    private static final int MAX_SKIPPED_INTERVAL_COUNT = RENEWALS_PER_LEASE_TIMEOUT - 2;
    private static final int MAX_QUEUED_EDIT_COUNT = 1 << 18;
    private static final int MAX_IDLE_RESPONSE_COUNT = 64;

    /** Completes after the expiry, once every pending edit is answered or a renewal interval has passed. */
    final CompletableFuture<Void> drainResult = new CompletableFuture<>();

    private final EventLoop loop;
    private final LeaderChannel channel;
    private final SessionGrant grant;
    private final Token token;
    private final Consumer<Session> idleHandler;
    private final AtomicInteger writerCount = new AtomicInteger();
    private final Consumer<Session> expiryHandler;

    /** In ascending order. */
    private final Set<Long> pendingRequestIds = new LinkedHashSet<>();

    /** In call order. */
    private final Set<MetadataCall> queuedEdits = new LinkedHashSet<>();

    private long lastRequestId;
    private long requestIdAtLastRenewal;

    /** The leader keeps the responses from this request id on. */
    private long firstRecordedRequestId = 1;

    private EventLoop.Timer renewalTimer;
    private boolean isRenewedByReports;

    /** The start of the latest renewal or edit that the leader has answered. */
    private long confirmedStartNanos = Long.MIN_VALUE;

    private boolean hasAddedChunks;
    private boolean isAdmitting;
    private boolean isClosed;
    private volatile boolean isExpired;

    /** {@code idleHandler} runs after each renewal interval without an edit or a writer, and may close the session. */
    Session(
            EventLoop loop,
            LeaderChannel channel,
            SessionGrant grant,
            Token token,
            Consumer<Session> expiryHandler,
            Consumer<Session> idleHandler) {
        this.token = token;
        this.idleHandler = idleHandler;
        this.loop = loop;
        this.channel = channel;
        this.grant = grant;
        this.expiryHandler = expiryHandler;
        this.renewalTimer = scheduleRenewal();
    }

    public long getChunkSizeBytes() {
        return grant.getChunkSizeBytes();
    }

    public Token getToken() {
        return token;
    }

    /** Reports the end of a writer whose lease this session was granted. */
    public void removeWriter() {
        writerCount.decrementAndGet();
    }

    void addWriter() {
        writerCount.incrementAndGet();
    }

    /** Returns whether the leader has reported that this session, and every lease of it, is gone. */
    public boolean isExpired() {
        return isExpired;
    }

    /** Sends an edit, as soon as the window of request ids has room for it. */
    void startEdit(MetadataCall call) {
        if (queuedEdits.size() >= MAX_QUEUED_EDIT_COUNT) {
            call.fail(LeaderChannel.createOverload(queuedEdits.size()));
            return;
        }
        queuedEdits.add(call);
        admitEdits();
        if (call.timeoutNanos != MetadataCall.NO_TIMEOUT && queuedEdits.contains(call)) {
            // The channel starts its own timeout only when it gets the edit.
            var deadline = new Deadline(loop, call.timeoutNanos, () -> failOverdueEdit(call));
            call.result.whenComplete((response, error) -> deadline.cancel());
        }
    }

    /** Stops the renewals, and returns the request that revokes the session's leases. */
    MetadataRequest.Builder close() {
        isClosed = true;
        renewalTimer.cancel();
        while (!queuedEdits.isEmpty()) {
            removeFirstQueuedEdit().fail(Failures.createClientClosed());
        }
        return MetadataRequest.newBuilder().setCloseSessionId(grant.getSessionId());
    }

    /** Returns whether {@code response} says that this session is gone, and records that. */
    boolean detectExpiry(MetadataResponse response) {
        // Revoking a token ends its sessions.
        ErrorCode code = response.getFailure().getCode();
        if (code != ErrorCode.SESSION_EXPIRED && code != ErrorCode.UNAUTHENTICATED) {
            return false;
        }
        if (!isExpired) {
            isExpired = true;
            renewalTimer.cancel();
            expiryHandler.accept(this);
            while (!queuedEdits.isEmpty()) {
                removeFirstQueuedEdit().result.complete(response);
            }
            scheduleDrainResult(pendingRequestIds.isEmpty() ? 0 : getRenewalIntervalNanos(grant));
        }
        return true;
    }

    private void failOverdueEdit(MetadataCall call) {
        queuedEdits.remove(call);
        call.fail(LeaseFsException.create(
                ErrorCode.TIMEOUT,
                "no metadata leader served the request within %s; it waited behind earlier edits of this client",
                Units.formatDuration(Duration.ofNanos(call.timeoutNanos))));
    }

    private MetadataCall removeFirstQueuedEdit() {
        MetadataCall call = queuedEdits.iterator().next();
        queuedEdits.remove(call);
        return call;
    }

    private void admitEdits() {
        if (isAdmitting) {
            return;
        }
        isAdmitting = true;
        while (!queuedEdits.isEmpty() && lastRequestId + 1 < getLowestPendingId() + Protocols.MAX_PENDING_EDITS) {
            sendEdit(removeFirstQueuedEdit());
        }
        isAdmitting = false;
    }

    private long getLowestPendingId() {
        return pendingRequestIds.isEmpty()
                ? lastRequestId + 1
                : pendingRequestIds.iterator().next();
    }

    private void sendEdit(MetadataCall call) {
        hasAddedChunks |= call.request.getEdit().hasAddChunks();
        long requestId = ++lastRequestId;
        pendingRequestIds.add(requestId);
        firstRecordedRequestId = getLowestPendingId();
        call.request
                .setToken(token.revealBytes())
                .getEditBuilder()
                .setSessionId(grant.getSessionId())
                .setRequestId(requestId)
                .setLowestPendingRequestId(getLowestPendingId());
        call.attemptPreparer = () ->
                call.request.getEditBuilder().setLowestPendingRequestId(Math.min(requestId, getLowestPendingId()));
        Consumer<MetadataResponse> lateResultHandler = call.lateResultHandler;
        if (lateResultHandler != null) {
            call.lateResultHandler = response -> {
                finishEdit(requestId);
                lateResultHandler.accept(response);
            };
        }
        long startNanos = loop.getNanoTime();
        call.result.whenComplete((response, error) -> {
            if (error == null && !response.hasFailure()) {
                confirmedStartNanos = Math.max(confirmedStartNanos, startNanos);
            }
            // The leader must keep the recorded result while the channel still retries the edit.
            if (error == null || lateResultHandler == null || !call.isPossiblyApplied()) {
                finishEdit(requestId);
            }
        });
        channel.startCall(call);
    }

    private void finishEdit(long requestId) {
        pendingRequestIds.remove(requestId);
        admitEdits();
        if (isExpired && pendingRequestIds.isEmpty()) {
            scheduleDrainResult(0);
        }
        if (!isExpired
                && !isClosed
                && pendingRequestIds.isEmpty()
                && lastRequestId - firstRecordedRequestId >= MAX_IDLE_RESPONSE_COUNT) {
            releaseResponses();
        }
    }

    /** Only a later edit releases recorded responses, so this sends one without effect: it abandons the lease of no file. */
    private void releaseResponses() {
        MetadataRequest.Builder request = MetadataRequest.newBuilder();
        request.getEditBuilder().setAbandon(FileLease.getDefaultInstance());
        sendEdit(new MetadataCall(request, MetadataCall.NO_TIMEOUT, new CompletableFuture<>()));
    }

    private void scheduleDrainResult(long delayNanos) {
        loop.schedule(delayNanos, () -> drainResult.complete(null));
    }

    static long getRenewalIntervalNanos(SessionGrant grant) {
        return Duration.ofMillis(grant.getLeaseTimeoutMillis()).toNanos() / RENEWALS_PER_LEASE_TIMEOUT;
    }

    private EventLoop.Timer scheduleRenewal() {
        long intervalNanos = getRenewalIntervalNanos(grant);
        return loop.schedule(intervalNanos - loop.getRandom().nextLong(intervalNanos / 4 + 1), this::renewSession);
    }

    private void renewSession() {
        if (lastRequestId == requestIdAtLastRenewal && pendingRequestIds.isEmpty() && writerCount.get() == 0) {
            idleHandler.accept(this);
        }
        if (isClosed) {
            return;
        }
        requestIdAtLastRenewal = lastRequestId;
        long startNanos = loop.getNanoTime();
        if (isRenewedByReports
                && startNanos - confirmedStartNanos <= MAX_SKIPPED_INTERVAL_COUNT * getRenewalIntervalNanos(grant)) {
            channel.recordSkippedRenewal();
            renewalTimer = scheduleRenewal();
            keepStandbyConnections();
            return;
        }
        var call = new MetadataCall(
                MetadataRequest.newBuilder().setToken(token.revealBytes()).setRenewSessionId(grant.getSessionId()),
                MetadataCall.NO_TIMEOUT,
                new CompletableFuture<>());
        call.result.whenComplete((response, error) -> {
            if (!isClosed && (error != null || !detectExpiry(response)) && !isExpired) {
                renewalTimer = scheduleRenewal();
                isRenewedByReports =
                        error == null && response.getIsRenewedByReports() && response.getPingIntervalMillis() > 0;
                if (error == null) {
                    confirmedStartNanos = Math.max(confirmedStartNanos, startNanos);
                    keepStandbyConnections();
                }
            }
        });
        channel.startCall(call);
    }

    private void keepStandbyConnections() {
        if (hasAddedChunks && writerCount.get() > 0) {
            channel.keepStandbyConnections();
        }
    }
}
