package io.leasefs.chunkserver.store;

import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.wire.Progress;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A replica in a {@link ReplicaStore}. Any thread may call its getters and its two read methods. */
public sealed interface StoredReplica permits UnsealedReplica, SealedReplica {
    ReplicaStore getStore();

    ChunkId getChunkId();

    long getVersion();

    default ChunkVersion getChunkVersion() {
        return ChunkVersion.of(getVersion());
    }

    /**
     * Returns the lease epoch in the headers of all its packets, or {@link io.leasefs.protocol.Packets#NO_EPOCH} if they have version 1.
     * No fence, copy or seal changes it.
     */
    long getPacketEpoch();

    /**
     * Returns the gapless offsets that {@link #readPackets} serves, and verifies any stored index. Blocks.
     *
     * @throws DamagedReplicaException if the index is damaged
     */
    Progress readExtent() throws IOException;

    /**
     * Returns consecutive verified packets, of which the first contains {@code offset}. They may cover only a prefix of
     * the range, and fit in one message unless {@code length} exceeds {@code MAX_READ_BYTES}. An empty packet directly
     * after the range is included, because it may be the only record of a flush point. Blocks. The caller releases the buffer.
     *
     * @throws DamagedReplicaException if the first packet is damaged or unreadable
     * @throws io.leasefs.protocol.error.LeaseFsException with {@code REPLICA_UNAVAILABLE} if {@code offset} is
     *     outside the durable or sealed extent
     */
    ByteBuf readPackets(long offset, int length) throws IOException;

    /** Returns the capture times of the durable packets, from the index. Blocks unless that is cached. */
    ReplicaMarks readCaptureMarks() throws IOException;

    /** Returns the executor for a {@link #readPackets} that needs the journal's device, and should not queue for the disk. Never blocks. */
    default @Nullable Executor findReadExecutor(long offset, int length) {
        return null;
    }

    /** Deletes the replica durably and frees its space. */
    CompletableFuture<Void> deleteReplica();
}
