package io.leasefs.chunkserver.store.log;

import com.google.protobuf.InvalidProtocolBufferException;
import io.leasefs.chunkserver.wire.BatchTable;
import io.leasefs.protocol.Crc32c;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.ReadableFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A batch is {@code u32 checksum, u32 tableLength, u32 payloadLength, table, payload}, padded with zeros to whole
 * blocks, so that no later write touches a block with acknowledged bytes. The checksum covers the store's salt, the
 * batch's address, the two lengths and the table. Payloads carry their own checksums.
 */
record BatchFormat(long salt) {
    private static final int PREFIX_BYTES = 12;
    private static final int MAX_TABLE_BYTES = 16 << 20;

    /** The table of a batch, and where its payload is. */
    record Batch(BatchTable table, long payloadAddress, int payloadBytes) {
        /** Returns the address of the next batch in the same segment. */
        long getEndAddress() {
            return Math.ceilDiv(payloadAddress + payloadBytes, Disk.BLOCK_BYTES) * Disk.BLOCK_BYTES;
        }
    }

    static Batch createBatch(long address, BatchTable table, int payloadBytes) {
        return new Batch(table, address + PREFIX_BYTES + table.getSerializedSize(), payloadBytes);
    }

    /** Returns everything that precedes the payload. */
    ByteBuffer encodeHeader(long address, Batch batch) {
        byte[] table = batch.table().toByteArray();
        ByteBuffer header = ByteBuffer.allocate(PREFIX_BYTES + table.length);
        header.putInt(0).putInt(table.length).putInt(batch.payloadBytes()).put(table);
        return header.putInt(0, computeChecksum(address, header)).flip();
    }

    /** Returns the batch at {@code address}, or null if the block there does not start an intact one. Blocks. */
    @Nullable
    Batch readBatch(ReadableFile segmentFile, long address) throws IOException {
        long position = Addresses.getPosition(address);
        ByteBuffer header = ByteBuffer.allocate(Disk.BLOCK_BYTES);
        segmentFile.readBytes(header, position);
        int tableBytes = header.getInt(4);
        int payloadBytes = header.getInt(8);
        if (tableBytes < 0
                || tableBytes > MAX_TABLE_BYTES
                || payloadBytes < 0
                || tableBytes + (long) payloadBytes == 0
                || position + PREFIX_BYTES + tableBytes + payloadBytes > segmentFile.getSize()) {
            return null;
        }
        if (PREFIX_BYTES + tableBytes > header.capacity()) {
            header = ByteBuffer.allocate(PREFIX_BYTES + tableBytes);
            segmentFile.readBytes(header, position);
        }
        header.limit(PREFIX_BYTES + tableBytes);
        if (header.getInt(0) != computeChecksum(address, header)) {
            return null;
        }
        try {
            BatchTable table = BatchTable.parseFrom(header.position(PREFIX_BYTES));
            return new Batch(table, address + PREFIX_BYTES + tableBytes, payloadBytes);
        } catch (InvalidProtocolBufferException _) {
            return null;
        }
    }

    private int computeChecksum(long address, ByteBuffer header) {
        return Crc32c.computeChecksum(
                ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(salt)
                        .putLong(address)
                        .flip(),
                header.slice(Integer.BYTES, header.limit() - Integer.BYTES));
    }
}
