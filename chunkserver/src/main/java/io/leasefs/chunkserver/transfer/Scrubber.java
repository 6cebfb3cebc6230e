package io.leasefs.chunkserver.transfer;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.replica.ReplicaManager;
import io.leasefs.chunkserver.replica.ReplicaTable;
import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.volume.VolumeSet;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.read.VerifiedPackets;
import io.leasefs.protocol.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads replicas back to find damage: every sealed replica once per period, and any replica on request. It reads as a
 * client would, so it never sees a packet that is still being written. Each disk has its own queue and rate limit, so that the disks work in parallel. Confined to the server's loop.
 *
 * <p>A period is divided into slots, and the hash of its chunk id gives each replica one of them. So the time of its verification does
 * not depend on the creation or deletion of other replicas.
 */
public final class Scrubber {
    /** A period has one slot per second within these bounds. Each slot costs a pass over the table. */
    private static final int MIN_SLOT_COUNT = 10;

    private static final int MAX_SLOT_COUNT = 1024;
    private static final int SEARCH_PAGE_COUNT = 1024;
    private static final Duration SEARCH_PAUSE = Duration.ofMillis(1);
    private static final int MAX_REQUEST_COUNT = 4096;

    /** Requested verifications are few, and someone is waiting for the result. */
    private static final int REQUEST_RATE_FACTOR = 8;

    /**
     * In chunk id order, consecutive replicas lie on random disks. With this many replicas queued, nearly every disk
     * has one to verify.
     */
    private static final int QUEUED_REPLICAS_PER_DISK = 16;

    /** A larger read saves seeks, but delays flushes more. */
    public static final int READ_BYTES = 2 << 20;

    /** The replicas that are due on one disk. The first one is being verified. */
    private record DiskQueue(Queue<SealedReplica> replicas, RateLimiter limiter) {}

    private final EventLoop loop;
    private final VolumeSet volumes;
    private final ReplicaTable table;
    private final ReplicaManager replicaManager;
    private final int slotCount;
    private final long slotNanos;
    private final long bytesPerSecond;
    private final Map<String, DiskQueue> queuesByDiskName = new HashMap<>();
    private final RateLimiter requestLimiter;
    private final SequencedSet<ChunkId> requestedChunkIds = new LinkedHashSet<>();
    private @Nullable ChunkId previousChunkId;
    private int slotIndex;
    private int dueSlotCount;
    private boolean isSearchScheduled;
    private int queuedReplicaCount;

    public Scrubber(
            EventLoop loop,
            VolumeSet volumes,
            ReplicaTable table,
            ReplicaManager replicaManager,
            Duration period,
            long bytesPerSecond) {
        this.loop = loop;
        this.volumes = volumes;
        this.table = table;
        this.replicaManager = replicaManager;
        this.slotCount = Math.clamp(period.toSeconds(), MIN_SLOT_COUNT, MAX_SLOT_COUNT);
        this.slotNanos = period.toNanos() / slotCount;
        this.bytesPerSecond = bytesPerSecond;
        this.requestLimiter = new RateLimiter(loop, bytesPerSecond * REQUEST_RATE_FACTOR);
    }

    /** Starts at a random slot, so that frequent restarts do not leave the last ones unverified. */
    public void start() {
        slotIndex = loop.getRandom().nextInt(slotCount);
        loop.schedule(slotNanos, this::handleTick);
    }

    /** Queues a verification of the chunk's replica, unless one is queued or the queue is full. */
    public void requestVerification(ChunkId chunkId) {
        if (requestedChunkIds.size() < MAX_REQUEST_COUNT
                && requestedChunkIds.add(chunkId)
                && requestedChunkIds.size() == 1) {
            verifyFirstRequest();
        }
    }

    private void verifyFirstRequest() {
        while (!requestedChunkIds.isEmpty()) {
            StoredReplica replica = table.findReplica(requestedChunkIds.getFirst());
            if (replica != null) {
                new Verification(replica, requestLimiter, () -> {
                            requestedChunkIds.removeFirst();
                            verifyFirstRequest();
                        })
                        .readExtent();
                return;
            }
            requestedChunkIds.removeFirst();
        }
    }

    private void handleTick() {
        loop.schedule(slotNanos, this::handleTick);
        dueSlotCount = Math.min(dueSlotCount + 1, slotCount);
        queueDueReplicas();
    }

    /** Searches one page of the table for replicas of the slot, and continues in a later task. */
    private void queueDueReplicas() {
        if (dueSlotCount == 0 || isSearchScheduled || isQueueFull()) {
            return;
        }
        List<SealedReplica> replicas = table.listCurrentReplicas(previousChunkId, SEARCH_PAGE_COUNT);
        for (SealedReplica replica : replicas) {
            if (isQueueFull()) {
                return;
            }
            previousChunkId = replica.getChunkId();
            if (Math.floorMod(replica.getChunkId().computeDigest(), slotCount) == slotIndex) {
                queueReplica(replica);
            }
        }
        if (replicas.size() < SEARCH_PAGE_COUNT) {
            previousChunkId = null;
            slotIndex = (slotIndex + 1) % slotCount;
            dueSlotCount--;
        }
        if (dueSlotCount > 0) {
            isSearchScheduled = true;
            loop.schedule(SEARCH_PAUSE.toNanos(), () -> {
                isSearchScheduled = false;
                queueDueReplicas();
            });
        }
    }

    private boolean isQueueFull() {
        return queuedReplicaCount >= QUEUED_REPLICAS_PER_DISK * volumes.getDiskCount();
    }

    private void queueReplica(SealedReplica replica) {
        DiskQueue queue = queuesByDiskName.computeIfAbsent(
                volumes.getVolume(replica).getName(),
                _ -> new DiskQueue(new ArrayDeque<>(), new RateLimiter(loop, bytesPerSecond)));
        if (!queue.replicas().contains(replica)) {
            queuedReplicaCount++;
            queue.replicas().add(replica);
            if (queue.replicas().size() == 1) {
                verifyFirstReplica(queue);
            }
        }
    }

    private void verifyFirstReplica(DiskQueue queue) {
        new Verification(queue.replicas().element(), queue.limiter(), () -> {
                    queue.replicas().remove();
                    queuedReplicaCount--;
                    if (!queue.replicas().isEmpty()) {
                        verifyFirstReplica(queue);
                    }
                    queueDueReplicas();
                })
                .readExtent();
    }

    /** Reads one replica from start to end, one disk task at a time. */
    private final class Verification {
        private final StoredReplica replica;
        private final RateLimiter limiter;
        private final Runnable completionHandler;

        Verification(StoredReplica replica, RateLimiter limiter, Runnable completionHandler) {
            this.replica = replica;
            this.limiter = limiter;
            this.completionHandler = completionHandler;
        }

        void readExtent() {
            runTask(replica::readExtent, extent -> verifyRange(extent.getStartOffset(), extent.getEndOffset()));
        }

        private void verifyRange(long offset, long endOffset) {
            if (offset >= endOffset) {
                completionHandler.run();
                return;
            }
            int length = (int) Math.min(endOffset - offset, READ_BYTES);
            limiter.scheduleTransfer(
                    length,
                    () -> runTask(() -> readPackets(offset, length), nextOffset -> verifyRange(nextOffset, endOffset)));
        }

        /** Returns the offset after the intact packets. */
        private long readPackets(long offset, int length) throws IOException {
            ByteBuf packets = replica.readPackets(offset, length);
            try {
                return VerifiedPackets.verifyPackets(
                                packets, replica.getChunkId().fileId(), offset)
                        .endOffset();
            } finally {
                packets.release();
            }
        }

        private <T> void runTask(DiskTasks.Task<T> task, Consumer<T> resultHandler) {
            DiskTasks.handleResult(
                    loop,
                    DiskTasks.submitTask(
                            volumes.getVolume(replica).getAttachedDisk().backgroundExecutor(), loop, task),
                    resultHandler,
                    error -> {
                        if (error instanceof DamagedReplicaException) {
                            replicaManager.reportDamage(replica, error);
                        }
                        completionHandler.run();
                    });
        }
    }
}
