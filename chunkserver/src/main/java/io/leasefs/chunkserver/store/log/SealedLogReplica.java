package io.leasefs.chunkserver.store.log;

import io.leasefs.chunkserver.store.ReplicaMarks;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.SealedBounds;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.log.CatalogEntry.Sealed;
import io.leasefs.chunkserver.wire.LogRecord;
import io.leasefs.chunkserver.wire.SealRecord;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.Progress;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A sealed replica, and also the form in which the catalog keeps it. It is the only object, besides its location, that a
 * server holds per sealed replica, so every field costs 4.5 million times its size on twelve full disks.
 */
final class SealedLogReplica implements SealedReplica {
    private final LogReplicaStore store;
    private final long serialNumber;
    private final long fileId;
    private final int chunkIndex;
    private final long version;
    private final long packetEpoch;

    /** A {@link PackedLocation}. */
    private volatile byte[] location;

    private volatile boolean isCorrupt;

    SealedLogReplica(LogReplicaStore store, Sealed entry) {
        this(
                store,
                entry.serialNumber(),
                entry.seal().getFileId(),
                entry.seal().getChunkIndex(),
                entry.seal().getVersion(),
                entry.seal().getPacketEpoch(),
                PackedLocation.packLocation(entry.seal()));
        this.isCorrupt = entry.isCorrupt();
    }

    SealedLogReplica(
            LogReplicaStore store,
            long serialNumber,
            long fileId,
            int chunkIndex,
            long version,
            long packetEpoch,
            byte[] location) {
        this.store = store;
        this.serialNumber = serialNumber;
        this.fileId = fileId;
        this.chunkIndex = chunkIndex;
        this.version = version;
        this.packetEpoch = packetEpoch;
        this.location = location;
    }

    /** Returns a {@link PackedLocation}, which the caller must not change. */
    byte[] getLocation() {
        return location;
    }

    long getSerialNumber() {
        return serialNumber;
    }

    /** Any thread may call it. */
    Sealed createEntry() {
        SealRecord seal = PackedLocation.unpackLocation(location)
                .setFileId(fileId)
                .setChunkIndex(chunkIndex)
                .setVersion(version)
                .setPacketEpoch(packetEpoch)
                .build();
        return new Sealed(serialNumber, seal, isCorrupt);
    }

    /** Takes the location and the corrupt mark of a later entry of this replica. */
    void updateEntry(Sealed entry) {
        location = PackedLocation.packLocation(entry.seal());
        isCorrupt = entry.isCorrupt();
    }

    @Override
    public ReplicaStore getStore() {
        return store;
    }

    @Override
    public ChunkId getChunkId() {
        return new ChunkId(fileId, chunkIndex);
    }

    @Override
    public long getVersion() {
        return version;
    }

    @Override
    public long getPacketEpoch() {
        return packetEpoch;
    }

    @Override
    public boolean isCorrupt() {
        return isCorrupt;
    }

    @Override
    public Progress readExtent() throws IOException {
        return readBounds().extent();
    }

    @Override
    public SealedBounds readBounds() throws IOException {
        LogReader reader = store.getLog().reader();
        return reader.readReplica(
                serialNumber, entry -> reader.readIndex((Sealed) entry).bounds());
    }

    @Override
    public List<Progress> listIntactExtents() throws IOException {
        LogReader reader = store.getLog().reader();
        return reader.readReplica(serialNumber, entry -> reader.listIntactExtents((Sealed) entry, getChunkId()));
    }

    @Override
    public ByteBuf readPackets(long offset, int length) throws IOException {
        LogReader reader = store.getLog().reader();
        return reader.readReplica(
                serialNumber, entry -> reader.readSealedPackets((Sealed) entry, getChunkId(), offset, length));
    }

    @Override
    public ReplicaMarks readCaptureMarks() throws IOException {
        LogReader reader = store.getLog().reader();
        return reader.readReplica(
                serialNumber, entry -> reader.getIndex((Sealed) entry).packets().getReplicaMarks());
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
