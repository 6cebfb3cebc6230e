package io.leasefs.chunkserver.store.file;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.journal.Journal;
import io.leasefs.chunkserver.store.journal.JournalExtent;
import io.leasefs.chunkserver.store.journal.JournalSet.LoadedJournal;
import io.netty.buffer.ByteBuf;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the retained packets of a journal on the data disk into the page cache, in order. After a reboot, verifying and destaging its
 * replicas would otherwise take one seek per flush.
 */
final class JournalPrefetch {
    private static final int STEP_BYTES = 2 << 20;

    private final FileReplicaStore store;
    private final Journal journal;
    private final long endAddress;
    private final CompletableFuture<Void> result = new CompletableFuture<>();

    private JournalPrefetch(FileReplicaStore store, Journal journal) {
        this.store = store;
        this.journal = journal;
        this.endAddress = journal.getEndAddress();
    }

    /** The result never fails: a read error only ends the prefetch. */
    static CompletableFuture<Void> prefetchPackets(FileReplicaStore store, LoadedJournal loaded) {
        LongSummaryStatistics addresses = loaded.replicas().values().stream()
                .filter(replica -> !replica.isReleased())
                .flatMap(replica -> replica.getExtents().stream())
                .mapToLong(JournalExtent::address)
                .summaryStatistics();
        // The replay has read a short range already. A hard disk reads half a step in the time of a seek.
        long rangeBytes = loaded.journal().getEndAddress() - addresses.getMin();
        if (loaded.journal().isExternal()
                || rangeBytes <= STEP_BYTES
                || rangeBytes >= addresses.getCount() * STEP_BYTES / 2) {
            return CompletableFuture.completedFuture(null);
        }
        var prefetch = new JournalPrefetch(store, loaded.journal());
        prefetch.readStep(addresses.getMin());
        return prefetch.result;
    }

    private void readStep(long address) {
        if (address >= endAddress) {
            result.complete(null);
            return;
        }
        int lengthBytes = (int) Math.min(STEP_BYTES, endAddress - address);
        DiskTasks.handleResult(
                store.loop,
                DiskTasks.submitAction(store.attachedDisk.destageExecutor(), store.loop, () -> {
                    ByteBuf buffer = store.allocator.directBuffer(lengthBytes, lengthBytes);
                    try {
                        journal.readBytes(buffer.nioBuffer(0, lengthBytes), address);
                    } finally {
                        buffer.release();
                    }
                }),
                _ -> readStep(address + lengthBytes),
                _ -> result.complete(null));
    }
}
