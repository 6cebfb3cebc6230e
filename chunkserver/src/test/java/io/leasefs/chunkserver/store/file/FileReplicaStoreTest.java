package io.leasefs.chunkserver.store.file;

import io.leasefs.chunkserver.store.AbstractReplicaStoreTest;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.runtime.EventLoop;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;

public final class FileReplicaStoreTest extends AbstractReplicaStoreTest {
    /** Keeps few files open, so that the suite also covers replicas beyond that limit. */
    public static final class FileStoreType implements StoreFixture.StoreType {
        @Override
        public void formatStore(Disk disk) throws IOException {
            FileReplicaStore.formatStore(disk);
        }

        @Override
        public ReplicaStore createStore(EventLoop loop, ByteBufAllocator allocator, AttachedDisk disk) {
            return new FileReplicaStore(loop, allocator, disk, 2);
        }
    }

    @Override
    public StoreFixture.StoreType getStoreType() {
        return new FileStoreType();
    }
}
