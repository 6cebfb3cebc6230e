package io.leasefs.metadata.raft.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.protobuf.Message;
import io.leasefs.metadata.raft.transport.PeerResponse;
import org.junit.jupiter.api.Test;

class QuorumFilterTest {
    private static final Message APPEND_INDEX_8 = AppendEntriesRequest.newBuilder()
            .setTerm(3)
            .setPrevLogIndex(7)
            .addEntries(EntryMeta.getDefaultInstance())
            .buildPartial();

    private long commitIndex = 7;
    private final QuorumFilter filter = new QuorumFilter(() -> commitIndex, peer -> !peer.equals("learner"));

    private static Message createVoteRequest(long term) {
        return RequestVoteRequest.newBuilder().setTerm(term).buildPartial();
    }

    private static PeerResponse createGrant(Message request, long bootId, long restartToken) {
        Message body = request instanceof RequestVoteRequest
                ? RequestVoteResponse.newBuilder().setGranted(true).buildPartial()
                : AppendEntriesResponse.newBuilder().setSuccess(true).buildPartial();
        return new PeerResponse(body, bootId, restartToken);
    }

    /** Returns whether a grant is admitted, with the one repetition that a new token requires. */
    private boolean requestGrant(String peer, Message request, long bootId, long restartToken) {
        PeerResponse grant = createGrant(request, bootId, restartToken);
        filter.admitResponse(peer, request, filter.recordRequest(request), grant);
        return filter.admitResponse(peer, request, filter.recordRequest(request), grant);
    }

    @Test
    void refusesSecondVoteAfterRestartUntilFirstVoterConfirms() {
        assertThat(requestGrant("b", createVoteRequest(3), 1, 10)).isTrue();
        assertThat(requestGrant("c", createVoteRequest(3), 2, 20)).isFalse();
        assertThat(filter.getUnconfirmedPeers()).containsExactly("b");

        assertThat(requestGrant("b", createVoteRequest(3), 1, 10)).isTrue();
        assertThat(requestGrant("c", createVoteRequest(3), 2, 20)).isTrue();
    }

    @Test
    void failsOnlyTheElectionWhoseVoterRestarted() {
        assertThat(requestGrant("b", createVoteRequest(3), 1, 10)).isTrue();

        assertThat(requestGrant("b", createVoteRequest(3), 5, 50)).isFalse();
        assertThat(requestGrant("c", createVoteRequest(3), 2, 20)).isFalse();
        assertThat(requestGrant("c", createVoteRequest(4), 2, 20)).isTrue();
    }

    @Test
    void needsNoConfirmationOfDecidedGrants() {
        assertThat(requestGrant("d", createVoteRequest(3), 4, 40)).isTrue();
        assertThat(requestGrant("b", APPEND_INDEX_8, 1, 10)).isTrue();
        assertThat(requestGrant("c", APPEND_INDEX_8, 2, 20)).isFalse();

        commitIndex = 8;

        assertThat(requestGrant("c", APPEND_INDEX_8, 2, 20)).isTrue();
    }

    @Test
    void needsNoConfirmationFromLearner() {
        assertThat(requestGrant("learner", APPEND_INDEX_8, 1, 10)).isTrue();

        assertThat(requestGrant("c", APPEND_INDEX_8, 2, 20)).isTrue();
    }

    @Test
    void refusesDelayedGrantThatWasRequestedBeforeRestart() {
        assertThat(requestGrant("b", createVoteRequest(3), 1, 10)).isTrue();
        long requestEpoch = filter.recordRequest(APPEND_INDEX_8);
        assertThat(requestGrant("c", APPEND_INDEX_8, 2, 20)).isTrue();

        assertThat(filter.admitResponse("b", APPEND_INDEX_8, requestEpoch, createGrant(APPEND_INDEX_8, 1, 10)))
                .isFalse();
    }
}
