package io.leasefs.chunkserver.store;

import io.leasefs.protocol.wire.Progress;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An immutable replica that serves only its sealed extent. */
public non-sealed interface SealedReplica extends StoredReplica {
    boolean isCorrupt();

    /**
     * Does what {@link #readExtent} does, and tells whether a rebuilt index may lack packets at its ends.
     *
     * @throws DamagedReplicaException if the index is damaged, unless the replica is marked corrupt and a scan replaces it
     */
    SealedBounds readBounds() throws IOException;

    /** Reads all stored packets, and returns the gapless extents of the intact ones. They may exceed the sealed extent. Blocks. */
    List<Progress> listIntactExtents() throws IOException;

    /**
     * Returns the stored packets around a range if they and the index are in memory, and otherwise null. They are
     * unverified, and fit in one message. Never blocks, and any thread may call it. The caller only sends or releases
     * the buffer.
     */
    @Nullable
    ByteBuf findCachedPackets(long offset, int length);

    /** Marks the replica corrupt at once, and durably by completion. It continues to serve its intact packets. */
    CompletableFuture<Void> markCorrupt();
}
