package io.leasefs.chunkserver.store.journal;

import io.leasefs.chunkserver.store.AbstractReplicaStoreTest;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.file.FileReplicaStore;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.runtime.EventLoop;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;

/** The contract of a store, for replicas that use a journal on their own disk. */
public final class JournalContractTest extends AbstractReplicaStoreTest {
    /** Has a journal that the longer tests fill several times. */
    public static final class JournalStoreType implements StoreFixture.StoreType {
        @Override
        public void formatStore(Disk disk) throws IOException {
            FileReplicaStore.formatStore(disk);
        }

        @Override
        public ReplicaStore createStore(EventLoop loop, ByteBufAllocator allocator, AttachedDisk disk) {
            return new FileReplicaStore(loop, allocator, disk, 2, new JournalOptions(null, 2 << 20, 1), _ -> true);
        }
    }

    @Override
    protected StoreFixture.StoreType getStoreType() {
        return new JournalStoreType();
    }
}
