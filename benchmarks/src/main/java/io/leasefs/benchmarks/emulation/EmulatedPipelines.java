package io.leasefs.benchmarks.emulation;

import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.CommittedFlushes;
import io.leasefs.protocol.wire.LeaseId;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ServerHeartbeat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** One chunk server's replicas of the open chunks of {@link EmulatedStream}s. Confined to that server's loop, except for the count. */
final class EmulatedPipelines {
    /** A writer's connection carries a keepalive every 2 s, and a fifth of the connections also carry flushes. */
    private static final int HEARTBEATS_PER_IDLE_LEASE = 3;

    /** The replicas of sealed or abandoned chunks that are neither sealed nor deleted yet. */
    final AtomicInteger obsoleteCount = new AtomicInteger();

    private record HeadStream(EmulatedChunk chunk, LeaseId activeLease, LeaseId idleLease) {}

    private final Map<ChunkId, EmulatedChunk> chunksById = new HashMap<>();
    private final List<HeadStream> headStreams = new ArrayList<>();
    private long heartbeatCount;

    int getReplicaCount() {
        return chunksById.size();
    }

    void addChunk(EmulatedChunk chunk, boolean isHead) {
        chunksById.put(chunk.id, chunk);
        if (isHead) {
            LeaseId.Builder lease =
                    LeaseId.newBuilder().setFileId(chunk.id.fileId()).setEpoch(chunk.lease.getEpoch());
            headStreams.add(
                    new HeadStream(chunk, lease.build(), lease.setIsIdle(true).build()));
        }
    }

    /** Follows the seal or the deletion of any replica. */
    void removeChunk(ChunkId chunkId) {
        if (chunksById.remove(chunkId) != null) {
            obsoleteCount.decrementAndGet();
        }
    }

    /** Returns {@code replica} with the bytes that its writer has flushed since its creation. */
    ReplicaReport addFlushedBytes(ReplicaReport replica) {
        EmulatedChunk chunk = chunksById.get(new ChunkId(replica.getFileId(), replica.getChunkIndex()));
        return chunk == null || chunk.endOffset == 0
                ? replica
                : replica.toBuilder().setDurable(chunk.getExtent()).build();
    }

    void addActivity(ServerHeartbeat.Builder heartbeat, CommittedFlushes.Builder flushes) {
        headStreams.removeIf(stream -> stream.chunk.isRetired);
        heartbeatCount++;
        for (int index = 0; index < headStreams.size(); index++) {
            HeadStream stream = headStreams.get(index);
            long flushPoint = stream.chunk.endOffset;
            if (flushPoint > stream.chunk.reportedFlushPoint) {
                stream.chunk.reportedFlushPoint = flushPoint;
                heartbeat.addActiveLeases(stream.activeLease);
                flushes.addFileIds(stream.activeLease.getFileId())
                        .addEpochs(stream.activeLease.getEpoch())
                        .addFlushPoints(flushPoint);
            } else if ((heartbeatCount + index) % HEARTBEATS_PER_IDLE_LEASE == 0) {
                heartbeat.addActiveLeases(stream.idleLease);
            }
        }
    }
}
