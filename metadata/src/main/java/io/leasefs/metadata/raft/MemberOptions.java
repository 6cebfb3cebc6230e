package io.leasefs.metadata.raft;

import com.alipay.sofa.jraft.StateMachine;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import java.time.Duration;

/** JRaft's options for one member. They also carry the member's transport to {@link GrpcRpcFactory}. */
final class MemberOptions extends NodeOptions {
    /** How long a leader stays without a response from a quorum, and waits for the response to a heartbeat. */
    static final int QUORUM_TIMEOUT_MILLIS = 1000;

    static final int ELECTION_TIMEOUT_MILLIS = 300;
    private static final int MAX_ELECTION_DELAY_MILLIS = 150;

    private final PeerTransport transport;

    MemberOptions(MemberContext context, StoredState state, StateMachine stateMachine, PeerTransport transport) {
        this.transport = transport;
        setRaftOptions(createRaftOptions());
        setInitialConf(new Configuration(
                context.memberAddresses().stream().map(PeerId::parsePeer).toList()));
        setFsm(stateMachine);
        setServiceFactory(state);
        // StoredState ignores the URI, but JRaft takes no snapshots without one.
        setSnapshotUri(context.dataDirectory().toString());
        setSnapshotIntervalSecs(0);
        setElectionTimeoutMs(ELECTION_TIMEOUT_MILLIS);
        setRpcInstallSnapshotTimeout((int) Duration.ofHours(1).toMillis());
        setRpcProcessorThreadPoolSize(6);
        setTimerPoolSize(2);
        // The shared timers sleep until a deadline. Each unshared one wakes a thread every millisecond.
        setSharedElectionTimer(true);
        setSharedVoteTimer(true);
        setSharedStepDownTimer(true);
        setSharedSnapshotTimer(true);
    }

    static RaftOptions createRaftOptions() {
        var options = new RaftOptions();
        options.setMaxElectionDelayMs(MAX_ELECTION_DELAY_MILLIS);
        options.setSyncMeta(true);
        options.setReadOnlyOptions(ReadOnlyOption.ReadOnlySafe);
        // Log records and member messages have a CRC32C, which is far cheaper than JRaft's CRC64 per entry.
        options.setEnableLogEntryChecksum(false);
        options.setMaxByteCountPerRpc(1 << 20);
        options.setReplicatorPipeline(false);
        options.setMaxReplicatorInflightMsgs(PeerChannel.MAX_PIPELINED_APPEND_COUNT);
        options.setDisruptorBufferSize(4096);
        return options;
    }

    /**
     * Returns when a leader without a quorum steps down. JRaft keeps it below the election timeout for the sake of
     * lease reads, which are not used, so that one slow heartbeat would depose a healthy leader.
     */
    @Override
    public int getLeaderLeaseTimeoutMs() {
        return QUORUM_TIMEOUT_MILLIS;
    }

    PeerTransport getTransport() {
        return transport;
    }
}
