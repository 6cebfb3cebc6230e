package io.leasefs.chunkserver.store.file;

import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.ReplicaMarks;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.SealedBounds;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.file.ReplicaFileName.Kind;
import io.leasefs.chunkserver.store.packet.IndexFooter;
import io.leasefs.chunkserver.store.packet.PacketIndex;
import io.leasefs.chunkserver.store.packet.PacketReader;
import io.leasefs.chunkserver.store.packet.PacketScan;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.Progress;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A file of packets and their index. A server holds one of these per sealed replica, so it has few fields. */
final class SealedReplicaFile implements SealedReplica {
    private record LoadedIndex(PacketIndex packets, SealedBounds bounds) {}

    private final FileReplicaStore store;
    private final long fileId;
    private final int chunkIndex;
    private final long version;
    private final long packetEpoch;
    private final long serialNumber;

    /** Null unless the file has no footer. */
    private final @Nullable Progress extent;

    private volatile boolean isCorrupt;

    /** Guarded by this object's monitor, which only disk tasks take, so that no open falls within a rename. */
    private boolean hasCorruptName;

    SealedReplicaFile(FileReplicaStore store, ReplicaFileName fileName) {
        this.store = store;
        this.fileId = fileName.header().chunkId().fileId();
        this.chunkIndex = fileName.header().chunkId().chunkIndex();
        this.version = fileName.header().version();
        this.packetEpoch = fileName.header().packetEpoch();
        this.serialNumber = fileName.serialNumber();
        this.extent = fileName.extent();
        this.hasCorruptName = fileName.kind() == Kind.CORRUPT;
        this.isCorrupt = hasCorruptName;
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
        try (PacketReader reader = openReader()) {
            return loadIndex(reader).bounds();
        }
    }

    @Override
    public List<Progress> listIntactExtents() throws IOException {
        try (PacketReader reader = openReader()) {
            return reader.scanDurableBytes(loadIndex(reader).packets().packetBytes())
                    .listIntactExtents();
        }
    }

    @Override
    public ByteBuf readPackets(long offset, int length) throws IOException {
        PacketIndex index = store.indexCache.getIfPresent(serialNumber);
        try (PacketReader reader = index == null ? preloadShortFile(openReader()) : openReader()) {
            try {
                return reader.readPackets(
                        index != null ? index : loadIndex(reader).packets(), offset, length);
            } catch (IOException e) {
                if (index == null || !isCorrupt) {
                    throw e;
                }
                // A scan may have built the cached index during read errors that have ended.
                return reader.readPackets(loadIndex(reader).packets(), offset, length);
            }
        }
    }

    @Override
    public ReplicaMarks readCaptureMarks() throws IOException {
        PacketIndex index = store.indexCache.getIfPresent(serialNumber);
        if (index != null) {
            return index.getReplicaMarks();
        }
        try (PacketReader reader = openReader()) {
            return loadIndex(reader).packets().getReplicaMarks();
        }
    }

    @Override
    public @Nullable ByteBuf findCachedPackets(long offset, int length) {
        PacketIndex index = store.indexCache.getIfPresent(serialNumber);
        PacketIndex.StoredRange range = index == null ? null : index.findRange(offset, length);
        return range == null
                ? null
                : store.disk.findCachedBytes(formatPath(Kind.SEALED), range.position(), range.lengthBytes());
    }

    @Override
    public CompletableFuture<Void> markCorrupt() {
        isCorrupt = true;
        return store.changeDirectory(this::renameToCorrupt);
    }

    @Override
    public CompletableFuture<Void> deleteReplica() {
        store.indexCache.invalidate(serialNumber);
        store.disk.announceChange(formatPath(isCorrupt ? Kind.CORRUPT : Kind.SEALED));
        return store.waitForReleases().thenCompose(_ -> store.changeDirectory(() -> store.disk.deleteFile(getPath())));
    }

    private LoadedIndex loadIndex(PacketReader reader) throws IOException {
        PacketIndex index;
        SealedBounds bounds;
        try {
            index = extent == null
                    ? IndexFooter.readFooter(reader.file(), getChunkId(), version)
                    : reader.scanSealedExtent(extent);
            bounds = SealedBounds.fromStoredExtent(index.extent());
        } catch (DamagedReplicaException e) {
            if (!isCorrupt) {
                throw e;
            }
            // The packets may be intact, and may be the only ones left.
            long fileBytes = reader.file().getSize();
            PacketScan scan = reader.scanDurableBytes(fileBytes);
            index = scan.index();
            // A scan that misses packets finds no more entries than the footer has, so it cannot overstate its length.
            bounds = scan.getSealedBounds(fileBytes, extent == null ? IndexFooter.getFooterBytes(index) : 0);
        }
        store.indexCache.put(serialNumber, index);
        return new LoadedIndex(index, bounds);
    }

    /** Lets one read of the disk fetch both the index and the packets. */
    private static PacketReader preloadShortFile(PacketReader reader) {
        return new PacketReader(
                reader.allocator(),
                new PreloadedFile(reader.file()),
                reader.chunkId(),
                reader.packetEpoch(),
                reader.tagKey(),
                reader.failedBlocks());
    }

    private synchronized PacketReader openReader() throws IOException {
        return store.openReader(() -> store.disk.openFile(getPath()), this, serialNumber);
    }

    private synchronized void renameToCorrupt() throws IOException {
        if (!hasCorruptName) {
            store.disk.renameFile(formatPath(Kind.SEALED), formatPath(Kind.CORRUPT));
            hasCorruptName = true;
        }
    }

    private synchronized String getPath() {
        return formatPath(hasCorruptName ? Kind.CORRUPT : Kind.SEALED);
    }

    private String formatPath(Kind kind) {
        return new ReplicaFileName(
                        kind, serialNumber, new ReplicaHeader(getChunkId(), version, packetEpoch, 0, 0, false), extent)
                .getPath();
    }
}
