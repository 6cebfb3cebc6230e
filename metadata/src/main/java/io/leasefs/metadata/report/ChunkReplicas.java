package io.leasefs.metadata.report;

import java.util.List;

/**
 * The reported replicas of one chunk, at most one per server, on members and other servers alike.
 *
 * @param sealedHolders the streams that reported a sealed replica with the logged version
 * @param trackedReplicas all other replicas
 */
public record ChunkReplicas(List<ReportStream> sealedHolders, List<TrackedReplica> trackedReplicas) {}
