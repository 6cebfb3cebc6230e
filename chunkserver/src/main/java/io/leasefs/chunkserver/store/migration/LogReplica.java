package io.leasefs.chunkserver.store.migration;

import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.StoredReplica;
import java.io.IOException;

/** A replica that started in the log, as the migration sees it. */
sealed interface LogReplica permits SealedLogReplica, UnsealedLogReplica {
    long getSerialNumber();

    StoredReplica asStoredReplica();

    /** Any thread may call it. */
    CatalogEntry createEntry();

    /**
     * Returns the extents to copy, which are empty if damage has left none. Blocks.
     *
     * @param skipsErrors whether a read error counts as damage, instead of a {@link DamagedReplicaException}
     */
    ExtentMap readExtents(boolean skipsErrors) throws IOException;

    /** Returns whether the file store can represent the replica's state. */
    default boolean isInstallable() {
        return true;
    }

    /** Completes the pending file, which has all packets, and gives it the name of a replica file. May be repeated. Blocks. */
    void installFile(long fileSerialNumber, boolean skipsErrors) throws IOException;

    /** Returns whether {@link #installFile} has succeeded. Any thread may call it. */
    boolean isInstalled();
}
