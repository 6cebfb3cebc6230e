package io.leasefs.metadata.raft.jraft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosure;
import com.alipay.sofa.jraft.storage.SnapshotExecutor;
import com.alipay.sofa.jraft.util.RepeatedTimer;
import com.google.protobuf.Message;
import org.jspecify.annotations.Nullable;

/** JRaft's node, with corrections to its behavior during a membership change and an image download. */
public final class MemberNode extends NodeImpl {
    private @Nullable SnapshotExecutor snapshotExecutor;

    public MemberNode(String groupId, PeerId peerId) {
        super(groupId, peerId);
    }

    @Override
    public boolean init(NodeOptions options) {
        if (!super.init(options)) {
            return false;
        }
        snapshotExecutor = (SnapshotExecutor) RaftInternals.readField(this, "snapshotExecutor");
        writeLock.lock();
        try {
            if (!isLeader(false)) {
                // If the last member list in the log has one address, JRaft takes the whole log as committed.
                RaftInternals.setCommitIndex(this, getLastAppliedLogIndex());
                // JRaft does not start a learner's timer, not even when the learner becomes a member.
                ((RepeatedTimer) RaftInternals.readField(this, "electionTimer")).start();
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
        if (snapshotExecutor != null && snapshotExecutor.isInstallingSnapshot()) {
            writeLock.lock();
            try {
                if (getNodeState() == State.STATE_FOLLOWER
                        && getLeaderId() == null
                        && request.getTerm() == (Long) RaftInternals.readField(this, "currTerm")) {
                    RaftInternals.resumeFollowing(this, requireNonNull(PeerId.parsePeer(request.getServerId())));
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
            var membership = (ConfigurationEntry) RaftInternals.readField(this, "conf");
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
