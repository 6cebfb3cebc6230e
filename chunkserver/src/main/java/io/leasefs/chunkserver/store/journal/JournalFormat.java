package io.leasefs.chunkserver.store.journal;

import com.google.protobuf.InvalidProtocolBufferException;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.wire.JournalBatch;
import io.leasefs.chunkserver.wire.JournalHeader;
import io.leasefs.chunkserver.wire.JournalRecord;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Crc32c;
import io.leasefs.protocol.disk.Disk;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A batch is a prefix, a table, the payloads, zeros, and then the table and the prefix again. It fills whole blocks, so no write touches
 * a block with acknowledged bytes. The prefix states the batch's address, which no earlier pass over the file has used.
 */
final class JournalFormat {
    /** The checksum, the table's length and the address. */
    static final int PREFIX_BYTES = 16;

    static final int MAX_RECORD_COUNT = 4096;

    /** Exceeds the encoded length of any record. */
    static final int MAX_RECORD_BYTES = 80;

    static final int MAX_TABLE_BYTES = (MAX_RECORD_COUNT + 1) * MAX_RECORD_BYTES;

    private JournalFormat() {}

    /** Returns the prefix and the table. */
    static ByteBuffer encodeTable(long salt, long address, JournalBatch batch) {
        byte[] table = batch.toByteArray();
        ByteBuffer bytes = ByteBuffer.allocate(PREFIX_BYTES + table.length);
        bytes.putInt(0).putInt(table.length).putLong(address).put(table).flip();
        return bytes.putInt(0, computeChecksum(salt, bytes));
    }

    /** Returns the end of a batch that starts with {@code table}, a result of {@link #encodeTable}. */
    static ByteBuffer encodeTrailer(ByteBuffer table) {
        return rotateBytes(table, PREFIX_BYTES);
    }

    /** Reverses {@link #encodeTrailer}. */
    static ByteBuffer decodeTrailer(ByteBuffer trailer) {
        return rotateBytes(trailer, trailer.limit() - PREFIX_BYTES);
    }

    /** @param encodedBytes the length of the prefix and the table */
    static long computeBatchBytes(long encodedBytes, long payloadBytes) {
        return Math.ceilDiv(2 * encodedBytes + payloadBytes, Disk.BLOCK_BYTES) * Disk.BLOCK_BYTES;
    }

    /** Returns the unverified length of the prefix and the table, or -1 if no batch has that length. */
    static int getEncodedBytes(ByteBuffer prefix) {
        int tableBytes = prefix.getInt(Integer.BYTES);
        return tableBytes >= 0 && tableBytes <= MAX_TABLE_BYTES ? PREFIX_BYTES + tableBytes : -1;
    }

    static long getAddress(ByteBuffer prefix) {
        return prefix.getLong(2 * Integer.BYTES);
    }

    /** Returns null unless {@code bytes} is a result of {@link #encodeTable}. */
    static @Nullable JournalBatch decodeTable(long salt, ByteBuffer bytes) {
        try {
            if (bytes.getInt(0) != computeChecksum(salt, bytes)) {
                return null;
            }
            JournalBatch batch = JournalBatch.parseFrom(bytes.slice(PREFIX_BYTES, bytes.limit() - PREFIX_BYTES));
            return batch.getRecordsList().stream().allMatch(JournalFormat::hasValidRange) ? batch : null;
        } catch (InvalidProtocolBufferException _) {
            return null;
        }
    }

    static long sumPayloadBytes(List<JournalRecord> records) {
        return records.stream()
                .mapToLong(record -> record.getAppend().getLength())
                .sum();
    }

    static JournalHeader encodeHeader(ReplicaHeader header) {
        return JournalHeader.newBuilder()
                .setFileId(header.chunkId().fileId())
                .setChunkIndex(header.chunkId().chunkIndex())
                .setVersion(header.version())
                .setPacketEpoch(header.packetEpoch())
                .setAttempt(header.attempt())
                .setPipelineId(header.pipelineId())
                .setIsFenced(header.isFenced())
                .build();
    }

    static ReplicaHeader decodeHeader(JournalHeader header) {
        return new ReplicaHeader(
                new ChunkId(header.getFileId(), header.getChunkIndex()),
                header.getVersion(),
                header.getPacketEpoch(),
                header.getAttempt(),
                header.getPipelineId(),
                header.getIsFenced());
    }

    /** Returns whether sums of a few such values stay positive. */
    static boolean isValidPosition(long position) {
        return position >= 0 && position < 1L << 60;
    }

    private static boolean hasValidRange(JournalRecord record) {
        int lengthBytes = record.getAppend().getLength();
        return isValidPosition(record.getAppend().getPosition())
                && lengthBytes >= 0
                && lengthBytes <= Journal.MAX_BATCH_BYTES;
    }

    private static ByteBuffer rotateBytes(ByteBuffer bytes, int firstIndex) {
        return ByteBuffer.allocate(bytes.limit())
                .put(bytes.slice(firstIndex, bytes.limit() - firstIndex))
                .put(bytes.slice(0, firstIndex))
                .flip();
    }

    private static int computeChecksum(long salt, ByteBuffer bytes) {
        return Crc32c.computeChecksum(
                ByteBuffer.allocate(Long.BYTES).putLong(0, salt),
                bytes.slice(Integer.BYTES, bytes.limit() - Integer.BYTES));
    }
}
