package io.leasefs.metadata.storage;

import io.leasefs.metadata.repair.CopyScheduler;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.protocol.Protocols;
import java.util.Arrays;

/**
 * Limits the copies that only move a replica off a decommissioned server. They leave twice the {@link
 * ClusterSpace#computeHeadroomBytes headroom} free, in total and on three servers, so they never cause a purge of the trash.
 */
final class DrainBudget {
    /** The second headroom covers the running copies, which no heartbeat includes yet. */
    private static final int HEADROOM_FACTOR = 2;

    private final LeaderScope scope;
    private final CopyScheduler copies;
    private long measurementNanos = Long.MIN_VALUE;

    /** The greatest {@link CopyScheduler#getIssuedCount} that the last measurement allows. */
    private double maxIssuedCount;

    DrainBudget(LeaderScope scope, CopyScheduler copies) {
        this.scope = scope;
        this.copies = copies;
    }

    /** Visits the servers at most once per tick of the lease clock. */
    boolean allowsCopy() {
        if (scope.getNanos() != measurementNanos) {
            measurementNanos = scope.getNanos();
            maxIssuedCount = (double) copies.getIssuedCount() + countSpareChunks();
        }
        return (double) copies.getIssuedCount() + 1 <= maxIssuedCount;
    }

    private double countSpareChunks() {
        double[] chunkCounts = scope.directory().getServers().stream()
                .filter(ServerState::isUsable)
                .mapToDouble(this::countSpareChunks)
                .sorted()
                .toArray();
        return chunkCounts.length == 0
                ? 0
                : Math.min(
                        Arrays.stream(chunkCounts).sum(),
                        chunkCounts[Math.max(0, chunkCounts.length - Protocols.REPLICA_COUNT)]);
    }

    /** The result is negative for a server that has less than its own share of the headroom. */
    private double countSpareChunks(ServerState server) {
        long chunkSizeBytes = scope.directory().getChunkSizeBytes();
        double headroomBytes =
                ClusterSpace.computeHeadroomBytes(1, (double) server.getUsage().getCapacityBytes(), chunkSizeBytes);
        return ((double) server.getUsage().getAvailableBytes() - HEADROOM_FACTOR * headroomBytes)
                        / (double) chunkSizeBytes
                - server.getAssignedReplicaCount();
    }
}
