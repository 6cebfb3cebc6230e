package io.leasefs.chunkserver.replica;

import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.protocol.wire.Progress;

/** Observes each step in which a server gives up bytes of a replica, so that a simulation can check it. */
@FunctionalInterface
public interface DiscardListener {
    DiscardListener NONE = (_, _) -> {};

    /** Precedes the seal of {@code replica} to {@code keptExtent}, or its deletion if that is empty. */
    void onDiscard(StoredReplica replica, Progress keptExtent);
}
