package io.leasefs.chunkserver.pipeline;

import io.leasefs.chunkserver.access.GrantVerifier;
import io.leasefs.chunkserver.read.ReaderConnections;
import io.leasefs.chunkserver.replica.ReplicaManager;
import io.leasefs.chunkserver.replica.ReplicaTable;
import io.leasefs.chunkserver.volume.VolumeSet;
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
    final EventLoop loop;
    final Network network;
    final ServerEndpoint localEndpoint;
    final VolumeSet volumes;
    final ReplicaTable table;
    final ReplicaManager replicaManager;
    final GrantVerifier grants;
    final ReaderConnections readers;
    final PipelinePool downstreamPool;
    final WatchRegistry watches;
    final WriteBufferLimiter bufferLimiter;
    final LoopDelayMeter loopDelay;
    final RecentSyncs recentSyncs = new RecentSyncs();
    final WriteStatistics statistics = new WriteStatistics();

    /** The write and query streams of all connections. */
    int streamCount;

    final Set<ReplicaWriteStream> writeStreams = new LinkedHashSet<>();
    private long decommissionId;

    /** Rises with each {@link #drainActiveLeases}, so that a stream records its lease once per period. */
    long activityPeriod;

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
        this.loopDelay = new LoopDelayMeter(loop);
        this.network = network;
        this.localEndpoint = localEndpoint;
        this.volumes = volumes;
        this.table = table;
        this.grants = grants;
        this.readers = readers;
        this.replicaManager = replicaManager;
        this.downstreamPool = new PipelinePool(loop, network);
        this.watches = new WatchRegistry(table, grants);
        this.bufferLimiter = new WriteBufferLimiter(loop, writeBufferBytes);
        table.addChangeListener(watches::notifyWatches);
        volumes.addHealthListener(this::publishDelays);
        volumes.addStallListener(volume -> List.copyOf(writeStreams).forEach(stream -> stream.failIfStoredOn(volume)));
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

    /** Returns {@code ServerUsage.unreachable_peers}. */
    public List<ServerEndpoint> listUnreachablePeers() {
        return downstreamPool.listUnreachablePeers();
    }

    public long getDecommissionId() {
        return decommissionId;
    }

    /** While {@code newDecommissionId} is nonzero, every write stream fails, which moves its writer to other servers. */
    public void setDecommissionId(long newDecommissionId) {
        decommissionId = newDecommissionId;
        List.copyOf(writeStreams).forEach(ReplicaWriteStream::failIfDecommissioned);
    }

    /** See {@code ReportCommand.ended_pipeline_ids}. */
    public void endPipelines(Set<Long> pipelineIds) {
        List.copyOf(writeStreams).forEach(stream -> stream.failIfAmong(pipelineIds));
    }

    /** A journal's failure reaches no idle stream, whose writer would keep a reserve that takes no packet. */
    public void endStreamsOfFailedReplicas() {
        List.copyOf(writeStreams).forEach(ReplicaWriteStream::failIfReplicaHasFailed);
    }

    /** Returns the leases of the writers from which this server, as a head, has heard since the previous call. */
    public List<LeaseId> drainActiveLeases() {
        writeStreams.forEach(ReplicaWriteStream::recordActivityOfConnection);
        List<LeaseId> leases = activeLeases;
        activeLeases = new ArrayList<>();
        if (++activityPeriod % 2 == 0) {
            // A writer's suspicion expires unless the report is repeated.
            publishDelays();
        }
        return leases;
    }

    /** Returns {@code ServerUsage.commit_nanos}. */
    public long getRecentCommitNanos() {
        return activityPeriod - lastCommitPeriod <= 2 ? lastCommitNanos : 0;
    }

    private void publishDelays() {
        writeStreams.forEach(ReplicaWriteStream::publishDelay);
    }

    void recordFlush(long fileId, long epoch, long flushPoint, long commitNanos) {
        statistics.recordFlush(fileId, epoch, flushPoint, commitNanos);
        lastCommitNanos = commitNanos;
        lastCommitPeriod = activityPeriod;
    }
}
