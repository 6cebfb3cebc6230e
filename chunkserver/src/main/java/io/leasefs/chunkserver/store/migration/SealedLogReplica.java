package io.leasefs.chunkserver.store.migration;

import com.google.common.base.Throwables;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.ReplicaMarks;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.SealedBounds;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.file.ReplicaFileImport;
import io.leasefs.chunkserver.store.migration.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.migration.CatalogEntry.Unsealed;
import io.leasefs.chunkserver.store.migration.LogReader.LoadedIndex;
import io.leasefs.chunkserver.store.packet.PacketReader;
import io.leasefs.chunkserver.wire.SealRecord;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.wire.Progress;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A sealed replica of the log, which forwards to a replica file after its migration. A server holds one per replica until it restarts, so
 * every field costs 4.5 million times its size on twelve full disks.
 */
final class SealedLogReplica implements SealedReplica, LogReplica {
    private static final Logger LOG = LoggerFactory.getLogger(SealedLogReplica.class);

    /** A replica that the log left unsealed. Its index is not stored. */
    private record MarkedSeal(Unsealed entry, Progress extent) {}

    private interface Read<S, T> {
        T readFrom(S source) throws IOException;
    }

    private final MigratingStore store;
    private final long serialNumber;
    private final long fileId;
    private final int chunkIndex;
    private final long version;

    /** A {@link PackedLocation} or a {@link MarkedSeal}. */
    private final Object location;

    /** Set under this object's monitor, which only disk tasks take, so that a read that fails during the rename finds it. */
    private volatile @Nullable SealedReplica file;

    private volatile boolean isCorrupt;

    SealedLogReplica(MigratingStore store, Sealed entry) {
        this(
                store,
                entry.serialNumber(),
                entry.seal().getFileId(),
                entry.seal().getChunkIndex(),
                entry.seal().getVersion(),
                PackedLocation.packLocation(entry.seal()));
        this.isCorrupt = entry.isCorrupt();
    }

    SealedLogReplica(MigratingStore store, Unsealed entry, long version, Progress extent) {
        this(
                store,
                entry.serialNumber(),
                entry.getChunkId().fileId(),
                entry.getChunkId().chunkIndex(),
                version,
                new MarkedSeal(entry, extent));
    }

    SealedLogReplica(
            MigratingStore store, long serialNumber, long fileId, int chunkIndex, long version, Object location) {
        this.store = store;
        this.serialNumber = serialNumber;
        this.fileId = fileId;
        this.chunkIndex = chunkIndex;
        this.version = version;
        this.location = location;
    }

    @Override
    public long getSerialNumber() {
        return serialNumber;
    }

    @Override
    public StoredReplica asStoredReplica() {
        return this;
    }

    @Override
    public CatalogEntry createEntry() {
        if (location instanceof MarkedSeal seal) {
            return seal.entry();
        }
        SealRecord seal = PackedLocation.unpackLocation((byte[]) location)
                .setFileId(fileId)
                .setChunkIndex(chunkIndex)
                .setVersion(version)
                .build();
        return new Sealed(serialNumber, seal, isCorrupt);
    }

    boolean hasStoredIndex() {
        return !(location instanceof MarkedSeal);
    }

    /** Sets the mark that a load has found. */
    void restoreCorruptMark() {
        isCorrupt = true;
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
        return Packets.NO_EPOCH;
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
        return readReplica(SealedReplica::readBounds, () -> loadIndex().bounds());
    }

    @Override
    public ReplicaMarks readCaptureMarks() throws IOException {
        return readReplica(
                SealedReplica::readCaptureMarks, () -> getIndex().packets().getReplicaMarks());
    }

    @Override
    public List<Progress> listIntactExtents() throws IOException {
        return readReplica(SealedReplica::listIntactExtents, () -> {
            LoadedIndex index = getIndex();
            try (PacketReader packets = store.reader.openPackets(createEntry(), index.extents())) {
                return packets.scanDurableBytes(index.packets().packetBytes()).listIntactExtents();
            }
        });
    }

    @Override
    public ByteBuf readPackets(long offset, int length) throws IOException {
        return readReplica(installed -> installed.readPackets(offset, length), () -> {
            LoadedIndex cachedIndex = store.reader.indexCache.getIfPresent(serialNumber);
            try {
                return readIndexedPackets(cachedIndex != null ? cachedIndex : loadIndex(), offset, length);
            } catch (IOException error) {
                if (cachedIndex == null || !cachedIndex.isRebuilt()) {
                    throw error;
                }
                // A rebuilt index lacks the packets that were unreadable at its time.
                return readIndexedPackets(loadIndex(), offset, length);
            }
        });
    }

    @Override
    public @Nullable ByteBuf findCachedPackets(long offset, int length) {
        SealedReplica installed = file;
        return installed == null ? null : installed.findCachedPackets(offset, length);
    }

    @Override
    public CompletableFuture<Void> markCorrupt() {
        isCorrupt = true;
        return store.runExclusively(serialNumber, () -> {
            SealedReplica installed = file;
            return installed != null ? installed.markCorrupt() : store.markers.markCorrupt(serialNumber);
        });
    }

    @Override
    public CompletableFuture<Void> deleteReplica() {
        return store.runExclusively(serialNumber, () -> {
            SealedReplica installed = file;
            return installed != null ? installed.deleteReplica() : store.removeReplica(this);
        });
    }

    @Override
    public ExtentMap readExtents(boolean skipsErrors) throws IOException {
        if (location instanceof MarkedSeal seal) {
            return seal.entry().extents();
        }
        LoadedIndex index = findIntactIndex(skipsErrors);
        try {
            return (index != null ? index : readIndex(true)).extents();
        } catch (DamagedReplicaException _) {
            return ExtentMap.EMPTY;
        }
    }

    /** Without an intact index the file gets no footer, so the file store rebuilds the index as the log would have. */
    @Override
    public void installFile(long fileSerialNumber, boolean skipsErrors) throws IOException {
        if (isInstalled()) {
            return;
        }
        var header = new ReplicaHeader(getChunkId(), version, Packets.NO_EPOCH, 0, 0, false);
        String path = ReplicaFileImport.getPendingPath(serialNumber);
        LoadedIndex index = findIntactIndex(skipsErrors);
        if (index != null) {
            store.fileImport.writeFooter(path, header, index.packets());
        }
        synchronized (this) {
            file = store.fileImport.installSealedFile(path, fileSerialNumber, header, isCorrupt);
        }
        store.reader.indexCache.invalidate(serialNumber);
    }

    @Override
    public boolean isInstalled() {
        return file != null;
    }

    /** Returns null if the index is damaged. A read error may end, so it proves nothing unless {@code skipsErrors}. */
    private @Nullable LoadedIndex findIntactIndex(boolean skipsErrors) throws IOException {
        try {
            return readIndex(false);
        } catch (DamagedReplicaException error) {
            if (skipsErrors
                    || Throwables.getRootCause(error) instanceof DamagedReplicaException
                    || (createEntry() instanceof Sealed entry
                            && store.isFileMissing(entry.seal().getIndexAddress()))) {
                LOG.warn("Migrating the replica of chunk {} without its index: {}", getChunkId(), error.toString());
                return null;
            }
            throw error;
        }
    }

    private <T> T readReplica(Read<SealedReplica, T> fileRead, DiskTasks.Task<T> logRead) throws IOException {
        SealedReplica installed = file;
        if (installed == null) {
            try {
                return logRead.call();
            } catch (IOException error) {
                synchronized (this) {
                    installed = file;
                }
                if (installed == null) {
                    throw error;
                }
            }
        }
        return fileRead.readFrom(installed);
    }

    private ByteBuf readIndexedPackets(LoadedIndex index, long offset, int length) throws IOException {
        try (PacketReader packets = store.reader.openPackets(createEntry(), index.extents())) {
            return packets.readPackets(index.packets(), offset, length);
        }
    }

    private LoadedIndex getIndex() throws IOException {
        LoadedIndex index = store.reader.indexCache.getIfPresent(serialNumber);
        return index != null ? index : loadIndex();
    }

    /** A damaged index fails until the replica is marked corrupt. */
    private LoadedIndex loadIndex() throws IOException {
        LoadedIndex index = readIndex(isCorrupt);
        store.reader.indexCache.put(serialNumber, index);
        return index;
    }

    private LoadedIndex readIndex(boolean permitsRebuild) throws IOException {
        return location instanceof MarkedSeal seal
                ? store.reader.scanIndex(seal.entry(), seal.extent(), permitsRebuild)
                : store.reader.readIndex((Sealed) createEntry(), permitsRebuild);
    }
}
