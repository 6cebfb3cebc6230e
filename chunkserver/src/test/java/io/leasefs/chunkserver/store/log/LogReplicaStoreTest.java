package io.leasefs.chunkserver.store.log;

import io.leasefs.chunkserver.store.AbstractReplicaStoreTest;
import io.leasefs.chunkserver.store.CompactionMode;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.runtime.EventLoop;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.SplittableRandom;

public final class LogReplicaStoreTest extends AbstractReplicaStoreTest {
    static final int SEGMENT_BYTES = 256 << 10;

    /** Has small segments, so that replicas span several and checkpoints are frequent. */
    public static final class LogStoreType implements StoreFixture.StoreType {
        private final CompactionMode compactionMode;

        public LogStoreType() {
            this(CompactionMode.LAZY);
        }

        public LogStoreType(CompactionMode compactionMode) {
            this.compactionMode = compactionMode;
        }

        @Override
        public void formatStore(Disk disk) throws IOException {
            LogReplicaStore.formatStore(disk, new SplittableRandom(1));
        }

        @Override
        public ReplicaStore createStore(EventLoop loop, ByteBufAllocator allocator, AttachedDisk disk) {
            return new LogReplicaStore(loop, allocator, disk, SEGMENT_BYTES, compactionMode);
        }
    }

    @Override
    public StoreFixture.StoreType getStoreType() {
        return new LogStoreType();
    }
}
