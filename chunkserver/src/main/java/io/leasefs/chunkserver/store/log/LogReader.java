package io.leasefs.chunkserver.store.log;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.SealedBounds;
import io.leasefs.chunkserver.store.log.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.log.CatalogEntry.Unsealed;
import io.leasefs.chunkserver.store.packet.FailedBlocks;
import io.leasefs.chunkserver.store.packet.IndexFooter;
import io.leasefs.chunkserver.store.packet.PacketIndex;
import io.leasefs.chunkserver.store.packet.PacketReader;
import io.leasefs.chunkserver.wire.SealRecord;
import io.leasefs.chunkserver.wire.SealedIndex;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Crc32c;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.wire.Progress;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads replicas and sealed indexes. Any thread may call it, and methods block. */
final class LogReader {
    private static final int INDEX_CACHE_BYTES = 16 << 20;

    /** Each part costs the event loop a system call, and one socket write takes at most 1024. */
    private static final int MAX_CACHED_PART_COUNT = 256;

    /** The decoded index of a sealed replica. One that {@code isRebuilt} may lack packets, and must not be stored. */
    record LoadedIndex(ExtentMap extents, PacketIndex packets, SealedBounds bounds, boolean isRebuilt) {}

    /** A read of one state of a replica. */
    interface EntryRead<T> {
        T readEntry(CatalogEntry entry) throws IOException;
    }

    private record IndexKey(long serialNumber, long address) {
        IndexKey(Sealed entry) {
            this(entry.serialNumber(), entry.seal().getIndexAddress());
        }
    }

    private final Disk disk;
    private final ByteBufAllocator allocator;
    private final Catalog catalog;
    private final long tagKey;
    private final FailedBlocks failedBlocks = new FailedBlocks();
    private final Cache<IndexKey, LoadedIndex> indexesByAddress = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(INDEX_CACHE_BYTES)
            .weigher((IndexKey _, LoadedIndex index) ->
                    256 + 32 * index.extents().getCount() + 16 * index.packets().entryCount())
            .build();

    LogReader(Disk disk, ByteBufAllocator allocator, Catalog catalog, long tagKey) {
        this.tagKey = tagKey;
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

    /** A rebuilt index lacks the packets that were unreadable at its time, so a read that fails with one rebuilds it. */
    ByteBuf readSealedPackets(Sealed entry, ChunkId chunkId, long offset, int length) throws IOException {
        LoadedIndex cachedIndex = indexesByAddress.getIfPresent(new IndexKey(entry));
        try {
            return readIndexedPackets(entry, chunkId, offset, length);
        } catch (IOException error) {
            if (cachedIndex == null || !cachedIndex.isRebuilt()) {
                throw error;
            }
            indexesByAddress.invalidate(new IndexKey(entry));
            return readIndexedPackets(entry, chunkId, offset, length);
        }
    }

    List<Progress> listIntactExtents(Sealed entry, ChunkId chunkId) throws IOException {
        try (PacketReader packets = openPackets(entry, chunkId, entry.seal().getPacketEpoch())) {
            return packets.scanDurableBytes(getIndex(entry).packets().packetBytes())
                    .listIntactExtents();
        }
    }

    private ByteBuf readIndexedPackets(Sealed entry, ChunkId chunkId, long offset, int length) throws IOException {
        try (PacketReader packets = openPackets(entry, chunkId, entry.seal().getPacketEpoch())) {
            return packets.readPackets(getIndex(entry).packets(), offset, length);
        }
    }

    /** Implements {@link io.leasefs.chunkserver.store.SealedReplica#findCachedPackets}. Unlike the others, never blocks. */
    @Nullable
    ByteBuf findCachedPackets(long serialNumber, long offset, int length) {
        LoadedIndex index = catalog.findEntry(serialNumber) instanceof Sealed sealed
                ? indexesByAddress.getIfPresent(new IndexKey(sealed))
                : null;
        if (index == null) {
            return null;
        }
        PacketIndex.StoredRange range = index.packets().findRange(offset, length);
        return range == null
                ? null
                : findCachedBytes(
                        serialNumber, index.extents(), range.position(), range.position() + range.lengthBytes());
    }

    private @Nullable ByteBuf findCachedBytes(
            long serialNumber, ExtentMap extents, long startPosition, long endPosition) {
        int firstIndex = extents.findExtent(startPosition);
        int partCount = extents.findExtent(endPosition - 1) - firstIndex + 1;
        if (partCount > MAX_CACHED_PART_COUNT) {
            return null;
        }
        CompositeByteBuf parts = allocator.compositeBuffer(partCount);
        for (int index = firstIndex; index < firstIndex + partCount; index++) {
            long position = startPosition + parts.readableBytes();
            long skippedBytes = position - extents.getPosition(index);
            long address = extents.getAddress(index) + skippedBytes;
            ByteBuf part = disk.findCachedBytes(
                    Addresses.getFilePath(address, serialNumber), Addresses.getPosition(address), (int)
                            Math.min(endPosition - position, extents.getLength(index) - skippedBytes));
            if (part == null) {
                parts.release();
                return null;
            }
            parts.addComponent(true, part);
        }
        return parts;
    }

    PacketReader openPackets(CatalogEntry entry, ChunkId chunkId, long packetEpoch) throws IOException {
        return new PacketReader(
                allocator,
                new ExtentReader(disk, entry.serialNumber(), getExtents(entry)),
                chunkId,
                packetEpoch,
                tagKey,
                failedBlocks);
    }

    long getTagKey() {
        return tagKey;
    }

    ExtentMap getExtents(CatalogEntry entry) throws IOException {
        return switch (entry) {
            case Unsealed unsealed -> unsealed.extents();
            case Sealed sealed -> getIndex(sealed).extents();
        };
    }

    LoadedIndex getIndex(Sealed entry) throws IOException {
        LoadedIndex index = indexesByAddress.getIfPresent(new IndexKey(entry));
        if (index == null) {
            index = readIndex(entry);
            indexesByAddress.put(new IndexKey(entry), index);
        }
        return index;
    }

    /** Reads and verifies an index, whether or not it is cached. A damaged one fails until the replica is marked corrupt. */
    LoadedIndex readIndex(Sealed entry) throws IOException {
        try {
            return readStoredIndex(entry);
        } catch (DamagedReplicaException error) {
            if (entry.isCorrupt()) {
                try {
                    return new IndexSalvage(disk, allocator, tagKey, failedBlocks, entry).rebuildIndex();
                } catch (IOException | IllegalArgumentException salvageError) {
                    error.addSuppressed(salvageError);
                }
            }
            throw error;
        }
    }

    private LoadedIndex readStoredIndex(Sealed entry) throws IOException {
        SealRecord seal = entry.seal();
        var chunkId = new ChunkId(seal.getFileId(), seal.getChunkIndex());
        try {
            String path = Addresses.getFilePath(seal.getIndexAddress(), entry.serialNumber());
            ByteBuffer bytes = ExtentReader.readBlob(
                    disk, path, seal.getIndexAddress(), seal.getIndexLength(), ByteBuffer.allocate(0));
            if (Crc32c.computeChecksum(bytes) != seal.getIndexChecksum()) {
                throw new IOException("the index fails its CRC32C");
            }
            SealedIndex index = SealedIndex.parseFrom(bytes);
            ExtentMap extents = ExtentMap.decodeExtents(index.getExtents());
            PacketIndex packets = IndexFooter.decodeFooter(
                    index.getFooter().asReadOnlyByteBuffer().slice(),
                    extents.getSizeBytes(),
                    chunkId,
                    seal.getVersion());
            return new LoadedIndex(extents, packets, SealedBounds.fromStoredExtent(packets.extent()), false);
        } catch (IOException | IllegalArgumentException error) {
            throw DamagedReplicaException.classifyReadError("replica of chunk " + chunkId + ": " + error, error);
        }
    }
}
