package io.leasefs.client.metadata;

import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request to the leader, across all of its attempts. */
final class MetadataCall {
    static final long NO_TIMEOUT = Long.MAX_VALUE;

    final MetadataRequest.Builder request;
    final long timeoutNanos;

    /** Completing this future from outside, by cancellation for example, stops the retries. */
    final CompletableFuture<MetadataResponse> result;

    /** If set, an edit that may have been applied is retried past its timeout, and its late result goes here. */
    @Nullable
    Consumer<MetadataResponse> lateResultHandler;

    /** Updates {@link #request} before each attempt. */
    Runnable attemptPreparer = () -> {};

    /** The id of the attempt in flight, or 0. */
    long callId;

    int attemptCount;
    long startNanos;
    long sendNanos;

    /**
     * For a late renewal: the wait after which it looks for another leader, or 0 if that random wait has not been
     * chosen yet.
     */
    long searchDelayNanos;

    MetadataCall(MetadataRequest.Builder request, long timeoutNanos, CompletableFuture<MetadataResponse> result) {
        this.request = request;
        this.timeoutNanos = timeoutNanos;
        this.result = result;
    }

    boolean isRenewal() {
        return request.hasRenewSessionId();
    }

    /** Returns whether the leader may hold the request until it has something to report. */
    boolean isLongPoll() {
        return request.getListChanges().hasCursor() && !request.getListChanges().getSkipsWait();
    }

    /** Returns the wait so far, without the time for which a healthy leader may hold the request. */
    long getOverdueNanos(long nowNanos) {
        return nowNanos - startNanos - (isLongPoll() ? Protocols.MAX_LONG_POLL_WAIT.toNanos() : 0);
    }

    /** Returns whether an attempt whose response is unknown may have changed the namespace. */
    boolean isPossiblyApplied() {
        return request.hasEdit() && attemptCount > 0;
    }

    /** Fails the call. If the edit may have been applied, the failure is {@code OUTCOME_UNKNOWN}. */
    void fail(LeaseFsException cause) {
        result.completeExceptionally(
                isPossiblyApplied()
                        ? LeaseFsException.create(
                                ErrorCode.OUTCOME_UNKNOWN,
                                "the operation may or may not have taken effect: %s",
                                cause.getMessage())
                        : cause);
    }
}
