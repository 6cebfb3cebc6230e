package io.leasefs.metadata.placement;

/** A chunk server that can store a new replica. */
public interface PlacementCandidate {
    long getStorageId();

    String getFailureDomain();

    /** Returns the number of replicas that the server receives or was assigned since its last heartbeat. */
    long getWriteLoad();

    /** Returns the available share of the server's capacity, from 0 to 1. */
    double getAvailableFraction();
}
