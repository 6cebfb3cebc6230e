package io.leasefs.benchmarks.placement;

import io.leasefs.metadata.placement.PlacementCandidate;
import io.leasefs.metadata.placement.WriteLoads;
import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.protocol.wire.ServerUsage;

/** A chunk server that only counts its replicas. */
final class ModelledServer implements PlacementCandidate {
    final int index;
    final ServerEndpoint endpoint;
    int replicaCount;
    int openReplicaCount;

    private final FailureDomain failureDomain;
    private final double capacityCount;

    /** @param capacityCount the replicas that fill the server */
    ModelledServer(int index, long storageId, FailureDomain failureDomain, double capacityCount) {
        this.index = index;
        this.failureDomain = failureDomain;
        this.capacityCount = capacityCount;
        endpoint = ServerEndpoint.newBuilder().setStorageId(storageId).build();
    }

    @Override
    public long getStorageId() {
        return endpoint.getStorageId();
    }

    @Override
    public FailureDomain getFailureDomain() {
        return failureDomain;
    }

    @Override
    public ServerUsage getUsage() {
        return ServerUsage.getDefaultInstance();
    }

    @Override
    public double getWriteLoad() {
        return WriteLoads.computeLoad(getUsage(), openReplicaCount, 1);
    }

    @Override
    public double getAvailableFraction() {
        return Math.max(0, 1 - replicaCount / capacityCount);
    }
}
