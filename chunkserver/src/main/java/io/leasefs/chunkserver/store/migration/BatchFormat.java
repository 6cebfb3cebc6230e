package io.leasefs.chunkserver.store.migration;

import com.google.protobuf.InvalidProtocolBufferException;
import io.leasefs.chunkserver.store.ByteErrors;
import io.leasefs.chunkserver.wire.BatchTable;
import io.leasefs.chunkserver.wire.PreviousBatch;
import io.leasefs.protocol.Crc32c;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.ReadableFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A batch is {@code u32 checksum, u32 tableLength, u32 payloadLength, table, payload}, padded with zeros to whole
 * blocks, so that no later write touches a block with acknowledged bytes. The checksum covers the store's salt, the
 * batch's address, the two lengths and the table. Payloads carry their own checksums.
 */
record BatchFormat(long salt) {
    static final int PREFIX_BYTES = 12;
    private static final int MAX_TABLE_BYTES = 16 << 20;
    private static final int SECTOR_BYTES = 512;

    /** The table of a batch, and where its payload is. */
    record Batch(long address, BatchTable table, long payloadAddress, int payloadBytes) {
        static Batch fromCopy(PreviousBatch copy) {
            BatchTable table =
                    BatchTable.newBuilder().addAllRecords(copy.getRecordsList()).build();
            return new Batch(copy.getAddress(), table, copy.getPayloadAddress(), copy.getPayloadLength());
        }

        /** Returns the address of the next batch in the same segment. */
        long getEndAddress() {
            return Addresses.alignToBlock(payloadAddress + payloadBytes);
        }
    }

    /** Returns the batch at {@code address}, or null if the block there does not start an intact one. Blocks. */
    @Nullable
    Batch readBatch(ReadableFile segmentFile, long address) throws IOException {
        ByteBuffer header = readHeader(segmentFile, address);
        if (header == null || header.getInt(0) != computeChecksum(address, header)) {
            return null;
        }
        long payloadAddress = address + header.limit();
        int payloadBytes = header.getInt(8);
        if (payloadBytes < 0
                || (payloadBytes == 0 && header.limit() == PREFIX_BYTES)
                || Addresses.getPosition(payloadAddress) + payloadBytes > segmentFile.getSize()) {
            return null;
        }
        try {
            return new Batch(
                    address, BatchTable.parseFrom(header.position(PREFIX_BYTES)), payloadAddress, payloadBytes);
        } catch (InvalidProtocolBufferException _) {
            return null;
        }
    }

    /** Returns the segment's first intact batch after the payload byte at {@code payloadAddress}, or null. Blocks. */
    @Nullable
    Batch findNextBatch(ReadableFile segmentFile, long payloadAddress) throws IOException {
        Batch batch = null;
        for (long address = Addresses.alignToBlock(payloadAddress + 1);
                batch == null && Addresses.getPosition(address) < segmentFile.getSize();
                address += Disk.BLOCK_BYTES) {
            batch = readBatch(segmentFile, address);
        }
        return batch;
    }

    /**
     * Returns whether an interrupted write explains that no intact batch starts at {@code address}. Such a write leaves
     * the file short, or whole sectors of zeros. Any other content is damage. Blocks.
     */
    boolean isTorn(ReadableFile segmentFile, long address) throws IOException {
        ByteBuffer header = readHeader(segmentFile, address);
        if (header == null) {
            return segmentFile.getSize() % Disk.BLOCK_BYTES != 0;
        }
        for (int index = SECTOR_BYTES; index < header.limit(); index += SECTOR_BYTES) {
            if (isZero(header, index, Math.min(index + SECTOR_BYTES, header.limit()))) {
                // Zeros that start before the sector are padding, which only a damaged table length includes.
                return !isZero(header, index - PREFIX_BYTES, index) && !hasDamagedTableLength(address, header, index);
            }
        }
        return isZero(header, 0, PREFIX_BYTES) || header.getInt(0) == computeChecksum(address, header);
    }

    /** Returns whether one changed byte of the table length gives an intact table that ends by {@code limitIndex}. */
    private boolean hasDamagedTableLength(long address, ByteBuffer header, int limitIndex) {
        ByteBuffer candidate = ByteBuffer.allocate(limitIndex).put(header.slice(0, limitIndex));
        return IntStream.rangeClosed(0, limitIndex - PREFIX_BYTES)
                .filter(length -> ByteErrors.isWithinOneByte(length ^ header.getInt(4)))
                .anyMatch(length -> header.getInt(0)
                        == computeChecksum(address, candidate.putInt(4, length).slice(0, PREFIX_BYTES + length)));
    }

    /** Returns the unverified prefix and table, or null if the table length is invalid or exceeds the file. */
    private static @Nullable ByteBuffer readHeader(ReadableFile segmentFile, long address) throws IOException {
        long position = Addresses.getPosition(address);
        ByteBuffer header = ByteBuffer.allocate(Disk.BLOCK_BYTES);
        segmentFile.readBytes(header, position);
        int tableBytes = header.getInt(4);
        if (tableBytes < 0
                || tableBytes > MAX_TABLE_BYTES
                || position + PREFIX_BYTES + tableBytes > segmentFile.getSize()) {
            return null;
        }
        if (PREFIX_BYTES + tableBytes > header.capacity()) {
            header = ByteBuffer.allocate(PREFIX_BYTES + tableBytes);
            segmentFile.readBytes(header, position);
        }
        return header.limit(PREFIX_BYTES + tableBytes);
    }

    private static boolean isZero(ByteBuffer bytes, int startIndex, int endIndex) {
        return IntStream.range(startIndex, endIndex).allMatch(index -> bytes.get(index) == 0);
    }

    int computeChecksum(long address, ByteBuffer header) {
        return Crc32c.computeChecksum(
                ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(salt)
                        .putLong(address)
                        .flip(),
                header.slice(Integer.BYTES, header.limit() - Integer.BYTES));
    }
}
