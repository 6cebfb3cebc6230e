package io.leasefs.protocol;

import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The packet format, which is the same on the wire and on disk. A packet does not name its chunk, so a writer
 * resends it to another chunk unchanged. All packets of a lease have one version. Integers are big-endian.
 *
 * <pre>
 *  0  u32  CRC32C of all following bytes of the packet, except the tag
 *  4  u8   flags; bit 0: the end of this packet is a flush point; bit 1: version 2;
 *          with a capture time, bit 2: key frame, bit 3: discontinuity, bit 4: clock step, bit 5: precedes a key frame
 *  5  u24  payload length, at most MAX_PAYLOAD_BYTES; 0 only with a flush point
 *  8  u64  file id
 * 16  u64  file offset of the payload; in version 1 the payload follows
 * 24  u64  the writer's lease epoch
 * 32  u64  capture time in microseconds, or 0
 * 40  u32  file offset minus the writer's last acknowledged flush point; all ones if that is 0 or too distant
 * 44  u32  tag: a store overwrites it with a keyed hash of bytes 4 to 43, and every receiver ignores it
 * 48       payload
 * </pre>
 *
 * <p>Every method addresses a packet by the absolute {@code index} of its first byte in {@code buffer}, and
 * leaves the buffer's reader and writer indexes unchanged.
 */
public final class Packets {
    public static final int VERSION = 2;

    /** The header length of version 2, which is the longest. */
    public static final int HEADER_BYTES = 48;

    public static final int VERSION_1_HEADER_BYTES = 24;
    public static final int MAX_PAYLOAD_BYTES = 64 << 10;

    /** The epoch of a packet of version 1. No lease has it. */
    public static final long NO_EPOCH = 0;

    /** The exclusive upper limit of a file offset, which keeps offset arithmetic from overflowing. */
    public static final long MAX_FILE_BYTES = 1L << 60;

    /** The most payload bytes in one chunk. */
    public static final long MAX_CHUNK_BYTES = 1 << 30;

    /** The most packets that a writer sends to one chunk. It bounds the intact extents in a damaged replica's fence result. */
    public static final int MAX_CHUNK_PACKET_COUNT = 1 << 16;

    /** The index of the payload length within a packet. */
    public static final int LENGTH_INDEX = 5;

    public static final int VERSION_2_FLAG = 2;

    /** The index of the first byte that the CRC32C and the tag cover. */
    public static final int FLAGS_INDEX = 4;

    public static final int TAG_INDEX = 44;

    private static final int FILE_ID_INDEX = 8;
    private static final int OFFSET_INDEX = 16;
    private static final int EPOCH_INDEX = 24;
    private static final int CAPTURE_TIME_INDEX = 32;
    private static final int UNACKNOWLEDGED_BYTES_INDEX = 40;

    private static final int FLUSH_FLAG = 1;

    private static final int TIME_FLAGS_SHIFT = 2;
    private static final long UNKNOWN_BYTE_COUNT = 0xFFFF_FFFFL;

    private Packets() {}

    /** Fills in the header of a packet whose payload is already at {@code index + getHeaderLength(header.epoch())}. */
    public static void setHeader(ByteBuf buffer, int index, PacketHeader header) {
        buffer.setByte(index + FLAGS_INDEX, encodeFlags(header));
        buffer.setMedium(index + LENGTH_INDEX, header.payloadLength());
        buffer.setLong(index + FILE_ID_INDEX, header.fileId());
        buffer.setLong(index + OFFSET_INDEX, header.offset());
        if (header.epoch() != NO_EPOCH) {
            CaptureTime time = header.captureTime();
            long unacknowledgedBytes = header.acknowledgedFlushPoint() == 0
                    ? UNKNOWN_BYTE_COUNT
                    : header.offset() - header.acknowledgedFlushPoint();
            buffer.setLong(index + EPOCH_INDEX, header.epoch());
            buffer.setLong(index + CAPTURE_TIME_INDEX, time == null ? 0 : time.epochMicros());
            buffer.setInt(index + UNACKNOWLEDGED_BYTES_INDEX, (int) Math.min(unacknowledgedBytes, UNKNOWN_BYTE_COUNT));
            buffer.setInt(index + TAG_INDEX, 0);
        }
        buffer.setInt(index, computeChecksum(buffer, index));
    }

    /** Returns the epoch in the packets of a lease whose grant has {@code packetVersion}. */
    public static long selectEpoch(int packetVersion, long leaseEpoch) {
        return packetVersion == VERSION ? leaseEpoch : NO_EPOCH;
    }

    /** Returns the header length of the packets of {@code epoch}, which may be {@link #NO_EPOCH}. */
    public static int getHeaderLength(long epoch) {
        return epoch == NO_EPOCH ? VERSION_1_HEADER_BYTES : HEADER_BYTES;
    }

    public static int getHeaderLength(ByteBuf buffer, int index) {
        return hasFlag(buffer, index, VERSION_2_FLAG) ? HEADER_BYTES : VERSION_1_HEADER_BYTES;
    }

    /** Returns the absolute index of the payload in {@code buffer}. */
    public static int getPayloadIndex(ByteBuf buffer, int index) {
        return index + getHeaderLength(buffer, index);
    }

    public static int getPayloadLength(ByteBuf buffer, int index) {
        return buffer.getUnsignedMedium(index + LENGTH_INDEX);
    }

    /** Returns the length of the header and the payload. */
    public static int getPacketLength(ByteBuf buffer, int index) {
        return getHeaderLength(buffer, index) + getPayloadLength(buffer, index);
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
        return hasFlag(buffer, index, FLUSH_FLAG);
    }

    /** Returns the writer's lease epoch, or {@link #NO_EPOCH} in version 1. */
    public static long getEpoch(ByteBuf buffer, int index) {
        return hasFlag(buffer, index, VERSION_2_FLAG) ? buffer.getLong(index + EPOCH_INDEX) : NO_EPOCH;
    }

    /** Returns the writer's last acknowledged flush point when it built the packet, or 0 if that is unknown. */
    public static long getAcknowledgedFlushPoint(ByteBuf buffer, int index) {
        long byteCount = hasFlag(buffer, index, VERSION_2_FLAG)
                ? buffer.getUnsignedInt(index + UNACKNOWLEDGED_BYTES_INDEX)
                : UNKNOWN_BYTE_COUNT;
        return byteCount == UNKNOWN_BYTE_COUNT ? 0 : getStartOffset(buffer, index) - byteCount;
    }

    public static @Nullable CaptureTime findCaptureTime(ByteBuf buffer, int index) {
        long epochMicros = getCaptureMicros(buffer, index);
        return epochMicros == 0
                ? null
                : CaptureTime.fromFlags(epochMicros, buffer.getUnsignedByte(index + FLAGS_INDEX) >> TIME_FLAGS_SHIFT);
    }

    /**
     * Returns whether a whole header with valid fields lies between {@code index} and the writer index. It may still be damaged.
     */
    public static boolean hasValidHeader(ByteBuf buffer, int index) {
        int availableBytes = buffer.writerIndex() - index;
        if (availableBytes < VERSION_1_HEADER_BYTES || availableBytes < getHeaderLength(buffer, index)) {
            return false;
        }
        int payloadLength = getPayloadLength(buffer, index);
        long offset = getStartOffset(buffer, index);
        long captureMicros = getCaptureMicros(buffer, index);
        int allowedFlags =
                FLUSH_FLAG | VERSION_2_FLAG | (captureMicros == 0 ? 0 : CaptureTime.FLAG_MASK << TIME_FLAGS_SHIFT);
        return payloadLength <= MAX_PAYLOAD_BYTES
                && (payloadLength > 0 || isFlushPoint(buffer, index))
                && !hasFlag(buffer, index, ~allowedFlags)
                && offset >= 0
                && offset < MAX_FILE_BYTES
                && captureMicros >= 0
                && (!hasFlag(buffer, index, VERSION_2_FLAG)
                        || (getEpoch(buffer, index) != NO_EPOCH
                                && (getAcknowledgedFlushPoint(buffer, index) > 0
                                        || buffer.getUnsignedInt(index + UNACKNOWLEDGED_BYTES_INDEX)
                                                == UNKNOWN_BYTE_COUNT)));
    }

    /** Returns whether the whole packet lies below the writer index and matches its CRC32C. Its header must be valid. */
    public static boolean hasValidPayload(ByteBuf buffer, int index) {
        return getPacketLength(buffer, index) <= buffer.writerIndex() - index
                && buffer.getInt(index) == computeChecksum(buffer, index);
    }

    /**
     * Checks that a whole, intact packet of {@code fileId} lies between {@code index} and the writer index.
     *
     * @return the packet's length
     * @throws LeaseFsException with {@code CHECKSUM_MISMATCH} otherwise
     */
    public static int verifyPacket(ByteBuf buffer, int index, long fileId) throws LeaseFsException {
        int availableBytes = buffer.writerIndex() - index;
        if (availableBytes < VERSION_1_HEADER_BYTES || availableBytes < getPacketLength(buffer, index)) {
            throw createMismatch(fileId, "is truncated to " + availableBytes + " bytes");
        }
        long offset = getStartOffset(buffer, index);
        if (!hasValidHeader(buffer, index)) {
            throw createMismatch(
                    fileId,
                    "has an invalid header: payloadLength %d, flags %d, offset %d"
                            .formatted(
                                    getPayloadLength(buffer, index),
                                    buffer.getUnsignedByte(index + FLAGS_INDEX),
                                    offset));
        }
        if (!hasValidPayload(buffer, index)) {
            throw createMismatch(fileId, "at offset " + offset + " fails its CRC32C");
        }
        if (getFileId(buffer, index) != fileId) {
            throw createMismatch(fileId, "belongs to file " + getFileId(buffer, index));
        }
        return getPacketLength(buffer, index);
    }

    private static int encodeFlags(PacketHeader header) {
        int flags = header.isFlushPoint() ? FLUSH_FLAG : 0;
        if (header.epoch() == NO_EPOCH) {
            return flags;
        }
        CaptureTime time = header.captureTime();
        return flags | VERSION_2_FLAG | (time == null ? 0 : time.encodeFlags() << TIME_FLAGS_SHIFT);
    }

    private static boolean hasFlag(ByteBuf buffer, int index, int mask) {
        return (buffer.getUnsignedByte(index + FLAGS_INDEX) & mask) != 0;
    }

    private static long getCaptureMicros(ByteBuf buffer, int index) {
        return hasFlag(buffer, index, VERSION_2_FLAG) ? buffer.getLong(index + CAPTURE_TIME_INDEX) : 0;
    }

    private static int computeChecksum(ByteBuf buffer, int index) {
        var checksum = new CRC32C();
        int coveredHeaderBytes = Math.min(getHeaderLength(buffer, index), TAG_INDEX) - FLAGS_INDEX;
        for (ByteBuffer part : buffer.nioBuffers(index + FLAGS_INDEX, coveredHeaderBytes)) {
            checksum.update(part);
        }
        for (ByteBuffer part : buffer.nioBuffers(getPayloadIndex(buffer, index), getPayloadLength(buffer, index))) {
            checksum.update(part);
        }
        return (int) checksum.getValue();
    }

    private static LeaseFsException createMismatch(long fileId, String problem) {
        return LeaseFsException.create(ErrorCode.CHECKSUM_MISMATCH, "packet of file %d %s", fileId, problem);
    }
}
