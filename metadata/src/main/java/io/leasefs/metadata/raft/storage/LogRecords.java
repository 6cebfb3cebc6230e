package io.leasefs.metadata.raft.storage;

import io.leasefs.protocol.Crc32c;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * The framing of the records in a log segment, and the rule that tells an interrupted append from damage.
 *
 * <p>A record is the payload length, the CRC32C of that length, the CRC32C of the payload, the payload and a nonzero
 * terminator. The terminator says whether the record is the first of its append.
 */
final class LogRecords {
    static final int HEADER_BYTES = 3 * Integer.BYTES;
    static final int OVERHEAD_BYTES = HEADER_BYTES + 1;
    static final int INVALID_LENGTH = -1;

    /** The unit that a disk writes whole or not at all. */
    private static final int SECTOR_BYTES = 512;

    /** Also ends every record of directory format 1. */
    private static final byte FIRST_TERMINATOR = (byte) 0xff;

    private static final byte CONTINUATION_TERMINATOR = (byte) 0xa5;

    private final byte[] content;
    private final ByteBuffer buffer;

    LogRecords(byte[] content) {
        this.content = content;
        buffer = ByteBuffer.wrap(content);
    }

    /** Adds a record to {@code records}, which holds one append. */
    static void putRecord(ByteBuffer records, byte[] payload) {
        byte terminator = records.position() == 0 ? FIRST_TERMINATOR : CONTINUATION_TERMINATOR;
        records.putInt(payload.length)
                .putInt(computeLengthChecksum(payload.length))
                .putInt(Crc32c.computeChecksum(ByteBuffer.wrap(payload)))
                .put(payload)
                .put(terminator);
    }

    /** Returns the payload length of the complete and valid record at {@code offset}, or {@link #INVALID_LENGTH}. */
    int verifyRecord(int offset) {
        int length = readLength(offset);
        if (length == INVALID_LENGTH || length > content.length - offset - OVERHEAD_BYTES) {
            return INVALID_LENGTH;
        }
        byte terminator = content[offset + HEADER_BYTES + length];
        boolean isValid = (terminator == FIRST_TERMINATOR || terminator == CONTINUATION_TERMINATOR)
                && buffer.getInt(offset + 2 * Integer.BYTES)
                        == Crc32c.computeChecksum(buffer.slice(offset + HEADER_BYTES, length));
        return isValid ? length : INVALID_LENGTH;
    }

    /**
     * Returns whether a power loss during the last append explains the invalid record at {@code offset}. The sectors of
     * an unsynced append persist in any order, and the others read as zeros. An append starts only after the previous
     * one is synced, so the first record of a later append proves damage.
     */
    boolean isTornRecord(int offset) {
        int length = readLength(offset);
        long endOffset = (long) offset + (length == INVALID_LENGTH ? HEADER_BYTES : OVERHEAD_BYTES + (long) length);
        if (endOffset > content.length || isZeroRange((int) endOffset - 1, content.length)) {
            return true;
        }
        return (hasLostFirstSector(offset) || hasZeroSector(offset, (int) endOffset))
                && IntStream.range(offset + 1, content.length).noneMatch(this::isFirstRecordOfAppend);
    }

    /** The sector in which an append starts keeps its previous content, which ends at {@code offset}. */
    private boolean hasLostFirstSector(int offset) {
        int byteCount = SECTOR_BYTES - offset % SECTOR_BYTES;
        if (readLength(offset) != INVALID_LENGTH || !isZeroRange(offset, offset + byteCount)) {
            return false;
        }
        if (byteCount >= Integer.BYTES) {
            return true;
        }
        // The high bytes of a length are often zero, so they count as lost only if other values match its checksum.
        int shift = Byte.SIZE * (Integer.BYTES - byteCount);
        int lengthChecksum = buffer.getInt(offset + Integer.BYTES);
        return IntStream.rangeClosed(1, Integer.MAX_VALUE >> shift)
                .anyMatch(high -> computeLengthChecksum(high << shift | buffer.getInt(offset)) == lengthChecksum);
    }

    private boolean hasZeroSector(int startOffset, int endOffset) {
        return IntStream.range(Math.ceilDiv(startOffset, SECTOR_BYTES), Math.ceilDiv(endOffset, SECTOR_BYTES))
                .anyMatch(sector -> isZeroRange(sector * SECTOR_BYTES, (sector + 1) * SECTOR_BYTES));
    }

    private boolean isFirstRecordOfAppend(int offset) {
        int length = verifyRecord(offset);
        return length != INVALID_LENGTH && hasFirstTerminator(offset, length);
    }

    /** Returns whether the valid record at {@code offset}, with a payload of {@code length} bytes, starts an append. */
    boolean hasFirstTerminator(int offset, int length) {
        return content[offset + HEADER_BYTES + length] == FIRST_TERMINATOR;
    }

    private boolean isZeroRange(int startOffset, int endOffset) {
        return IntStream.range(startOffset, Math.min(endOffset, content.length))
                .allMatch(offset -> content[offset] == 0);
    }

    private int readLength(int offset) {
        if (content.length - offset < HEADER_BYTES) {
            return INVALID_LENGTH;
        }
        int length = buffer.getInt(offset);
        return length >= 0 && buffer.getInt(offset + Integer.BYTES) == computeLengthChecksum(length)
                ? length
                : INVALID_LENGTH;
    }

    private static int computeLengthChecksum(int length) {
        return Crc32c.computeChecksum(ByteBuffer.allocate(Integer.BYTES).putInt(0, length));
    }
}
