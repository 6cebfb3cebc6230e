package io.leasefs.chunkserver.store.log;

import io.leasefs.chunkserver.store.log.BatchFormat.Batch;
import io.leasefs.chunkserver.store.log.CatalogEntry.Unsealed;
import io.leasefs.chunkserver.store.packet.TornPackets;
import io.leasefs.chunkserver.wire.HeaderRecord;
import io.leasefs.chunkserver.wire.LogRecord;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.ResourceLimitException;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Ends the appends of an uncommitted batch at their first torn packet. A disk can store the sectors of one write in any order, and
 * intact packets after a hole would make a recovery wait for the bytes of that hole. Methods block.
 */
final class TornAppends {
    private TornAppends() {}

    static void cutTornAppends(Disk disk, Catalog catalog, Batch batch) throws ResourceLimitException {
        for (LogRecord record : batch.table().getRecordsList()) {
            if (record.hasAppend() && catalog.findEntry(record.getSerialNumber()) instanceof Unsealed entry) {
                cutLastExtent(
                        disk,
                        catalog,
                        entry,
                        batch.payloadAddress() + record.getAppend().getPayloadOffset());
            }
        }
    }

    private static void cutLastExtent(Disk disk, Catalog catalog, Unsealed entry, long address)
            throws ResourceLimitException {
        HeaderRecord header = entry.header();
        ExtentMap extents = entry.extents();
        int lastIndex = extents.getCount() - 1;
        if (header == null || lastIndex < 0 || extents.getAddress(lastIndex) != address) {
            return;
        }
        ByteBuffer packets;
        try (DiskFile file = disk.openFile(Addresses.getSegmentPath(Addresses.getSegment(address)))) {
            if (Addresses.getPosition(address) + (long) extents.getLength(lastIndex) > file.getSize()) {
                return;
            }
            packets = ByteBuffer.allocate(extents.getLength(lastIndex));
            file.readBytes(packets, Addresses.getPosition(address));
        } catch (ResourceLimitException error) {
            throw error;
        } catch (IOException _) {
            // The verification of the replica reports the read error.
            return;
        }
        long sizeBytes = extents.getPosition(lastIndex)
                + TornPackets.findTornPacket(packets.flip(), new ChunkId(header.getFileId(), header.getChunkIndex()));
        if (sizeBytes < extents.getSizeBytes()) {
            catalog.putEntry(new Unsealed(
                    entry.serialNumber(), header, ExtentMap.decodeExtents(extents.encodeExtents(sizeBytes))));
        }
    }
}
