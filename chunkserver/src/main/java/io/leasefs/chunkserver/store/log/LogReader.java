package io.leasefs.chunkserver.store.log;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.leasefs.chunkserver.disk.Disk;
import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.log.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.log.CatalogEntry.Unsealed;
import io.leasefs.chunkserver.store.packet.IndexFooter;
import io.leasefs.chunkserver.store.packet.PacketIndex;
import io.leasefs.chunkserver.store.packet.PacketReader;
import io.leasefs.chunkserver.wire.SealRecord;
import io.leasefs.chunkserver.wire.SealedIndex;
import io.leasefs.protocol.ChunkId;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;

/** Reads replicas and sealed indexes. Any thread may call it, and methods block. */
final class LogReader {
    private static final int INDEX_CACHE_BYTES = 32 << 20;

    /** The decoded index of a sealed replica. */
    record LoadedIndex(ExtentMap extents, PacketIndex packets) {}

    /** A read of one state of a replica. */
    interface EntryRead<T> {
        T readEntry(CatalogEntry entry) throws IOException;
    }

    private final Disk disk;
    private final ByteBufAllocator allocator;
    private final Catalog catalog;
    private final Cache<Long, LoadedIndex> indexesByAddress = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(INDEX_CACHE_BYTES)
            .weigher((Long _, LoadedIndex index) ->
                    256 + 32 * index.extents().getCount() + 16 * index.packets().entryCount())
            .build();

    LogReader(Disk disk, ByteBufAllocator allocator, Catalog catalog) {
        this.disk = disk;
        this.allocator = allocator;
        this.catalog = catalog;
    }

    /**
     * Runs {@code read} on the current entry of a replica. Compaction may delete a segment under it, so a read that
     * misses a segment is repeated if the entry has changed since.
     */
    <T> T readReplica(long serialNumber, EntryRead<T> read) throws IOException {
        while (true) {
            CatalogEntry entry = catalog.findEntry(serialNumber);
            if (entry == null) {
                throw new DamagedReplicaException("replica " + serialNumber + " was deleted", null);
            }
            try {
                return read.readEntry(entry);
            } catch (DamagedReplicaException error) {
                if (!(error.getCause() instanceof NoSuchFileException)
                        || entry.equals(catalog.findEntry(serialNumber))) {
                    throw error;
                }
            }
        }
    }

    PacketReader openPackets(CatalogEntry entry, ChunkId chunkId) throws IOException {
        return new PacketReader(allocator, new ExtentReader(disk, getExtents(entry)), chunkId);
    }

    ExtentMap getExtents(CatalogEntry entry) throws IOException {
        return switch (entry) {
            case Unsealed unsealed -> unsealed.extents();
            case Sealed sealed -> getIndex(sealed.seal()).extents();
        };
    }

    LoadedIndex getIndex(SealRecord seal) throws IOException {
        LoadedIndex index = indexesByAddress.getIfPresent(seal.getIndexAddress());
        if (index == null) {
            index = readIndex(seal);
            indexesByAddress.put(seal.getIndexAddress(), index);
        }
        return index;
    }

    /** Reads and verifies an index, whether or not it is cached. */
    LoadedIndex readIndex(SealRecord seal) throws IOException {
        var chunkId = new ChunkId(seal.getFileId(), seal.getChunkIndex());
        try {
            ByteBuffer bytes = ExtentReader.readBlob(disk, seal.getIndexAddress(), seal.getIndexLength());
            if (CheckpointFiles.computeChecksum(bytes) != seal.getIndexChecksum()) {
                throw new IOException("the index fails its CRC32C");
            }
            SealedIndex index = SealedIndex.parseFrom(bytes);
            ExtentMap extents = ExtentMap.decodeExtents(index.getExtents());
            return new LoadedIndex(
                    extents,
                    IndexFooter.decodeFooter(
                            index.getFooter().asReadOnlyByteBuffer().slice(),
                            extents.getSizeBytes(),
                            chunkId,
                            seal.getVersion()));
        } catch (IOException | IllegalArgumentException error) {
            throw new DamagedReplicaException("replica of chunk " + chunkId + ": " + error, error);
        }
    }
}
