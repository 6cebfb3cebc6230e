package io.leasefs.protocol.read;

import io.leasefs.protocol.Crc32c;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ReadResponse;
import io.netty.buffer.ByteBuf;

/**
 * Consecutive whole packets whose checksums match. For a request of capture marks, the buffer holds the marks of the range instead.
 *
 * @param buffer holds the packets between its reader index and its writer index
 * @param startOffset file offset of the first packet
 * @param endOffset file offset after the last packet
 */
public record VerifiedPackets(ByteBuf buffer, long startOffset, long endOffset) {

    /**
     * Checks that {@code buffer} holds intact, gapless packets of {@code fileId} that contain {@code offset}.
     *
     * @throws LeaseFsException with {@code CHECKSUM_MISMATCH} otherwise
     */
    public static VerifiedPackets verifyPackets(ByteBuf buffer, long fileId, long offset) throws LeaseFsException {
        int index = buffer.readerIndex();
        int packetLength = Packets.verifyPacket(buffer, index, fileId);
        long startOffset = Packets.getStartOffset(buffer, index);
        long endOffset = Packets.getEndOffset(buffer, index);
        for (index += packetLength; index < buffer.writerIndex(); index += packetLength) {
            packetLength = Packets.verifyPacket(buffer, index, fileId);
            if (Packets.getStartOffset(buffer, index) != endOffset) {
                throw LeaseFsException.create(
                        ErrorCode.CHECKSUM_MISMATCH,
                        "packet of file %d starts at offset %d, expected %d",
                        fileId,
                        Packets.getStartOffset(buffer, index),
                        endOffset);
            }
            endOffset = Packets.getEndOffset(buffer, index);
        }
        if (offset < startOffset || offset >= endOffset) {
            throw LeaseFsException.create(
                    ErrorCode.CHECKSUM_MISMATCH,
                    "packets [%d, %d) of file %d do not contain the requested offset %d",
                    startOffset,
                    endOffset,
                    fileId,
                    offset);
        }
        return new VerifiedPackets(buffer, startOffset, endOffset);
    }

    /** Checks the response to a request for capture marks. */
    static VerifiedPackets verifyMarks(ByteBuf buffer, ReadResponse response, ReadRequest request)
            throws LeaseFsException {
        long offset = request.getOffset();
        if (response.getMarksEndOffset() == 0) {
            // A server of release 0.3.0 has sent packets, and stores no marks.
            return new VerifiedPackets(buffer.slice(0, 0), offset, request.getMarksEndOffset());
        }
        if (response.getMarksEndOffset() <= offset
                || response.getMarksChecksum() != Crc32c.computeChecksum(buffer.nioBuffers())) {
            throw LeaseFsException.create(
                    ErrorCode.CHECKSUM_MISMATCH, "the capture marks at offset %d fail their CRC32C", offset);
        }
        return new VerifiedPackets(buffer, offset, response.getMarksEndOffset());
    }
}
