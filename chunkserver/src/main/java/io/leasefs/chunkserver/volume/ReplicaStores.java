package io.leasefs.chunkserver.volume;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.file.FileReplicaStore;
import io.leasefs.chunkserver.store.journal.JournalOptions;
import io.leasefs.chunkserver.store.migration.MigratingStore;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.runtime.EventLoop;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * Formats and opens the store of a disk.
 *
 * @param maxOpenFiles the descriptors that a store may hold between appends
 */
public record ReplicaStores(
        EventLoop loop, ByteBufAllocator allocator, JournalDirectory journalDirectory, int maxOpenFiles) {

    /** Creates an empty store, and refuses a disk that holds replicas. Blocks. */
    public static void formatStore(Disk disk) throws IOException {
        if (MigratingStore.hasLog(disk)) {
            MigratingStore.discardEmptyLog(disk);
        }
        FileReplicaStore.formatStore(disk);
    }

    /** Returns the disk's store, not yet loaded. */
    public CompletableFuture<ReplicaStore> openStore(AttachedDisk disk, JournalOptions journalOptions) {
        return DiskTasks.submitTask(disk.writeExecutor(), loop, () -> {
            boolean hasLog = MigratingStore.hasLog(disk.disk());
            // Release 0.3.0 refuses a disk with a log from now on, so it cannot miss the journal.
            var files = new FileReplicaStore(
                    loop,
                    allocator,
                    disk,
                    maxOpenFiles,
                    journalOptions,
                    header -> hasLog || needsCurrentRelease(header));
            return hasLog ? new MigratingStore(loop, allocator, files) : files;
        });
    }

    /** Release 0.3.0 may open the disk again until the upgrade is finalized, and would miss the packets of version 1 in a journal. */
    private static boolean needsCurrentRelease(ReplicaHeader header) {
        return header.packetEpoch() != Packets.NO_EPOCH;
    }
}
