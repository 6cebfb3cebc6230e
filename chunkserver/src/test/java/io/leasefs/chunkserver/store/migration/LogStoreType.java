package io.leasefs.chunkserver.store.migration;

import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.file.FileReplicaStore;
import io.leasefs.chunkserver.store.journal.JournalContractTest.JournalStoreType;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.runtime.EventLoop;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;

/** Its first store writes a log of release 0.3.0 with small segments, and each later one migrates that log. */
public final class LogStoreType implements StoreFixture.StoreType {
    static final int SEGMENT_BYTES = 256 << 10;

    private boolean hasStarted;

    @Override
    public void formatStore(Disk disk) throws IOException {
        LogWriter.formatLog(disk);
    }

    @Override
    public ReplicaStore createStore(EventLoop loop, ByteBufAllocator allocator, AttachedDisk disk) {
        if (!hasStarted) {
            hasStarted = true;
            return new LogWriter(loop, disk, SEGMENT_BYTES);
        }
        return new MigratingStore(
                loop, allocator, (FileReplicaStore) new JournalStoreType().createStore(loop, allocator, disk));
    }
}
