package io.leasefs.verification.chunkserver;

import io.leasefs.chunkserver.disk.AttachedDisk;
import io.leasefs.chunkserver.disk.Disk;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.file.FileReplicaStore;
import io.leasefs.protocol.runtime.EventLoop;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;

final class FileReplicaStoreTest extends AbstractReplicaStoreTest {
    /** Keeps few files open, so that the suite also covers replicas beyond that limit. */
    static final class FileStoreType implements StoreFixture.StoreType {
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
    StoreFixture.StoreType getStoreType() {
        return new FileStoreType();
    }
}
