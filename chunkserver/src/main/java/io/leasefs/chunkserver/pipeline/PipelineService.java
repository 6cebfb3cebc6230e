package io.leasefs.chunkserver.pipeline;

import io.leasefs.chunkserver.access.GrantVerifier;
import io.leasefs.chunkserver.read.ReaderConnections;
import io.leasefs.chunkserver.replica.ReplicaManager;
import io.leasefs.chunkserver.replica.ReplicaTable;
import io.leasefs.chunkserver.volume.VolumeSet;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.pipeline.PipelinePool;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.wire.LeaseId;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.protocol.wire.ServerEndpoint;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The accepting side of {@code Protocols.PIPELINE}, and the state that its connections share on the server's loop. */
public final class PipelineService {
    /** Up to this many active streams, each message is handled at once. Above it, wake-ups dominate the CPU time. */
    private static final int MAX_UNCOALESCED_STREAM_COUNT = 128;

    private static final long WAKE_UP_INTERVAL_NANOS_PER_STREAM = 3_000;
    private static final long MAX_WAKE_UP_INTERVAL_NANOS = 2_000_000;

    final EventLoop loop;
    final ServerEndpoint localEndpoint;
    final VolumeSet volumes;
    final ReplicaTable table;
    final ReplicaManager replicaManager;
    final GrantVerifier grants;
    final ReaderConnections readers;
    final PipelinePool downstreamPool;
    final WatchRegistry watches;
    final WriteBufferLimiter bufferLimiter;
    final WriteStatistics statistics = new WriteStatistics();

    /** The write and query streams of all connections. */
    int streamCount;

    final Set<ReplicaWriteStream> writeStreams = new LinkedHashSet<>();
    private long decommissionId;

    /** Rises with each {@link #drainActiveLeases}, so that a stream records its lease once per period. */
    long activityPeriod;

    /** The streams that received packets in this activity period and in an earlier one. */
    int continuedStreamCount;

    private long lastCommitNanos;
    private long lastCommitPeriod;

    List<LeaseId> activeLeases = new ArrayList<>();

    public PipelineService(
            EventLoop loop,
            Network network,
            ServerEndpoint localEndpoint,
            VolumeSet volumes,
            ReplicaTable table,
            ReplicaManager replicaManager,
            GrantVerifier grants,
            ReaderConnections readers,
            long writeBufferBytes) {
        this.loop = loop;
        this.localEndpoint = localEndpoint;
        this.volumes = volumes;
        this.table = table;
        this.grants = grants;
        this.readers = readers;
        this.replicaManager = replicaManager;
        this.downstreamPool = new PipelinePool(loop, network);
        this.watches = new WatchRegistry(table);
        this.bufferLimiter = new WriteBufferLimiter(writeBufferBytes);
        table.addChangeListener(watches::notifyWatches);
        volumes.addHealthListener(this::publishDelays);
    }

    public ConnectionListener<PipelineRequest> acceptConnection(Connection<PipelineResponse> connection) {
        return new PipelineSession(this, connection);
    }

    public WriteStatistics getStatistics() {
        return statistics;
    }

    public int getWriteStreamCount() {
        return writeStreams.size();
    }

    public long getDecommissionId() {
        return decommissionId;
    }

    /** While {@code newDecommissionId} is nonzero, every write stream fails, which moves its writer to other servers. */
    public void setDecommissionId(long newDecommissionId) {
        decommissionId = newDecommissionId;
        List.copyOf(writeStreams).forEach(ReplicaWriteStream::failIfDecommissioned);
    }

    /** Returns the leases under which this server, as a head, received packets since the previous call. */
    public List<LeaseId> drainActiveLeases() {
        List<LeaseId> leases = activeLeases;
        activeLeases = new ArrayList<>();
        startActivityPeriod();
        return leases;
    }

    /** Returns {@code ServerUsage.commit_nanos}. */
    public long getRecentCommitNanos() {
        return activityPeriod - lastCommitPeriod <= 2 ? lastCommitNanos : 0;
    }

    private void publishDelays() {
        writeStreams.forEach(ReplicaWriteStream::publishDelay);
    }

    private void startActivityPeriod() {
        activityPeriod++;
        statistics.updateRate(Protocols.REPORT_HEARTBEAT_INTERVAL);
        if (activityPeriod % 2 == 0 && volumes.hasSlowDisk()) {
            publishDelays();
        }
        loop.setWakeUpInterval(Math.clamp(
                (continuedStreamCount - MAX_UNCOALESCED_STREAM_COUNT) * WAKE_UP_INTERVAL_NANOS_PER_STREAM,
                0,
                MAX_WAKE_UP_INTERVAL_NANOS));
        continuedStreamCount = 0;
    }

    void recordFlush(long fileId, long flushPoint, long commitNanos) {
        statistics.recordFlush(fileId, flushPoint, commitNanos);
        lastCommitNanos = commitNanos;
        lastCommitPeriod = activityPeriod;
    }
}
