package io.leasefs.chunkserver.store.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.disk.LocalDisk;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.file.FileReplicaStore;
import io.leasefs.chunkserver.store.journal.JournalOptions;
import io.leasefs.chunkserver.wire.InventoryBatch;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.runtime.EventLoop;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A load needs little more heap than its result, so a server at its replica limit can start. */
final class InventoryMemoryTest implements StoreFixture.StoreType {
    private static final int NAME_COUNT = 300_000;
    private static final int BATCH_NAME_COUNT = 1000;

    private final AtomicLong loadingBytes = new AtomicLong();

    @Override
    public void formatStore(Disk disk) throws IOException {
        FileReplicaStore.formatStore(disk);
    }

    /** The store tests the header of each file while it adds the files. None matches, so it tests all. */
    @Override
    public ReplicaStore createStore(EventLoop loop, ByteBufAllocator allocator, AttachedDisk disk) {
        return new FileReplicaStore(loop, allocator, disk, 2, new JournalOptions(null, 256 << 10, 1), header -> {
            if (header.chunkId().fileId() == NAME_COUNT) {
                loadingBytes.set(measureLiveBytes());
            }
            return false;
        });
    }

    @Test
    void loadRetainsNoNames(@TempDir Path directory) throws IOException {
        var fixture = new StoreFixture(this, 1, directory);
        fixture.host.cutPower();
        try (DiskFile file = new LocalDisk(directory).createFile(InventoryFile.PATH)) {
            InventoryBatch.Builder batch = InventoryBatch.newBuilder();
            for (int fileId = 1; fileId <= NAME_COUNT; fileId++) {
                batch.addPresentNames("%d_0_4294967297_%d@7.sealed".formatted(fileId, Long.MAX_VALUE - fileId));
                if (fileId % BATCH_NAME_COUNT == 0) {
                    batch.setEndsListing(fileId == NAME_COUNT);
                    file.writeBytes(file.getSize(), InventoryFile.encodeBatch(batch.build(), file.getSize()));
                    batch.clear();
                }
            }
        }

        List<StoredReplica> replicas = fixture.restartStore();

        assertThat(loadingBytes.get()).isPositive();
        assertThat((loadingBytes.get() - measureLiveBytes()) / NAME_COUNT).isLessThan(30);
        assertThat(replicas.size()).isEqualTo(NAME_COUNT);
    }

    private static long measureLiveBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
