package io.leasefs.chunkserver.volume;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.CompactionMode;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.StoreType;
import io.leasefs.chunkserver.store.file.FileReplicaStore;
import io.leasefs.chunkserver.store.journal.JournalOptions;
import io.leasefs.chunkserver.store.log.LogReplicaStore;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.runtime.EventLoop;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Formats and opens a store of either type.
 *
 * @param maxOpenFiles the descriptors that a file-per-replica store may hold between appends
 * @param maxSegmentBytes the segment size of a shared-log store
 */
public record ReplicaStores(
        EventLoop loop,
        ByteBufAllocator allocator,
        JournalDirectory journalDirectory,
        int maxOpenFiles,
        long maxSegmentBytes,
        CompactionMode compactionMode) {

    /** Creates an empty store, and refuses a disk that holds replicas. An interrupted format keeps its type. Blocks. */
    public static void formatStore(Disk disk, StoreType type, RandomGenerator random) throws IOException {
        StoreType existingType = findStoreType(disk);
        switch (existingType == null ? type : existingType) {
            case LOG -> LogReplicaStore.formatStore(disk, random);
            case FILE -> FileReplicaStore.formatStore(disk);
        }
    }

    /** Returns the store that the disk was formatted with, not yet loaded. */
    public CompletableFuture<ReplicaStore> openStore(AttachedDisk disk, JournalOptions journalOptions) {
        return DiskTasks.submitTask(disk.writeExecutor(), loop, () -> switch (findStoreType(disk.disk())) {
            case LOG -> new LogReplicaStore(loop, allocator, disk, maxSegmentBytes, compactionMode);
            case FILE ->
                new FileReplicaStore(
                        loop, allocator, disk, maxOpenFiles, journalOptions, ReplicaStores::needsCurrentRelease);
            case null -> throw new IOException("disk " + disk.disk().getName() + " has no replica store");
        });
    }

    /** Release 0.3.0 may open the disk again until the upgrade is finalized, and would miss the packets of version 1 in a journal. */
    private static boolean needsCurrentRelease(ReplicaHeader header) {
        return header.packetEpoch() != Packets.NO_EPOCH;
    }

    private static @Nullable StoreType findStoreType(Disk disk) throws IOException {
        for (String name : disk.listDirectory("")) {
            if (name.equals(LogReplicaStore.DIRECTORY)) {
                return StoreType.LOG;
            }
            if (name.equals(FileReplicaStore.DIRECTORY)) {
                return StoreType.FILE;
            }
        }
        return null;
    }
}
