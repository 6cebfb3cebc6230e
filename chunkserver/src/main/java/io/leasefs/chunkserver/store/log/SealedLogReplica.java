package io.leasefs.chunkserver.store.log;

import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.log.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.packet.PacketReader;
import io.leasefs.chunkserver.wire.LogRecord;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.Progress;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A handle on a sealed catalog entry, which compaction may replace. */
final class SealedLogReplica implements SealedReplica {
    private final LogReplicaStore store;
    private final long serialNumber;
    private final ChunkId chunkId;
    private final long version;
    private volatile boolean isCorrupt;

    SealedLogReplica(LogReplicaStore store, Sealed entry) {
        this.store = store;
        this.serialNumber = entry.serialNumber();
        this.chunkId = new ChunkId(entry.seal().getFileId(), entry.seal().getChunkIndex());
        this.version = entry.seal().getVersion();
        this.isCorrupt = entry.isCorrupt();
    }

    @Override
    public ReplicaStore getStore() {
        return store;
    }

    @Override
    public ChunkId getChunkId() {
        return chunkId;
    }

    @Override
    public long getVersion() {
        return version;
    }

    @Override
    public boolean isCorrupt() {
        return isCorrupt;
    }

    @Override
    public Progress readExtent() throws IOException {
        LogReader reader = store.getLog().reader();
        return reader.readReplica(
                serialNumber,
                entry -> reader.readIndex(((Sealed) entry).seal()).packets().extent());
    }

    @Override
    public ByteBuf readPackets(long offset, int length) throws IOException {
        LogReader reader = store.getLog().reader();
        return reader.readReplica(serialNumber, entry -> {
            try (PacketReader packets = reader.openPackets(entry, chunkId)) {
                return packets.readPackets(
                        reader.getIndex(((Sealed) entry).seal()).packets(), offset, length);
            }
        });
    }

    @Override
    public @Nullable ByteBuf findCachedPackets(long offset, int length) {
        return store.getLog().reader().findCachedPackets(serialNumber, offset, length);
    }

    @Override
    public CompletableFuture<Void> markCorrupt() {
        isCorrupt = true;
        return store.getLog()
                .writer()
                .writeRecord(
                        LogRecord.newBuilder().setSerialNumber(serialNumber).setIsCorrupt(true))
                .thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Void> deleteReplica() {
        return store.deleteReplica(serialNumber);
    }
}
