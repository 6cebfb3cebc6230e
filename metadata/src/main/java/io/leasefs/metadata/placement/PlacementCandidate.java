package io.leasefs.metadata.placement;

import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.wire.ServerUsage;

/** A chunk server that can store a new replica. */
public interface PlacementCandidate {
    long getStorageId();

    FailureDomain getFailureDomain();

    /** Returns the usage in the server's last heartbeat. */
    ServerUsage getUsage();

    /** Returns the number of disks, to which the server's share of new replicas is proportional. */
    default int getDiskCount() {
        return 1;
    }

    /** Returns the load on each of the server's disks, in units of one open replica. See {@link WriteLoads}. */
    double getWriteLoad();

    /** Returns whether the server reports that every disk with space is slow or hung. */
    default boolean isSlow() {
        return getUsage().getIsSlow();
    }

    /** Returns whether the server reports that feeds keep falling behind on at least half of its disks. */
    default boolean isOverloaded() {
        int overloadedCount = getUsage().getFeedLoad().getOverloadedDiskCount();
        return overloadedCount > 0 && 2L * overloadedCount >= getUsage().getWorkingDiskCount();
    }

    /** Returns whether the server reports that every disk with space is hung. */
    default boolean isHung() {
        return getUsage().getIsHung();
    }

    /** Returns whether the server runs, but other chunk servers and it cannot connect. */
    default boolean isCutOff() {
        return false;
    }

    /** Returns whether the server is flapping, or has been slow for most of the recent time. */
    default boolean isUnstable() {
        return false;
    }

    /** Returns the available share of the server's capacity, from 0 to 1. */
    double getAvailableFraction();
}
