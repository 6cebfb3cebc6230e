package io.leasefs.chunkserver.store;

import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A gapless prefix of a chunk's packets. Every method that returns a future first stops the appends. */
public non-sealed interface UnsealedReplica extends StoredReplica {
    /** Returns the durable header. */
    ReplicaHeader getHeader();

    /**
     * Returns whether an earlier process wrote the packets, and {@link #completeLoad} has not succeeded. Until then only the header is
     * known: the replica appears empty, and must not be read, verified, fenced or sealed.
     */
    boolean isLoadPending();

    /**
     * Finds the intact packets of a replica whose load is pending, in bounded steps, and syncs them. An unreadable replica is damaged.
     * After a failure the load is still pending.
     *
     * @param isAwaited is called before each step, which runs at the priority of a read if it returns true, and otherwise in the background
     */
    CompletableFuture<Void> completeLoad(BooleanSupplier isAwaited);

    /** Returns the prefix that is durable and not known to be damaged. */
    Progress getDurable();

    /** Returns the greatest acknowledged flush point in an intact header that this process has stored or scanned, or 0. */
    long getAcknowledgedFlushPoint();

    /** Returns what the load or the last verification found after that prefix, or null if all stored bytes are intact. */
    @Nullable
    ReplicaDamage getDamage();

    /** Returns whether the load took the first packets from a stored index, instead of reading and verifying them. */
    boolean hasRestoredIndex();

    /** Returns whether a write or a sync failed. A failed replica is never synced again. */
    boolean isFailed();

    /**
     * Queues verified packets that continue the earlier ones, and takes ownership of one reference to {@code packets},
     * whose tags it overwrites.
     * Packets that arrive during a sync share the next one. All calls on a replica pass the same listener.
     */
    void appendPackets(ByteBuf packets, AppendListener listener);

    /**
     * Does what {@link #appendPackets} does, for packets that no flush waits for. They are written with the next packets
     * of that method, or else at bulk priority: once 2 MiB have accumulated, after 1.5 s, or at {@link #endDeferral}.
     */
    void deferPackets(ByteBuf packets, AppendListener listener);

    void endDeferral();

    /** Returns what orders this replica's writes among those of its disk. */
    StreamShare getShare();

    /**
     * Refuses further appends. Completes, never exceptionally, once the queued ones are durable or have failed. Unless the
     * replica {@linkplain StreamShare#isExempt is exempt}, those whose write has not begun are dropped.
     */
    CompletableFuture<Void> stopAppends();

    /** Reads the packets back. If one is damaged, the durable prefix ends before it, and later intact ones stay readable. */
    CompletableFuture<Void> verifyPackets();

    /** Durably takes {@code version}. Fails for a failed replica. */
    CompletableFuture<Void> fenceReplica(long version);

    /**
     * Durably turns this replica into a sealed one, which replaces it. The durable prefix must cover the extent. Fails
     * for a failed replica.
     */
    CompletableFuture<SealedReplica> sealReplica(long startOffset, long endOffset);

    /** Returns whether I/O errors that may still end hide the last stored packets. */
    boolean isEndProvisional();
}
