package io.leasefs.metadata.raft.consensus;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.protobuf.Message;
import io.leasefs.metadata.raft.transport.PeerResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Keeps a candidate or leader from completing a majority with a grant, meaning a vote or an acknowledgement of entries,
 * that its sender has forgotten.
 *
 * <p>With more than three members, a restarted member's {@link VoteGate} can open without this member's answer. Its
 * floors then miss a majority whose other grants come after its probes. Such a later grant carries a new restart token.
 * Every new token therefore begins an epoch, in which no response is admitted until each sender of an undecided grant
 * has answered with an unchanged boot id. If one never does, the election fails or the leader steps down.
 *
 * <p>The class performs no I/O and reads no clock. Any thread may call it.
 */
final class QuorumFilter {
    private static final long NO_BALLOT = -1;

    private final LongSupplier commitIndex;
    private final Predicate<String> isMember;
    private final Map<String, PeerState> statesByPeer = new HashMap<>();
    private long epoch;
    private long currentBallot;

    private static final class PeerState {
        long restartToken;
        /** The last acknowledged log index in the current ballot, or the maximum value for a vote. */
        long grantedIndex;

        long grantBootId;
        long confirmedEpoch;
    }

    /** @param isMember is false for the address of a learner or a removed server, whose grants complete no majority */
    QuorumFilter(LongSupplier commitIndex, Predicate<String> isMember) {
        this.isMember = isMember;
        this.commitIndex = commitIndex;
    }

    /** Returns the epoch in which {@code request} is sent. */
    synchronized long recordRequest(Message request) {
        if (getBallot(request) > currentBallot) {
            currentBallot = getBallot(request);
            statesByPeer.values().forEach(state -> state.grantedIndex = 0);
        }
        return epoch;
    }

    /** Returns whether JRaft may count {@code response}. If not, the request may be repeated. */
    synchronized boolean admitResponse(String peerAddress, Message request, long requestEpoch, PeerResponse response) {
        PeerState state = statesByPeer.computeIfAbsent(peerAddress, _ -> new PeerState());
        if (state.restartToken != response.restartToken()) {
            state.restartToken = response.restartToken();
            epoch++;
        }
        if (requestEpoch == epoch && state.grantBootId == response.bootId()) {
            state.confirmedEpoch = epoch;
        }
        // JRaft counts no response of an earlier ballot.
        if (getBallot(request) != currentBallot) {
            return true;
        }
        if (requestEpoch != epoch || !getUnconfirmedPeers().isEmpty()) {
            return false;
        }
        state.grantedIndex = Math.max(state.grantedIndex, getGrantedIndex(request, response.body()));
        state.grantBootId = response.bootId();
        state.confirmedEpoch = epoch;
        return true;
    }

    /** Returns the senders of undecided grants that have not answered with the same boot id in this epoch. */
    synchronized List<String> getUnconfirmedPeers() {
        long decidedIndex = commitIndex.getAsLong();
        return statesByPeer.entrySet().stream()
                .filter(entry ->
                        entry.getValue().grantedIndex > decidedIndex && entry.getValue().confirmedEpoch != epoch)
                .map(Map.Entry::getKey)
                .filter(isMember)
                .toList();
    }

    /** Numbers the phases in which grants are counted: each term's election, then its replication. */
    private static long getBallot(Message request) {
        return switch (request) {
            case RequestVoteRequest vote when !vote.getPreVote() -> 2 * vote.getTerm();
            case AppendEntriesRequest append -> 2 * append.getTerm() + 1;
            default -> NO_BALLOT;
        };
    }

    private static long getGrantedIndex(Message request, Message response) {
        if (request instanceof AppendEntriesRequest append
                && append.getEntriesCount() > 0
                && response instanceof AppendEntriesResponse result
                && result.getSuccess()) {
            return append.getPrevLogIndex() + append.getEntriesCount();
        }
        return response instanceof RequestVoteResponse vote && vote.getGranted() ? Long.MAX_VALUE : 0;
    }
}
