package io.leasefs.metadata.raft;

import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;

/** The timeouts and JRaft options that are equal on all members. */
public final class RaftSettings {
    /** How long a leader stays without a response from a quorum, and waits for the response to a heartbeat. */
    public static final int QUORUM_TIMEOUT_MILLIS = 1000;

    public static final int ELECTION_TIMEOUT_MILLIS = 300;
    public static final int MAX_PIPELINED_APPEND_COUNT = 10;
    private static final int MAX_ELECTION_DELAY_MILLIS = 150;

    private RaftSettings() {}

    public static RaftOptions createRaftOptions() {
        var options = new RaftOptions();
        options.setMaxElectionDelayMs(MAX_ELECTION_DELAY_MILLIS);
        options.setSyncMeta(true);
        options.setReadOnlyOptions(ReadOnlyOption.ReadOnlySafe);
        // Log records and member messages have a CRC32C, which is far cheaper than JRaft's CRC64 per entry.
        options.setEnableLogEntryChecksum(false);
        options.setMaxByteCountPerRpc(1 << 20);
        options.setReplicatorPipeline(false);
        options.setMaxReplicatorInflightMsgs(MAX_PIPELINED_APPEND_COUNT);
        options.setDisruptorBufferSize(4096);
        return options;
    }
}
