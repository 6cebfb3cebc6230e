package io.leasefs.chunkserver.store.migration;

import com.google.common.primitives.Longs;
import com.google.protobuf.CodedInputStream;
import io.leasefs.chunkserver.store.migration.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.migration.LogReader.LoadedIndex;
import io.leasefs.chunkserver.store.packet.PacketReader;
import io.leasefs.chunkserver.store.packet.PacketScan;
import io.leasefs.chunkserver.wire.ExtentList;
import io.leasefs.chunkserver.wire.SealRecord;
import io.leasefs.protocol.Crc32c;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.ResourceLimitException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Rebuilds the damaged index of a sealed replica from its packets, which may be the only ones left. Methods block. */
record IndexSalvage(Disk disk, LogReader reader, Sealed entry) {
    private static final int TRAILER_BYTES = 2 * Integer.BYTES;

    /** The tag and the length of {@code SealedIndex.extents}. */
    private static final int MAX_PREFIX_BYTES = 6;

    LoadedIndex rebuildIndex() throws IOException {
        if (entry.hasDedicatedFile()) {
            int packetBytes = (int) Addresses.getPosition(entry.seal().getIndexAddress());
            long startAddress = Addresses.createAddress(Addresses.DEDICATED_SEGMENT, 0);
            return scanExtents(ExtentMap.EMPTY.appendExtent(startAddress, packetBytes), true);
        }
        ExtentMap extents;
        try {
            extents = ExtentMap.decodeExtents(readCopy());
        } catch (ResourceLimitException error) {
            throw error;
        } catch (IOException _) {
            return scanExtents(ExtentMap.decodeExtents(readFirstField()), false);
        }
        return scanExtents(extents, true);
    }

    private ExtentList readCopy() throws IOException {
        int trailerOffset = entry.seal().getIndexLength() - TRAILER_BYTES;
        ByteBuffer trailer = readIndexBytes(trailerOffset, TRAILER_BYTES);
        int length = trailer.getInt();
        ByteBuffer bytes = readIndexBytes((long) trailerOffset - length, length);
        if (Crc32c.computeChecksum(bytes) != trailer.getInt()) {
            throw new IOException("the copy of the extents fails its CRC32C");
        }
        return ExtentList.parseFrom(bytes);
    }

    private ExtentList readFirstField() throws IOException {
        CodedInputStream prefix = CodedInputStream.newInstance(readIndexBytes(0, MAX_PREFIX_BYTES));
        prefix.readTag();
        int length = prefix.readRawVarint32();
        return ExtentList.parseFrom(readIndexBytes(prefix.getTotalBytesRead(), length));
    }

    private ByteBuffer readIndexBytes(long offset, int length) throws IOException {
        SealRecord seal = entry.seal();
        if (offset < 0 || length <= 0 || offset + length > seal.getIndexLength()) {
            throw new IOException("%d bytes at offset %d exceed the index".formatted(length, offset));
        }
        String path = Addresses.getFilePath(seal.getIndexAddress(), entry.serialNumber());
        return ExtentReader.readBlob(disk, path, seal.getIndexAddress() + offset, length, ByteBuffer.allocate(0));
    }

    /** Unless {@code isVerified}, an extent may cover another chunk's packets, so every byte must belong to a gapless sequence. */
    private LoadedIndex scanExtents(ExtentMap extents, boolean isVerified) throws IOException {
        SealRecord seal = entry.seal();
        long[] footprint = extents.appendExtent(seal.getIndexAddress(), seal.getIndexLength())
                .computeFootprint();
        if (!Arrays.equals(footprint, Longs.toArray(seal.getFootprintList()))) {
            throw new IOException("the extents differ from the footprint of the seal record");
        }
        try (PacketReader packets = reader.openPackets(entry, extents)) {
            PacketScan scan = packets.scanDurableBytes(extents.getSizeBytes());
            if (scan.index().entryCount() == 0 || (!isVerified && scan.damage() != null)) {
                throw new IOException("the index and the packets are damaged");
            }
            return new LoadedIndex(extents, scan.index(), scan.getSealedBounds(extents.getSizeBytes(), 0), true);
        }
    }
}
