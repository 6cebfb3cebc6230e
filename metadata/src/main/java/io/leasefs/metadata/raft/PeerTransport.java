package io.leasefs.metadata.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.protobuf.Message;
import io.leasefs.metadata.wire.ProbeRequest;
import io.leasefs.metadata.wire.ProbeResponse;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** A member's outbound requests, filtered by its vote gate. Any thread may send. */
final class PeerTransport implements AutoCloseable {
    private static final long PROBE_TIMEOUT_MILLIS = 2000;

    private final VoteGate gate;
    private final PreVoteArbiter arbiter;
    private final ImmutableMap<String, PeerChannel> channelsByAddress;

    PeerTransport(MemberContext context, VoteGate gate, PreVoteArbiter arbiter) {
        this.arbiter = arbiter;
        this.gate = gate;
        channelsByAddress = Maps.toMap(
                context.getPeerAddresses(),
                address -> new PeerChannel(context.channelFactory().apply(address)));
    }

    CompletableFuture<Message> sendRequest(String address, Message request, long timeoutMillis) {
        PeerChannel channel = channelsByAddress.get(address);
        if (channel == null) {
            return CompletableFuture.failedFuture(new IOException(address + " is not a member"));
        }
        // A member that cannot win an election has no leader's requests to send, so only votes need the gate.
        if (request instanceof RequestVoteRequest vote && !MemberMessages.passesGate(vote, gate)) {
            return CompletableFuture.failedFuture(new IOException("the vote gate forbids this candidacy"));
        }
        if (request instanceof RequestVoteRequest vote
                && vote.getPreVote()
                && !arbiter.tryStartCandidacy(
                        vote.getServerId(), MemberMessages.getCandidatePosition(vote), System.nanoTime())) {
            return CompletableFuture.failedFuture(new IOException("this member supports another candidate"));
        }
        return channel.sendRequest(request, timeoutMillis);
    }

    CompletableFuture<ProbeResponse> probePeer(String address) {
        return sendRequest(address, ProbeRequest.getDefaultInstance(), PROBE_TIMEOUT_MILLIS)
                .thenApply(ProbeResponse.class::cast);
    }

    @Override
    public void close() {
        channelsByAddress.values().forEach(PeerChannel::closeChannel);
    }
}
