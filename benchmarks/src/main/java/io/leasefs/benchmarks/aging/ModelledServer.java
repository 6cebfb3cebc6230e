package io.leasefs.benchmarks.aging;

import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.store.file.FileReplicaStore;
import io.leasefs.chunkserver.store.journal.DirectoryMarker;
import io.leasefs.chunkserver.store.journal.JournalDevice;
import io.leasefs.chunkserver.store.journal.JournalOptions;
import io.leasefs.protocol.disk.AttachedDisk;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One process with a store on a modelled hard disk, in simulated time. */
record ModelledServer(
        SimulatedLoop loop, HardDiskQueue queue, SparseDisk disk, AttachedDisk attachedDisk, ReplicaStore store) {
    /** Has one arena with chunks of 64 MiB. The default pool would allocate and clear a chunk for most large flushes. */
    static final PooledByteBufAllocator ALLOCATOR = new PooledByteBufAllocator(true, 0, 1, 8192, 13, 0, 0, false);

    static {
        // Never released, because the pool frees a chunk that becomes empty.
        ALLOCATOR.directBuffer(1 << 20);
    }

    /** Returns a server with an empty store, which is loaded. */
    static ModelledServer formatServer(long capacityBytes, long seed) throws IOException {
        return formatServer(capacityBytes, 0, seed);
    }

    /** @param ssdJournalBytes the size of a journal on a modelled SSD, or 0 for the default journal on the hard disk */
    static ModelledServer formatServer(long capacityBytes, long ssdJournalBytes, long seed) throws IOException {
        var loop = new SimulatedLoop(seed);
        var disk = new SparseDisk(capacityBytes, new HardDiskQueue(loop));
        FileReplicaStore.formatStore(disk);
        JournalDevice device = null;
        if (ssdJournalBytes > 0) {
            HardDiskQueue ssdQueue = HardDiskQueue.createSsdQueue(loop);
            var ssd = new SparseDisk(2 * ssdJournalBytes, ssdQueue);
            ssd.setCachingJournal(false);
            DirectoryMarker.createMarker(ssd);
            device = new JournalDevice(ssdQueue.attachUnscheduledDisk(ssd));
        }
        ModelledServer server = attachDisk(loop, disk, new JournalOptions(device, ssdJournalBytes, 1));
        server.loop().waitFor(server.store().loadReplicas());
        return server;
    }

    /** Returns a new process at time 0, whose store is not loaded. An earlier process must not run again. */
    static ModelledServer attachDisk(SparseDisk disk, long seed) {
        return attachDisk(new SimulatedLoop(seed), disk, new JournalOptions(null, 0, 1));
    }

    private static ModelledServer attachDisk(SimulatedLoop loop, SparseDisk disk, JournalOptions journalOptions) {
        var queue = new HardDiskQueue(loop);
        disk.setQueue(queue);
        AttachedDisk attachedDisk = queue.attachDisk(disk);
        var store = new FileReplicaStore(loop, ALLOCATOR, attachedDisk, 8192, journalOptions, _ -> true);
        return new ModelledServer(loop, queue, disk, attachedDisk, store);
    }

    /** Completes the pending loads one at a time in the background, as a chunk server does while nobody waits for them. */
    CompletableFuture<Void> verifyReplicas(List<UnsealedReplica> replicas) {
        CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
        for (UnsealedReplica replica : replicas) {
            if (replica.isLoadPending()) {
                result = result.thenCompose(_ -> replica.completeLoad(() -> false));
            }
        }
        return result;
    }
}
