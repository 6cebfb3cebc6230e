package io.leasefs.chunkserver.store;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The replicas of one disk. A store keeps bytes durable and verifiable; which replica may exist, and when, is its
 * caller's decision. It may therefore hold several replicas of one chunk, which are independent of each other.
 *
 * <p>The store and its replicas are confined to one event loop, on which every future completes, unless a method
 * says otherwise. A future fails only with an {@link IOException}. The caller runs at most one operation
 * that returns a future on a replica at a time; {@link UnsealedReplica#stopAppends} and reads are exempt.
 */
public interface ReplicaStore {
    /** Errors that last this long on a disk that stays in service count as bad sectors. */
    Duration MAX_ERROR_DURATION = Duration.ofHours(1);

    /**
     * Returns the inventory, and must complete before any other call. Every unsealed replica in it is closed to appends. Unless
     * {@linkplain UnsealedReplica#isLoadPending its load is pending}, it is durable, and is verified or
     * {@linkplain UnsealedReplica#hasRestoredIndex has a restored index}. The packets of sealed replicas are not read.
     */
    CompletableFuture<List<StoredReplica>> loadReplicas();

    /** Creates a durable empty replica that accepts appends. */
    CompletableFuture<UnsealedReplica> createReplica(ReplicaHeader header);

    /**
     * Creates a temporary replica that accepts appends at background priority. {@link UnsealedReplica#sealReplica} or
     * {@link UnsealedReplica#fenceReplica} installs it atomically; until then a restart discards it.
     */
    CompletableFuture<UnsealedReplica> createCopy(ReplicaHeader header);

    /** Any thread may call it. */
    default boolean holdsReplica(StoredReplica replica) {
        return replica.getStore().equals(this);
    }

    /** Returns whether I/O errors that may still end have hidden replicas or packets from the load. */
    default boolean isInventoryProvisional() {
        return false;
    }

    /** Returns whether {@link UnsealedReplica#isLoadPending} holds for a replica of the inventory. */
    default boolean hasPendingLoads() {
        return false;
    }

    /** Returns whether a journal was lost, so that the store may have had replicas of which it has no trace. */
    default boolean hasLostRecords() {
        return false;
    }

    /** Takes time in proportion to the unsealed replicas. */
    default JournalStatus describeJournal() {
        return JournalStatus.NONE;
    }

    /** Sets what runs once the store finds that a transient I/O error has left its inventory incomplete. */
    default void setReloadListener(Consumer<IOException> listener) {}

    /** Sets what runs when the store's background work cannot read a replica. */
    default void setDamageListener(BiConsumer<StoredReplica, IOException> listener) {}

    /** Returns the bytes of the replicas that are still in the format of an earlier release. */
    default long getUnmigratedBytes() {
        return 0;
    }

    /** Ends the store's periodic work permanently, because its disk is out of service. Every future still completes. */
    default void stopMaintenance() {}
}
