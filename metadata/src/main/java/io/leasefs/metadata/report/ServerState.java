package io.leasefs.metadata.report;

import io.leasefs.metadata.namespace.ChunkServerTable;
import io.leasefs.metadata.placement.PlacementCandidate;
import io.leasefs.metadata.placement.Topology;
import io.leasefs.metadata.placement.WriteLoads;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.protocol.wire.ServerHello;
import io.leasefs.protocol.wire.ServerUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** What one chunk server has reported about itself. It exists while the server has a stream that is not retired. */
public final class ServerState implements PlacementCandidate {
    /** In order of creation. Only the last one can be open. */
    final List<ReportStream> streams = new ArrayList<>();

    ServerHello hello;
    FailureDomain failureDomain = FailureDomain.ROOT;
    ServerEndpoint readEndpoint = ServerEndpoint.getDefaultInstance();
    ServerUsage usage = ServerUsage.getDefaultInstance();
    int assignedReplicaCount;
    int diskFaultCount;
    boolean isCutOff;
    boolean isResponsive;
    private boolean isUnstable;
    private boolean isAbsent;

    /** Whether a full report has shown the server with all its disks. */
    boolean hasReportedAllDisks;

    /** While a worker applies a slice, no other message of this server is applied and no stream is retired. */
    boolean isSliceInFlight;

    /** The log's record of this server, if it has one. */
    @Nullable
    ChunkServerRecord registration;

    private final IntSupplier clusterVersion;
    private final long storageId;

    ServerState(ServerHello hello, IntSupplier clusterVersion) {
        this.clusterVersion = clusterVersion;
        this.hello = hello;
        storageId = hello.getEndpoint().getStorageId();
    }

    @Override
    public long getStorageId() {
        return storageId;
    }

    public ServerHello getHello() {
        return hello;
    }

    @Override
    public FailureDomain getFailureDomain() {
        return failureDomain;
    }

    /** Returns the endpoint with the failure domain, and without a boot id. */
    public ServerEndpoint getReadEndpoint() {
        return readEndpoint;
    }

    @Override
    public ServerUsage getUsage() {
        return usage;
    }

    @Override
    public boolean isCutOff() {
        return isCutOff;
    }

    public void setCutOff(boolean newIsCutOff) {
        isCutOff = newIsCutOff;
    }

    @Override
    public boolean isUnstable() {
        return isUnstable;
    }

    public void setUnstable(boolean newIsUnstable) {
        isUnstable = newIsUnstable;
    }

    /** Returns whether the server has been silent for longer than a restart takes, and is not in maintenance. */
    public boolean isAbsent() {
        return isAbsent && !isResponsive;
    }

    public void setAbsent(boolean newIsAbsent) {
        isAbsent = newIsAbsent;
    }

    /** Returns whether the server {@link #isAbsent}, or is stopped for a maintenance. */
    public boolean isUnreachable() {
        return isAbsent() || (isInMaintenance() && !isResponsive);
    }

    /** Returns at least 1. */
    public int getWorkingDiskCount() {
        return Math.max(1, usage.getWorkingDiskCount());
    }

    /** Returns the most recent stream, which may be closed. */
    public ReportStream getStream() {
        return streams.getLast();
    }

    /** Returns whether the server is connected and has recently sent a message. */
    public boolean isResponsive() {
        return isResponsive;
    }

    /** Returns whether the server is registered and not declared dead, so that its replicas count. */
    public boolean isMember() {
        return registration != null && !registration.getIsDead();
    }

    /** Returns whether the server is a member and is not decommissioned. */
    public boolean isInService() {
        return registration != null && ChunkServerTable.isInService(registration) && !isOutdated();
    }

    /** Returns whether the server's release lacks the cluster version. It serves its replicas, but gets no new ones. */
    public boolean isOutdated() {
        return hello.getSupportedVersion() < clusterVersion.getAsInt();
    }

    /** Returns whether the server gets no new replica, while its present ones count. */
    public boolean isInMaintenance() {
        return registration != null && registration.hasMaintenance();
    }

    public boolean hasWorkingDisk() {
        return usage.getCapacityBytes() > 0;
    }

    /** Returns whether the server gets new chunks if it has space. */
    public boolean isUsable() {
        return isResponsive && isInService() && !isInMaintenance() && hasWorkingDisk();
    }

    /** Returns the logged {@code decommission_id}, or 0. */
    public long getDecommissionId() {
        return registration == null ? 0 : registration.getDecommissionId();
    }

    /** Returns whether the server gets no new replica, and repair moves its replicas elsewhere. */
    public boolean isDecommissioned() {
        return getDecommissionId() != 0;
    }

    @Override
    public double getWriteLoad() {
        return WriteLoads.computeLoad(usage, assignedReplicaCount, getDiskCount());
    }

    @Override
    public int getDiskCount() {
        return registration == null ? 1 : Topology.getDiskCount(registration);
    }

    /** Returns the {@code disk_count} to log. It is 0 during an upgrade, because servers of release 0.3.0 report none. */
    public int getDiskCountToRegister() {
        return hello.getDiskCount() > 1 && clusterVersion.getAsInt() >= ClusterVersions.VERSION_1
                ? hello.getDiskCount()
                : 0;
    }

    @Override
    public double getAvailableFraction() {
        return (double) usage.getAvailableBytes() / (double) Math.max(usage.getCapacityBytes(), 1);
    }

    /** Returns a number that rises with each heartbeat that shows a failing disk, or a disk that has just left service. */
    public int getDiskFaultCount() {
        return diskFaultCount;
    }

    /** Returns the number of replicas that were placed on the server since its last heartbeat. */
    public int getAssignedReplicaCount() {
        return assignedReplicaCount;
    }

    public void recordAssignment() {
        assignedReplicaCount++;
    }

    public @Nullable ChunkServerRecord getRegistration() {
        return registration;
    }
}
