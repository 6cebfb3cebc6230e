package io.leasefs.chunkserver.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.volume.Volume;
import io.leasefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies and syncs the unsealed replicas of an earlier process while the server works. Each disk verifies the awaited ones at the
 * priority of reads, and otherwise one at a time in the background. Confined to the server's loop.
 */
final class LoadVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(LoadVerifier.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /** Lets a short replica pass a long one. */
    private static final int MAX_RUNNING_COUNT_PER_DISK = 3;

    /** Who waits for a verification. */
    enum Priority {
        /** Served in order. */
        COMMAND,
        /** Precedes the commands. The latest is first, because an earlier client may have turned to another server. */
        CLIENT
    }

    private static final class DiskQueue {
        final SequencedSet<Verification> awaited = new LinkedHashSet<>();
        final SequencedSet<Verification> background = new LinkedHashSet<>();
        int runningCount;
    }

    private static final class Verification {
        final UnsealedReplica replica;
        final Volume volume;
        final DiskQueue queue;
        final CompletableFuture<Void> end = new CompletableFuture<>();
        boolean isAwaited;
        boolean isStarted;

        Verification(UnsealedReplica replica, Volume volume, DiskQueue queue) {
            this.replica = replica;
            this.volume = volume;
            this.queue = queue;
        }
    }

    private final EventLoop loop;
    private final Consumer<UnsealedReplica> listener;
    private final Map<UnsealedReplica, Verification> verifications = new HashMap<>();
    private final Map<Volume, DiskQueue> queuesByVolume = new HashMap<>();

    /** @param listener gets each verified replica before those who wait for it */
    LoadVerifier(EventLoop loop, Consumer<UnsealedReplica> listener) {
        this.loop = loop;
        this.listener = listener;
    }

    static boolean isUnverified(@Nullable StoredReplica replica) {
        return replica instanceof UnsealedReplica unsealed && unsealed.isLoadPending();
    }

    /** Queues a replica whose load is pending. */
    void addReplica(UnsealedReplica replica, Volume volume) {
        DiskQueue queue = queuesByVolume.computeIfAbsent(volume, _ -> new DiskQueue());
        var verification = new Verification(replica, volume, queue);
        verifications.put(replica, verification);
        queue.background.add(verification);
        startVerifications(queue);
    }

    /** The result never fails. It completes once {@code replica} is verified, or its failed disk's replicas have left the table. */
    CompletableFuture<Void> requestVerification(@Nullable StoredReplica replica, Priority priority) {
        Verification verification = replica instanceof UnsealedReplica unsealed ? verifications.get(unsealed) : null;
        if (verification == null) {
            return completedFuture(null);
        }
        verification.isAwaited = true;
        DiskQueue queue = verification.queue;
        if (!verification.isStarted) {
            queue.background.remove(verification);
            switch (priority) {
                case COMMAND -> queue.awaited.add(verification);
                case CLIENT -> queue.awaited.addFirst(verification);
            }
            startVerifications(queue);
        }
        return verification.end;
    }

    private void startVerifications(DiskQueue queue) {
        while (queue.runningCount < MAX_RUNNING_COUNT_PER_DISK && !queue.awaited.isEmpty()) {
            startVerification(queue.awaited.removeFirst());
        }
        if (queue.runningCount == 0 && !queue.background.isEmpty()) {
            startVerification(queue.background.removeFirst());
        }
    }

    private void startVerification(Verification verification) {
        verification.isStarted = true;
        verification.queue.runningCount++;
        DiskTasks.handleResult(
                loop,
                verification.replica.completeLoad(() -> verification.isAwaited),
                _ -> {
                    listener.accept(verification.replica);
                    endVerification(verification);
                    releaseSlot(verification);
                },
                error -> handleFailure(verification, error));
    }

    /** The slot stays taken during the delay, because the next replica would lack the same resource. */
    private void handleFailure(Verification verification, IOException error) {
        if (verification.volume.isFailed()) {
            endVerification(verification);
            releaseSlot(verification);
            return;
        }
        LOG.warn("Cannot verify the replica of chunk {}: {}", verification.replica.getChunkId(), error.toString());
        loop.schedule(RETRY_DELAY.toNanos(), () -> {
            verification.isStarted = false;
            (verification.isAwaited ? verification.queue.awaited : verification.queue.background).add(verification);
            releaseSlot(verification);
        });
    }

    private void endVerification(Verification verification) {
        verifications.remove(verification.replica);
        verification.end.complete(null);
    }

    private void releaseSlot(Verification verification) {
        verification.queue.runningCount--;
        startVerifications(verification.queue);
        if (verification.queue.runningCount == 0) {
            queuesByVolume.remove(verification.volume);
        }
    }
}
