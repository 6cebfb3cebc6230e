package io.leasefs.metadata.raft.consensus;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.common.collect.Maps;
import com.google.protobuf.Message;
import io.leasefs.metadata.raft.MemberContext;
import io.leasefs.metadata.raft.jraft.ElectionBackoff;
import io.leasefs.metadata.raft.transport.MemberMessages;
import io.leasefs.metadata.raft.transport.PeerChannel;
import io.leasefs.metadata.raft.transport.RestartTracker;
import io.leasefs.metadata.wire.ProbeRequest;
import io.leasefs.metadata.wire.ProbeResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A member's outbound requests, filtered by its vote gate, and their responses. Any thread may send. */
final class PeerTransport implements AutoCloseable {
    private static final long PROBE_TIMEOUT_MILLIS = 2000;
    private static final long CONFIRMATION_TIMEOUT_MILLIS = 20;
    private static final int MAX_ATTEMPT_COUNT = 8;

    private final VoteGate gate;
    private final QuorumFilter quorumFilter;
    private final PreVoteArbiter arbiter;
    private final Function<String, PeerChannel> channelFactory;
    private final Map<String, PeerChannel> channelsByAddress = new HashMap<>();

    /** Separate connections, because unacknowledged appends fill the congestion window of the others. */
    private final Map<String, PeerChannel> noticeChannelsByAddress = new HashMap<>();

    private final Map<String, Long> preVoteTermsByAddress = new ConcurrentHashMap<>();
    private final AtomicInteger awaitedVoteCount = new AtomicInteger();
    private volatile BooleanSupplier isCandidacyDeferred = () -> false;
    private volatile int congestionTimeoutMillis;
    private boolean isClosed;

    PeerTransport(
            MemberContext context,
            VoteGate gate,
            PreVoteArbiter arbiter,
            RestartTracker restartTracker,
            QuorumFilter quorumFilter) {
        this.quorumFilter = quorumFilter;
        this.arbiter = arbiter;
        this.gate = gate;
        channelFactory = address -> new PeerChannel(address, context.channelFactory(), restartTracker);
    }

    /** Withholds this member's pre-votes while {@code condition} holds. */
    void deferCandidacyWhile(BooleanSupplier condition) {
        isCandidacyDeferred = condition;
    }

    private synchronized @Nullable PeerChannel findChannel(Map<String, PeerChannel> channels, String address) {
        return isClosed ? null : channels.computeIfAbsent(address, channelFactory);
    }

    synchronized int getLogFormatVersion(String address) {
        PeerChannel channel = channelsByAddress.get(address);
        return channel == null ? 0 : channel.getLogFormatVersion();
    }

    synchronized long getRoundTripNanos(String address) {
        PeerChannel channel = channelsByAddress.get(address);
        return channel == null ? 0 : channel.getRoundTripNanos();
    }

    synchronized long getResponseAgeNanos(String address) {
        PeerChannel channel = channelsByAddress.get(address);
        return channel == null ? 0 : channel.getResponseAgeNanos();
    }

    /** Returns the lower limit on all timeouts of this leader, or 0. */
    int getCongestionTimeoutMillis() {
        return congestionTimeoutMillis;
    }

    void setCongestionTimeoutMillis(int timeoutMillis) {
        congestionTimeoutMillis = timeoutMillis;
    }

    /** Sends {@code notice} past any queued appends, and ignores the response. */
    void sendNotice(String address, ProbeRequest notice) {
        PeerChannel channel = findChannel(noticeChannelsByAddress, address);
        if (channel != null) {
            var _ = channel.sendRequest(notice, CongestionDetector.MAX_TIMEOUT_MILLIS);
        }
    }

    synchronized void suspendAppends(Duration duration) {
        channelsByAddress.values().forEach(channel -> channel.suspendAppends(duration));
    }

    /** Closes the channels to the selected addresses. A later request opens one again. */
    void closeChannels(Predicate<String> isSelected) {
        List<PeerChannel> removedChannels = new ArrayList<>();
        synchronized (this) {
            for (Map<String, PeerChannel> channels : List.of(channelsByAddress, noticeChannelsByAddress)) {
                Map<String, PeerChannel> otherChannels = Maps.filterKeys(channels, isSelected::test);
                removedChannels.addAll(otherChannels.values());
                otherChannels.clear();
            }
        }
        removedChannels.forEach(PeerChannel::closeChannel);
    }

    CompletableFuture<Message> sendRequest(String address, Message request, long timeoutMillis) {
        PeerChannel channel = findChannel(channelsByAddress, address);
        if (channel == null) {
            return CompletableFuture.failedFuture(new IOException("the member has stopped"));
        }
        // A member that cannot win an election has no leader's requests to send, so only votes need the gate.
        if (request instanceof RequestVoteRequest vote && !gate.allowsVoteRequest(vote)) {
            return CompletableFuture.failedFuture(new IOException("the vote gate forbids this candidacy"));
        }
        if (request instanceof RequestVoteRequest vote && vote.getPreVote() && isCandidacyDeferred.getAsBoolean()) {
            return CompletableFuture.failedFuture(new IOException("this member defers its candidacy"));
        }
        if (request instanceof RequestVoteRequest vote
                && vote.getPreVote()
                && !arbiter.tryStartCandidacy(vote.getServerId(), LogPosition.fromCandidate(vote), System.nanoTime())) {
            return CompletableFuture.failedFuture(new IOException("this member supports another candidate"));
        }
        return switch (request) {
            case RequestVoteRequest vote -> requestVote(address, channel, vote);
            case GetFileRequest _ ->
                sendUntilAdmitted(address, channel, request, timeoutMillis, 1).thenApply(PeerTransport::mapReadError);
            default ->
                sendUntilAdmitted(address, channel, request, Math.max(timeoutMillis, congestionTimeoutMillis), 1);
        };
    }

    /** Returns whether a member that has granted this one's pre-vote, and so is alive, has yet to answer for its vote. */
    boolean isAwaitingVote() {
        return awaitedVoteCount.get() > 0;
    }

    /** JRaft's deadline is the shortest election timeout. MemberNode ignores a grant that has become obsolete. */
    private CompletableFuture<Message> requestVote(String address, PeerChannel channel, RequestVoteRequest request) {
        if (request.getPreVote()) {
            return sendUntilAdmitted(address, channel, request, PROBE_TIMEOUT_MILLIS, 1)
                    .thenApply(response -> {
                        if (response instanceof RequestVoteResponse vote && vote.getGranted()) {
                            preVoteTermsByAddress.put(address, request.getTerm());
                        }
                        return response;
                    });
        }
        int awaitedCount = preVoteTermsByAddress.remove(address, request.getTerm()) ? 1 : 0;
        awaitedVoteCount.addAndGet(awaitedCount);
        return sendUntilAdmitted(address, channel, request, ElectionBackoff.MAX_TIMEOUT_MILLIS, 1)
                .whenComplete((_, _) -> awaitedVoteCount.addAndGet(-awaitedCount));
    }

    /** JRaft would take the leader's read error for a failure of this member's disk, and stop the member. */
    private static Message mapReadError(Message response) {
        return MemberMessages.isDiskError(response)
                ? ((ErrorResponse) response)
                        .toBuilder()
                                .setErrorCode(RaftError.EINTERNAL.getNumber())
                                .build()
                : response;
    }

    private CompletableFuture<Message> sendUntilAdmitted(
            String address, PeerChannel channel, Message request, long timeoutMillis, int attemptCount) {
        long epoch = quorumFilter.recordRequest(request);
        return channel.sendRequest(request, timeoutMillis).thenCompose(response -> {
            if (quorumFilter.admitResponse(address, request, epoch, response)) {
                return CompletableFuture.completedFuture(response.body());
            }
            if (attemptCount == MAX_ATTEMPT_COUNT) {
                return CompletableFuture.failedFuture(new IOException("members %s may have forgotten an undecided grant"
                        .formatted(quorumFilter.getUnconfirmedPeers())));
            }
            return CompletableFuture.allOf(quorumFilter.getUnconfirmedPeers().stream()
                            .map(this::probePeer)
                            .toArray(CompletableFuture<?>[]::new))
                    .orTimeout(CONFIRMATION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                    .exceptionally(_ -> null)
                    .thenCompose(_ -> sendUntilAdmitted(address, channel, request, timeoutMillis, attemptCount + 1));
        });
    }

    CompletableFuture<ProbeResponse> probePeer(String address) {
        return probePeer(address, ProbeRequest.getDefaultInstance());
    }

    CompletableFuture<ProbeResponse> probePeer(String address, ProbeRequest request) {
        return sendRequest(address, request, PROBE_TIMEOUT_MILLIS).thenApply(ProbeResponse.class::cast);
    }

    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
        }
        closeChannels(_ -> true);
    }
}
