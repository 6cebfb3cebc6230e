package io.leasefs.chunkserver.store;

import io.leasefs.protocol.ChunkId;

/**
 * What a store keeps about an unsealed replica besides its packets.
 *
 * @param version the writer's lease epoch, or the version of the last fence
 * @param packetEpoch see {@link StoredReplica#getPacketEpoch}
 * @param attempt orders the creation attempts of one writer
 */
public record ReplicaHeader(
        ChunkId chunkId, long version, long packetEpoch, long attempt, long pipelineId, boolean isFenced) {
    public ReplicaHeader withFence(long fenceVersion) {
        return new ReplicaHeader(chunkId, fenceVersion, packetEpoch, attempt, pipelineId, true);
    }
}
