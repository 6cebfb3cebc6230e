package io.leasefs.metadata.raft.transport;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import io.leasefs.metadata.raft.RaftSettings;
import io.leasefs.metadata.wire.MemberMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Requests to one other member, each a unary gRPC call. Any thread may send. */
public final class PeerChannel {
    private static final Logger logger = LoggerFactory.getLogger(PeerChannel.class);

    /** JRaft forgets its outstanding appends after a failure, and sends new ones. */
    private static final int MAX_QUEUED_APPEND_COUNT = 3 * RaftSettings.MAX_PIPELINED_APPEND_COUNT;

    private static final int MAX_SINGLE_FRAME_BYTES = 16_000;
    private static final int MAX_OUTSTANDING_HEARTBEAT_COUNT = 128;
    // Every read barrier sends a heartbeat, and every call to a dead member is a connection attempt.
    private static final long HEARTBEAT_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final String address;
    private final Function<String, ManagedChannel> channelFactory;
    private final Object channelLock = new Object();
    private volatile ManagedChannel channel;
    private long nextReconnectNanos = System.nanoTime();
    private boolean isClosed;
    private final RestartTracker restartTracker;
    private final Semaphore heartbeatPermits = new Semaphore(MAX_OUTSTANDING_HEARTBEAT_COUNT);
    private final Semaphore appendPermits = new Semaphore(MAX_QUEUED_APPEND_COUNT);
    private volatile long lastFailureNanos = System.nanoTime() - HEARTBEAT_BACKOFF_NANOS;
    private CompletableFuture<?> awaitedAppend = CompletableFuture.completedFuture(null);
    private long awaitedAppendTerm;
    private volatile int logFormatVersion;
    private volatile long appendResumeNanos = System.nanoTime();
    private volatile long lastRoundTripNanos;
    private volatile long roundTripNanos;
    private volatile long answeredStartNanos = System.nanoTime();

    public PeerChannel(String address, Function<String, ManagedChannel> channelFactory, RestartTracker restartTracker) {
        this.address = address;
        this.channelFactory = channelFactory;
        this.restartTracker = restartTracker;
        channel = channelFactory.apply(address);
    }

    public CompletableFuture<PeerResponse> sendRequest(Message request, long timeoutMillis) {
        MemberMessage message = restartTracker.encodeMessage(request, address);
        if (!(request instanceof AppendEntriesRequest append)) {
            return startCall(message, timeoutMillis);
        }
        if (MemberMessages.isHeartbeat(append)) {
            if (System.nanoTime() - lastFailureNanos < HEARTBEAT_BACKOFF_NANOS) {
                return CompletableFuture.failedFuture(new IOException("the member is unreachable"));
            }
            return limitCalls(heartbeatPermits, () -> sendHeartbeat(message, timeoutMillis));
        }
        return limitCalls(appendPermits, () -> enqueueAppend(append.getTerm(), message, timeoutMillis));
    }

    /** Returns the highest log format version that the member can apply, by its latest response, or 0. */
    public int getLogFormatVersion() {
        return logFormatVersion;
    }

    /** Returns the shorter round trip of the last two heartbeats, so that one pause does not count. */
    public long getRoundTripNanos() {
        return roundTripNanos;
    }

    /** Returns the time since the start of the last heartbeat that was answered. */
    public long getResponseAgeNanos() {
        return System.nanoTime() - answeredStartNanos;
    }

    /** Fails the heartbeats and appends of the next {@code duration}, also those that are queued now. */
    public void suspendAppends(Duration duration) {
        appendResumeNanos = System.nanoTime() + duration.toNanos();
    }

    public void closeChannel() {
        synchronized (channelLock) {
            isClosed = true;
        }
        channel.shutdownNow();
    }

    /** Resolves the address again. A healthy connection to the wrong server would otherwise last forever. */
    private void reconnectChannel(WrongMemberException cause) {
        ManagedChannel wrongChannel;
        synchronized (channelLock) {
            if (isClosed || System.nanoTime() - nextReconnectNanos < 0) {
                return;
            }
            nextReconnectNanos = System.nanoTime() + RECONNECT_INTERVAL_NANOS;
            wrongChannel = channel;
            channel = channelFactory.apply(address);
        }
        logger.warn("Reconnecting, because {}", cause.getMessage());
        wrongChannel.shutdownNow();
    }

    /**
     * Starts the appends of a term in order, each once the large ones before it have succeeded. HTTP/2 interleaves the frames of
     * concurrent calls, so an append would overtake one of several frames, and the follower rejects one that comes early.
     */
    private synchronized CompletableFuture<PeerResponse> enqueueAppend(
            long term, MemberMessage message, long timeoutMillis) {
        if (awaitedAppend.isDone() || term != awaitedAppendTerm) {
            awaitedAppend = CompletableFuture.completedFuture(null);
        }
        CompletableFuture<CompletableFuture<PeerResponse>> start =
                awaitedAppend.thenApply(_ -> startAppend(message, timeoutMillis));
        CompletableFuture<PeerResponse> response = start.thenCompose(call -> call);
        awaitedAppend = message.getSerializedSize() > MAX_SINGLE_FRAME_BYTES ? response : start;
        awaitedAppendTerm = term;
        return response;
    }

    private CompletableFuture<PeerResponse> sendHeartbeat(MemberMessage message, long timeoutMillis) {
        long startNanos = System.nanoTime();
        return startAppend(message, Math.max(timeoutMillis, RaftSettings.QUORUM_TIMEOUT_MILLIS))
                .whenComplete((_, failure) -> {
                    long elapsedNanos = failure == null ? System.nanoTime() - startNanos : 0;
                    roundTripNanos = Math.min(lastRoundTripNanos, elapsedNanos);
                    lastRoundTripNanos = elapsedNanos;
                    if (failure == null) {
                        answeredStartNanos = startNanos;
                    }
                });
    }

    private CompletableFuture<PeerResponse> startAppend(MemberMessage message, long timeoutMillis) {
        return System.nanoTime() - appendResumeNanos < 0
                ? CompletableFuture.failedFuture(new IOException("this leader is giving way"))
                : startCall(message, timeoutMillis);
    }

    private static CompletableFuture<PeerResponse> limitCalls(
            Semaphore permits, Supplier<CompletableFuture<PeerResponse>> call) {
        if (!permits.tryAcquire()) {
            return CompletableFuture.failedFuture(new IOException("too many outstanding requests"));
        }
        return call.get().whenComplete((_, _) -> permits.release());
    }

    private CompletableFuture<PeerResponse> startCall(MemberMessage message, long timeoutMillis) {
        var response = new CompletableFuture<PeerResponse>();
        CallOptions options = CallOptions.DEFAULT
                .withDeadlineAfter(timeoutMillis, TimeUnit.MILLISECONDS)
                .withExecutor(MoreExecutors.directExecutor());
        // In the context of an inbound call, the end of that call would cancel this one.
        Context.ROOT.run(() -> ClientCalls.asyncUnaryCall(
                channel.newCall(MemberMessages.EXCHANGE_METHOD, options), message, new ResponseObserver(response)));
        return response;
    }

    private final class ResponseObserver implements StreamObserver<MemberMessage> {
        private final CompletableFuture<PeerResponse> response;

        ResponseObserver(CompletableFuture<PeerResponse> response) {
            this.response = response;
        }

        @Override
        public void onNext(MemberMessage message) {
            try {
                MemberMessages.checkRelease(message, "metadata server " + address);
                // A host name can resolve to another member's IP address, and all members share one certificate name.
                if (!message.getMemberAddress().equals(address)) {
                    throw new WrongMemberException(address, message.getMemberAddress());
                }
                logFormatVersion = message.getLogFormatVersion();
                response.complete(new PeerResponse(
                        MemberMessages.decodeMessage(message), message.getBootId(), message.getRestartToken()));
            } catch (WrongMemberException e) {
                lastFailureNanos = System.nanoTime();
                response.completeExceptionally(e);
                reconnectChannel(e);
            } catch (IOException e) {
                lastFailureNanos = System.nanoTime();
                logger.warn("Ignoring a response of metadata server {}: {}", address, e.getMessage());
                response.completeExceptionally(e);
            }
        }

        @Override
        public void onError(Throwable failure) {
            lastFailureNanos = System.nanoTime();
            response.completeExceptionally(failure);
        }

        @Override
        public void onCompleted() {
            if (!response.isDone()) {
                response.completeExceptionally(new IOException("the call ended without a response"));
            }
        }
    }
}
