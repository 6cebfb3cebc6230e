package io.leasefs.client.read;

import io.leasefs.protocol.wire.PartialReplica;
import io.leasefs.protocol.wire.ServerEndpoint;
import java.util.List;

/**
 * Visible bytes {@code [startOffset, endOffset)} of a file, and the replicas that hold them.
 *
 * @param pipelineId identifies the replicas of an open chunk, and is 0 for a sealed one
 * @param version identifies the replicas of a sealed chunk, and the generation of an open one
 * @param partialReplicas further replicas that hold some of the bytes of a sealed chunk
 */
public record Extent(
        int chunkIndex,
        long startOffset,
        long endOffset,
        long pipelineId,
        long version,
        List<ServerEndpoint> servers,
        List<PartialReplica> partialReplicas) {

    boolean containsOffset(long offset) {
        return startOffset <= offset && offset < endOffset;
    }
}
