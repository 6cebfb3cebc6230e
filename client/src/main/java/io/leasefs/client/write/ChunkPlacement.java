package io.leasefs.client.write;

import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.Pipeline;
import io.leasefs.protocol.wire.ServerEndpoint;
import java.util.List;

/**
 * Where the leader has put a chunk.
 *
 * @param zones the members' distinct zones, or none if the cluster has fewer than three
 * @param isStandby whether the chunk has two replicas in one zone in order to omit another. It takes over when that zone
 *     fails, and is otherwise skipped and sealed empty.
 */
public record ChunkPlacement(List<Long> memberIds, boolean isInOneDomain, List<String> zones, boolean isStandby) {
    public static ChunkPlacement fromPipeline(Pipeline pipeline, boolean omitsZone) {
        return new ChunkPlacement(
                pipeline.getMembersList().stream()
                        .map(ServerEndpoint::getStorageId)
                        .toList(),
                pipeline.getIsInOneDomain(),
                List.copyOf(pipeline.getZonesList()),
                omitsZone && pipeline.getZonesCount() < Protocols.REPLICA_COUNT);
    }
}
