package io.leasefs.metadata.raft.consensus;

import com.alipay.sofa.jraft.StateMachine;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.google.protobuf.Message;
import io.leasefs.metadata.raft.MemberContext;
import io.leasefs.metadata.raft.RaftSettings;
import io.leasefs.metadata.raft.storage.StoredState;
import io.leasefs.metadata.raft.transport.GrpcRpcFactory;
import io.leasefs.metadata.raft.transport.RequestSender;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** JRaft's options for one member. They also carry the member's transport to {@link GrpcRpcFactory}. */
final class MemberOptions extends NodeOptions implements RequestSender {

    private final PeerTransport transport;

    MemberOptions(MemberContext context, StoredState state, StateMachine stateMachine, PeerTransport transport) {
        this.transport = transport;
        setRaftOptions(RaftSettings.createRaftOptions());
        setInitialConf(new Configuration(
                context.memberAddresses().stream().map(PeerId::parsePeer).toList()));
        setFsm(stateMachine);
        setServiceFactory(state);
        // StoredState ignores the URI, but JRaft takes no snapshots without one.
        setSnapshotUri(context.dataDirectory().toString());
        setSnapshotIntervalSecs(0);
        setElectionTimeoutMs(RaftSettings.ELECTION_TIMEOUT_MILLIS);
        setRpcInstallSnapshotTimeout((int) Duration.ofHours(1).toMillis());
        setRpcProcessorThreadPoolSize(6);
        setTimerPoolSize(2);
        // The shared timers sleep until a deadline. Each unshared one wakes a thread every millisecond.
        setSharedElectionTimer(true);
        setSharedVoteTimer(true);
        setSharedStepDownTimer(true);
        setSharedSnapshotTimer(true);
    }

    /**
     * Returns when a leader without a quorum steps down. JRaft keeps it below the election timeout for the sake of
     * lease reads, which are not used, so that one slow heartbeat would depose a healthy leader.
     */
    @Override
    public int getLeaderLeaseTimeoutMs() {
        return Math.max(RaftSettings.QUORUM_TIMEOUT_MILLIS, transport.getCongestionTimeoutMillis());
    }

    @Override
    public CompletableFuture<Message> sendRequest(String address, Message request, long timeoutMillis) {
        return transport.sendRequest(address, request, timeoutMillis);
    }
}
