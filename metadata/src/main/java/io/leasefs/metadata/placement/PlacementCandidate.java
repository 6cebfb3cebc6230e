package io.leasefs.metadata.placement;

/** A chunk server that can store a new replica. */
public interface PlacementCandidate {
    long getStorageId();

    String getFailureDomain();

    /** Returns the load on the server's disks, in units of one open replica. See {@link WriteLoads}. */
    double getWriteLoad();

    /** Returns whether the server reports that every disk with space is slow or hung. */
    boolean isSlow();

    /** Returns whether the server reports that every disk with space is hung. */
    boolean isHung();

    /** Returns the available share of the server's capacity, from 0 to 1. */
    double getAvailableFraction();
}
