package io.leasefs.metadata.repair;

import io.leasefs.metadata.placement.ReplicaPlacer;
import io.leasefs.metadata.report.ServerState;

/**
 * How far one server's replica count is from its share, which is proportional to its capacity.
 *
 * <p>A heartbeat may or may not include a recent move. The move therefore reduces both the source's excess and the
 * target's deficit, and never increases either, so no replica is moved back.
 */
final class ServerBalance {
    private static final double TOLERATED_FRACTION = 0.05;

    private final ServerState server;
    private final double toleratedCount;
    private double excessCount;
    private double deficitCount;

    ServerBalance(ServerState server, double replicasPerCapacityByte) {
        this.server = server;
        double shareCount = replicasPerCapacityByte * (double) server.getUsage().getCapacityBytes();
        toleratedCount = Math.max(1, shareCount * TOLERATED_FRACTION);
        excessCount = (double) server.getUsage().getReplicaCount() - shareCount;
        deficitCount = -excessCount;
    }

    ServerState getServer() {
        return server;
    }

    double getExcessCount() {
        return excessCount;
    }

    double getDeficitCount() {
        return deficitCount;
    }

    boolean isOverloaded() {
        return excessCount > toleratedCount;
    }

    boolean isUnderloaded() {
        return deficitCount > toleratedCount;
    }

    void recordOutgoingMove() {
        excessCount--;
    }

    void recordIncomingMove() {
        deficitCount--;
    }

    /** Replicas differ in size, so a target with a deficit is still refused if its disks are clearly fuller. */
    boolean isImprovedByMoveTo(ServerBalance target) {
        return excessCount > 0
                && target.deficitCount > 0
                && (isOverloaded() || target.isUnderloaded())
                && target.server.getAvailableFraction()
                        > server.getAvailableFraction() - ReplicaPlacer.TOLERATED_FILL_DIFFERENCE;
    }
}
