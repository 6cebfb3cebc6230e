package io.leasefs.metadata.repair;

import io.leasefs.metadata.report.TrackedReplica;
import io.leasefs.protocol.ChunkId;
import java.util.List;

/** Receives the replicas that the log did not issue. Repair neither seals nor deletes one that has packets. */
public interface UnknownReplicaHandler {
    /**
     * Runs whenever repair visits a chunk id.
     *
     * @param replicas all of its unknown replicas, which are none while the chunk is open
     */
    void updateChunk(ChunkId chunkId, List<TrackedReplica> replicas);
}
