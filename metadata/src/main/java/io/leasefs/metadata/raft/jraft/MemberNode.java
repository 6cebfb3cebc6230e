package io.leasefs.metadata.raft.jraft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcResponseClosure;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.util.RepeatedTimer;
import com.alipay.sofa.jraft.util.Utils;
import com.google.protobuf.Message;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** JRaft's node, with corrections to its behavior during an election, a membership change and an image download. */
public final class MemberNode extends NodeImpl {
    private final RaftMetaStorage termStorage;
    private final ElectionBackoff backoff = new ElectionBackoff();
    private final AtomicInteger pendingVoteCount = new AtomicInteger();
    private volatile long votedTerm;
    private volatile long ballotDeadlineMillis;

    public MemberNode(String groupId, PeerId peerId, RaftMetaStorage termStorage) {
        super(groupId, peerId);
        this.termStorage = termStorage;
    }

    /** JRaft exposes neither the term of the last entry in memory nor a follower's membership. */
    public LogManager getLogManager() {
        return (LogManager) RaftInternals.LOG_MANAGER.get(this);
    }

    /** Unlike {@link #getLastCommittedIndex} it avoids the node's lock, which is held across syncs. */
    public long getCommitIndex() {
        return getBallotBox().getLastCommittedIndex();
    }

    /** Makes a follower apply its log up to {@code index}, which must be committed. It avoids the node's lock. */
    public void raiseCommitIndex(long index) {
        getBallotBox().setLastCommittedIndex(index);
    }

    /** Returns when the node last heard from a leader or stepped down, on the clock of {@code Utils.monotonicMs}. */
    public long getLastContactMillis() {
        return (long) RaftInternals.LAST_LEADER_TIMESTAMP.getVolatile(this);
    }

    /** Makes a follower forget its leader and start a pre-vote, unless it has had a contact since {@code contactMillis}. */
    public void startPreVote(long contactMillis) {
        writeLock.lock();
        if (getNodeState() != State.STATE_FOLLOWER || getLastContactMillis() != contactMillis) {
            writeLock.unlock();
            return;
        }
        RaftInternals.setLeader(this, PeerId.emptyPeer());
        RaftInternals.startPreVoteAndUnlock(this);
    }

    /** Steps down, and stores {@code term} unless the node is past it. */
    public void raiseTerm(long term) {
        RaftInternals.increaseTerm(this, term);
    }

    /** Returns whether the log of a current leader, with an entry of {@code term} at {@code index}, lacks a committed entry. */
    public boolean contradictsCommittedEntry(long leaderTerm, long index, long term) {
        // Read before the term, because only a leader of that term or a later one must hold the entry.
        long commitIndex = getCommitIndex();
        if (index == 0 || index > commitIndex || leaderTerm < termStorage.getTerm() || leaderTerm == getLastLogTerm()) {
            return false;
        }
        long commitTerm = getLogManager().getTerm(commitIndex);
        return commitTerm != 0 && term != 0 && (index == commitIndex ? term != commitTerm : term > commitTerm);
    }

    /** Returns whether this member is casting a vote, or has cast one in a ballot that may still yield a leader. */
    public boolean isSupportingCandidate() {
        return pendingVoteCount.get() > 0
                || (getLastLogTerm() < votedTerm && Utils.monotonicMs() < ballotDeadlineMillis);
    }

    /** Restarts a candidate's wait for votes. It avoids the node's lock. */
    public void extendBallot() {
        if (getNodeState() == State.STATE_CANDIDATE) {
            ((RepeatedTimer) RaftInternals.VOTE_TIMER.get(this)).reset();
        }
    }

    /** JRaft restarts the election timer before it syncs the vote, so a slow voter would depose its own candidate. */
    @Override
    public Message handleRequestVoteRequest(RequestVoteRequest request) {
        pendingVoteCount.incrementAndGet();
        try {
            Message response = super.handleRequestVoteRequest(request);
            if (response instanceof RequestVoteResponse vote && vote.getGranted()) {
                ballotDeadlineMillis = Utils.monotonicMs() + backoff.startBallot(request.getTerm(), getLastLogTerm());
                votedTerm = request.getTerm();
            }
            return response;
        } finally {
            pendingVoteCount.decrementAndGet();
        }
    }

    /** Ignores a grant that arrives after the leader was heard again. */
    @Override
    public void handlePreVoteResponse(PeerId peerId, long term, RequestVoteResponse response) {
        if (response.getGranted()) {
            if (getLeaderId() != null) {
                return;
            }
            prepareVoteTimer(term);
        }
        super.handlePreVoteResponse(peerId, term, response);
    }

    @Override
    public @Nullable Message handleTimeoutNowRequest(TimeoutNowRequest request, RpcRequestClosure done) {
        prepareVoteTimer(request.getTerm());
        return super.handleTimeoutNowRequest(request, done);
    }

    /** Sets the timeout of the candidacy that follows {@code term}. A follower's vote timer is stopped. */
    private void prepareVoteTimer(long term) {
        writeLock.lock();
        try {
            if (getNodeState() == State.STATE_FOLLOWER && term == termStorage.getTerm()) {
                ((RepeatedTimer) RaftInternals.VOTE_TIMER.get(this))
                        .reset(backoff.startBallot(term + 1, getLastLogTerm()));
            }
        } finally {
            writeLock.unlock();
        }
    }

    private long getLastLogTerm() {
        return getLogManager().getLastLogId(false).getTerm();
    }

    private BallotBox getBallotBox() {
        return (BallotBox) RaftInternals.BALLOT_BOX.get(this);
    }

    @Override
    public boolean init(NodeOptions options) {
        if (!super.init(options)) {
            return false;
        }

        writeLock.lock();
        try {
            if (!isLeader(false)) {
                // If the last member list in the log has one address, JRaft takes the whole log as committed.
                RaftInternals.COMMIT_INDEX.set(getBallotBox(), getLastAppliedLogIndex());
                // JRaft does not start a learner's timer, not even when the learner becomes a member.
                ((RepeatedTimer) RaftInternals.ELECTION_TIMER.get(this)).start();
            }
        } finally {
            writeLock.unlock();
        }
        return true;
    }

    /**
     * A follower forgets its leader after an election timeout. JRaft would take that leader's next heartbeat for one of
     * a new leader, and cancel the download of an image. A term has only one leader, so the download may continue.
     */
    @Override
    public @Nullable Message handleAppendEntriesRequest(AppendEntriesRequest request, RpcRequestClosure done) {
        if (getLeaderId() == null) {
            writeLock.lock();
            try {
                if (getNodeState() == State.STATE_FOLLOWER
                        && getLeaderId() == null
                        && request.getTerm() == termStorage.getTerm()) {
                    RaftInternals.setLeader(this, requireNonNull(PeerId.parsePeer(request.getServerId())));
                    RaftInternals.LAST_LEADER_TIMESTAMP.setVolatile(this, Utils.monotonicMs());
                }
            } finally {
                writeLock.unlock();
            }
        }
        return super.handleAppendEntriesRequest(request, done);
    }

    /** JRaft confirms a read without the old members, and counts the leader even if it is not among the new ones. */
    @Override
    public void handleReadIndexRequest(ReadIndexRequest request, RpcResponseClosure<ReadIndexResponse> done) {
        readLock.lock();
        try {
            var membership = (ConfigurationEntry) RaftInternals.CONFIGURATION.get(this);
            if (isLeader(false) && !(membership.isStable() && membership.contains(getServerId()))) {
                done.run(new Status(RaftError.EAGAIN, "a membership change is in progress"));
            } else {
                super.handleReadIndexRequest(request, done);
            }
        } finally {
            readLock.unlock();
        }
    }
}
