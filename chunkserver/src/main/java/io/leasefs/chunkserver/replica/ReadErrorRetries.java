package io.leasefs.chunkserver.replica;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ReplicaDamage;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Repeats the verification of an unsealed replica for as long as it meets I/O errors, which do not prove damage. Nothing
 * else reads a stale replica or a duplicate again, although it may hold the only copy of its bytes. Confined to the
 * server's loop.
 */
final class ReadErrorRetries {
    private static final long MIN_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long MAX_DELAY_NANOS = Duration.ofMinutes(5).toNanos();

    private final EventLoop loop;
    private final ReplicaTable table;
    private final ChunkOperationQueue operations;
    private final Set<UnsealedReplica> scheduledReplicas = new HashSet<>();

    ReadErrorRetries(EventLoop loop, ReplicaTable table, ChunkOperationQueue operations) {
        this.loop = loop;
        this.table = table;
        this.operations = operations;
    }

    /** Returns whether the last verification hit an I/O error, which an outage of the disk also causes. */
    static boolean hasReadError(UnsealedReplica replica) {
        ReplicaDamage damage = replica.getDamage();
        return damage != null && damage.getHasReadError();
    }

    /** Follows a load or a verification. Has no effect unless that met an I/O error. */
    void scheduleRetries(UnsealedReplica replica) {
        scheduleRetry(replica, MIN_DELAY_NANOS);
    }

    private void scheduleRetry(UnsealedReplica replica, long delayNanos) {
        if (needsRetry(replica) && scheduledReplicas.add(replica)) {
            loop.schedule(delayNanos, () -> runRetry(replica, Math.min(2 * delayNanos, MAX_DELAY_NANOS)));
        }
    }

    private void runRetry(UnsealedReplica replica, long nextDelayNanos) {
        CompletableFuture<Void> verification =
                operations.submitOperation(replica.getChunkId(), () -> verifyReplica(replica));
        DiskTasks.handleCompletion(loop, verification, () -> {
            scheduledReplicas.remove(replica);
            scheduleRetry(replica, nextDelayNanos);
        });
    }

    /** A verification that fails leaves the read error in place, and so leads to another retry. */
    private CompletableFuture<Void> verifyReplica(UnsealedReplica replica) {
        return needsRetry(replica)
                ? replica.verifyPackets()
                        .exceptionally(_ -> null)
                        .thenRun(() -> table.publishChange(replica.getChunkId()))
                : CompletableFuture.completedFuture(null);
    }

    private boolean needsRetry(UnsealedReplica replica) {
        return hasReadError(replica)
                && (replica.equals(table.findReplica(replica.getChunkId()))
                        || table.listDuplicates(replica.getChunkId()).contains(replica));
    }
}
