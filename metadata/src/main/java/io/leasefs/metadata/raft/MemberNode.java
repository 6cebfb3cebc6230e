package io.leasefs.metadata.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosure;
import com.alipay.sofa.jraft.util.RepeatedTimer;

/** JRaft's node, with corrections to its behavior during a membership change. */
final class MemberNode extends NodeImpl {
    MemberNode(String groupId, PeerId peerId) {
        super(groupId, peerId);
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
                RaftInternals.setCommitIndex(this, getLastAppliedLogIndex());
                // JRaft does not start a learner's timer, not even when the learner becomes a member.
                ((RepeatedTimer) RaftInternals.readField(this, "electionTimer")).start();
            }
        } finally {
            writeLock.unlock();
        }
        return true;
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
