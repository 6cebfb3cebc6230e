package io.leasefs.chunkserver.store;

import java.util.concurrent.CompletableFuture;

/** An immutable replica that serves only its sealed extent. */
public non-sealed interface SealedReplica extends StoredReplica {
    boolean isCorrupt();

    /** Marks the replica corrupt at once, and durably by completion. It continues to serve its intact packets. */
    CompletableFuture<Void> markCorrupt();
}
