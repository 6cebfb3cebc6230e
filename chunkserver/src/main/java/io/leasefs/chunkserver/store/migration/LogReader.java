package io.leasefs.chunkserver.store.migration;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.SealedBounds;
import io.leasefs.chunkserver.store.file.ReplicaFileImport;
import io.leasefs.chunkserver.store.migration.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.migration.CatalogEntry.Unsealed;
import io.leasefs.chunkserver.store.packet.FailedBlocks;
import io.leasefs.chunkserver.store.packet.IndexFooter;
import io.leasefs.chunkserver.store.packet.PacketIndex;
import io.leasefs.chunkserver.store.packet.PacketReader;
import io.leasefs.chunkserver.store.packet.PacketScan;
import io.leasefs.chunkserver.wire.SealRecord;
import io.leasefs.chunkserver.wire.SealedIndex;
import io.leasefs.protocol.Crc32c;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.ResourceLimitException;
import io.leasefs.protocol.wire.Progress;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads the packets and the sealed indexes of the log's replicas. Any thread may call it, and methods block. */
final class LogReader {
    private static final int INDEX_CACHE_BYTES = 16 << 20;

    /** The decoded index of a sealed replica. One that {@code isRebuilt} may lack packets, and must not be stored. */
    record LoadedIndex(ExtentMap extents, PacketIndex packets, SealedBounds bounds, boolean isRebuilt) {}

    /** The indexes of recently read sealed replicas, by serial number. */
    final Cache<Long, LoadedIndex> indexCache = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(INDEX_CACHE_BYTES)
            .weigher((Long _, LoadedIndex index) ->
                    256 + 32 * index.extents().getCount() + 16 * index.packets().entryCount())
            .build();

    private final Disk disk;
    private final ByteBufAllocator allocator;
    private final Markers markers;
    private final FailedBlocks failedBlocks = new FailedBlocks();

    LogReader(Disk disk, ByteBufAllocator allocator, Markers markers) {
        this.disk = disk;
        this.allocator = allocator;
        this.markers = markers;
    }

    PacketReader openPackets(CatalogEntry entry, ExtentMap extents) {
        return openPackets(entry, extents, () -> disk.openFile(ReplicaFileImport.getPendingPath(entry.serialNumber())));
    }

    /** A log has only packets of version 1. */
    PacketReader openPackets(CatalogEntry entry, ExtentMap extents, DiskTasks.Task<DiskFile> copyFile) {
        var file = new ExtentReader(disk, entry.serialNumber(), extents, markers::isCopied, copyFile);
        return new PacketReader(allocator, file, entry.getChunkId(), Packets.NO_EPOCH, 0, failedBlocks);
    }

    /** Reads and verifies an index. A scan of the packets replaces a damaged one if {@code permitsRebuild}. */
    LoadedIndex readIndex(Sealed entry, boolean permitsRebuild) throws IOException {
        try {
            return readStoredIndex(entry);
        } catch (DamagedReplicaException error) {
            if (permitsRebuild) {
                try {
                    return new IndexSalvage(disk, this, entry).rebuildIndex();
                } catch (ResourceLimitException limitError) {
                    throw limitError;
                } catch (IOException | IllegalArgumentException salvageError) {
                    error.addSuppressed(salvageError);
                }
            }
            throw error;
        }
    }

    /** Indexes a replica that a marker has sealed to {@code extent}. Missing packets fail that unless {@code permitsRebuild}. */
    LoadedIndex scanIndex(Unsealed entry, Progress extent, boolean permitsRebuild) throws IOException {
        ExtentMap extents = entry.extents();
        PacketScan scan;
        try (PacketReader packets = openPackets(entry, extents)) {
            scan = packets.scanDurableBytes(extents.getSizeBytes());
        }
        if (scan.prefix().getStartOffset() <= extent.getStartOffset()
                && extent.getEndOffset() <= scan.prefix().getEndOffset()) {
            PacketIndex index = scan.index().withExtent(extent.getStartOffset(), extent.getEndOffset());
            return new LoadedIndex(extents, index, SealedBounds.fromStoredExtent(extent), false);
        }
        if (!permitsRebuild) {
            throw new DamagedReplicaException(
                    "replica of chunk " + entry.getChunkId() + " has damaged or missing packets",
                    scan.hasDeviceError() ? new IOException("a read has failed") : null);
        }
        return new LoadedIndex(extents, scan.index(), scan.getSealedBounds(extents.getSizeBytes(), 0), true);
    }

    private LoadedIndex readStoredIndex(Sealed entry) throws IOException {
        try {
            SealRecord seal = entry.seal();
            String path = Addresses.getFilePath(seal.getIndexAddress(), entry.serialNumber());
            ByteBuffer bytes = ExtentReader.readBlob(
                    disk, path, seal.getIndexAddress(), seal.getIndexLength(), ByteBuffer.allocate(0));
            if (Crc32c.computeChecksum(bytes) != entry.seal().getIndexChecksum()) {
                throw new DamagedReplicaException("the index fails its CRC32C", null);
            }
            SealedIndex index = SealedIndex.parseFrom(bytes);
            ExtentMap extents = LogLoader.cutAtImplausibleExtent(
                    disk, entry.serialNumber(), ExtentMap.decodeExtents(index.getExtents()));
            PacketIndex packets = IndexFooter.decodeFooter(
                    index.getFooter().asReadOnlyByteBuffer().slice(),
                    extents.getSizeBytes(),
                    entry.getChunkId(),
                    entry.seal().getVersion());
            return new LoadedIndex(extents, packets, SealedBounds.fromStoredExtent(packets.extent()), false);
        } catch (IOException | IllegalArgumentException error) {
            throw DamagedReplicaException.classifyReadError(
                    "replica of chunk " + entry.getChunkId() + ": " + error, error);
        }
    }
}
