package io.leasefs.protocol;

import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.netty.buffer.ByteBuf;

/**
 * The packet format, which is the same on the wire and on disk. A packet does not name its chunk, so a writer
 * resends it to another chunk unchanged. Integers are big-endian.
 *
 * <pre>
 *  0  u32  CRC32C of all following bytes of the packet
 *  4  u8   flags; bit 0: the end of this packet is a flush point
 *  5  u24  payload length, at most MAX_PAYLOAD_BYTES; 0 only with a flush point
 *  8  u64  file id
 * 16  u64  file offset of the payload
 * 24       payload
 * </pre>
 *
 * <p>Every method addresses a packet by the absolute {@code index} of its first byte in {@code buffer}, and
 * leaves the buffer's reader and writer indexes unchanged.
 */
public final class Packets {
    public static final int HEADER_BYTES = 24;
    public static final int MAX_PAYLOAD_BYTES = 64 << 10;

    /** The exclusive upper limit of a file offset, which keeps offset arithmetic from overflowing. */
    public static final long MAX_FILE_BYTES = 1L << 60;

    /** The most payload bytes in one chunk. */
    public static final long MAX_CHUNK_BYTES = 1 << 30;

    /** The index of the payload length within a packet. */
    public static final int LENGTH_INDEX = 5;

    private static final int FLAGS_INDEX = 4;
    private static final int FILE_ID_INDEX = 8;
    private static final int OFFSET_INDEX = 16;
    private static final int FLUSH_FLAG = 1;

    private Packets() {}

    /** Fills in the header of a packet whose payload is already at {@code index + HEADER_BYTES}. */
    public static void setHeader(
            ByteBuf buffer, int index, long fileId, long offset, int payloadLength, boolean isFlushPoint) {
        buffer.setByte(index + FLAGS_INDEX, isFlushPoint ? FLUSH_FLAG : 0);
        buffer.setMedium(index + LENGTH_INDEX, payloadLength);
        buffer.setLong(index + FILE_ID_INDEX, fileId);
        buffer.setLong(index + OFFSET_INDEX, offset);
        buffer.setInt(index, computeChecksum(buffer, index));
    }

    public static int getPayloadLength(ByteBuf buffer, int index) {
        return buffer.getUnsignedMedium(index + LENGTH_INDEX);
    }

    /** Returns the length of the header and the payload. */
    public static int getPacketLength(ByteBuf buffer, int index) {
        return HEADER_BYTES + getPayloadLength(buffer, index);
    }

    public static long getFileId(ByteBuf buffer, int index) {
        return buffer.getLong(index + FILE_ID_INDEX);
    }

    public static long getStartOffset(ByteBuf buffer, int index) {
        return buffer.getLong(index + OFFSET_INDEX);
    }

    public static long getEndOffset(ByteBuf buffer, int index) {
        return getStartOffset(buffer, index) + getPayloadLength(buffer, index);
    }

    public static boolean isFlushPoint(ByteBuf buffer, int index) {
        return (buffer.getByte(index + FLAGS_INDEX) & FLUSH_FLAG) != 0;
    }

    /**
     * Checks that a whole, intact packet of {@code fileId} lies between {@code index} and the writer index.
     *
     * @return the packet's length
     * @throws LeaseFsException with {@code CHECKSUM_MISMATCH} otherwise
     */
    public static int verifyPacket(ByteBuf buffer, int index, long fileId) throws LeaseFsException {
        int availableBytes = buffer.writerIndex() - index;
        if (availableBytes < HEADER_BYTES || availableBytes < getPacketLength(buffer, index)) {
            throw createMismatch(fileId, "is truncated to " + availableBytes + " bytes");
        }
        int payloadLength = getPayloadLength(buffer, index);
        long offset = getStartOffset(buffer, index);
        int flags = buffer.getUnsignedByte(index + FLAGS_INDEX);
        if (payloadLength > MAX_PAYLOAD_BYTES
                || flags > FLUSH_FLAG
                || (payloadLength == 0 && flags == 0)
                || offset < 0
                || offset >= MAX_FILE_BYTES) {
            throw createMismatch(
                    fileId,
                    "has an invalid header: payloadLength %d, flags %d, offset %d"
                            .formatted(payloadLength, flags, offset));
        }
        if (buffer.getInt(index) != computeChecksum(buffer, index)) {
            throw createMismatch(fileId, "at offset " + offset + " fails its CRC32C");
        }
        if (buffer.getLong(index + FILE_ID_INDEX) != fileId) {
            throw createMismatch(fileId, "belongs to file " + buffer.getLong(index + FILE_ID_INDEX));
        }
        return HEADER_BYTES + payloadLength;
    }

    /** Returns the CRC32C that the packet should have. The buffer must hold the length that its header states. */
    public static int computeChecksum(ByteBuf buffer, int index) {
        return Crc32c.computeChecksum(
                buffer.nioBuffers(index + FLAGS_INDEX, getPacketLength(buffer, index) - FLAGS_INDEX));
    }

    private static LeaseFsException createMismatch(long fileId, String problem) {
        return LeaseFsException.create(ErrorCode.CHECKSUM_MISMATCH, "packet of file %d %s", fileId, problem);
    }
}
