package io.leasefs.chunkserver.store.packet;

import io.leasefs.chunkserver.store.ByteErrors;
import io.leasefs.protocol.Packets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Finds the end of a damaged packet of version 1, whose header has no checksum of its own. An intact packet behind that header is
 * either a stored one, or nested in its payload. Only the surrounding bytes tell which, so a scan reports what it has skipped.
 */
record Version1Framing(PacketFraming framing, ByteBuf buffer) {
    private static final int HEADER_BYTES = Packets.VERSION_1_HEADER_BYTES;
    private static final int MAX_PACKET_BYTES = HEADER_BYTES + Packets.MAX_PAYLOAD_BYTES;

    /** The bytes from a damaged header on that {@link #findPacketLength} may inspect. */
    static final int LOOKAHEAD_BYTES = 4 * MAX_PACKET_BYTES;

    /** Returns the bytes that belong to the packet that starts at {@code index}, or nothing if a search must find the next packet. */
    OptionalInt findPacketLength(int index) {
        if (buffer.writerIndex() - index < HEADER_BYTES) {
            return OptionalInt.empty();
        }
        if (isFollowedByNextHeader(index) || framing.isIntact(buffer, index)) {
            return OptionalInt.of(getStatedEnd(index) - index);
        }
        OptionalInt correctedLength = correctLength(index);
        return correctedLength.isPresent() ? correctedLength : skipNestedPackets(index);
    }

    /** Returns whether the next headers confirm the lengths of all packets below {@code limitIndex}. */
    boolean isFramedUpTo(int limitIndex) {
        int index = 0;
        while (index < limitIndex && (isFollowedByNextHeader(index) || framing.isIntact(buffer, index))) {
            index = getStatedEnd(index);
        }
        return index >= limitIndex;
    }

    /** Returns the greatest end offset of an intact packet that starts in the range, or 0. */
    long findMaxEndOffset(int startIndex, int endIndex) {
        long endOffset = 0;
        for (int index = startIndex; index < endIndex; index++) {
            if (framing.isIntact(buffer, index)) {
                endOffset = Math.max(endOffset, Packets.getEndOffset(buffer, index));
            }
        }
        return endOffset;
    }

    /** A length of 0 proves nothing, because a payload that is a stored replica starts with a header of the same offset. */
    private boolean isFollowedByNextHeader(int index) {
        int nextIndex = getStatedEnd(index);
        return nextIndex > index + HEADER_BYTES
                && framing.matchesHeader(buffer, nextIndex)
                && Packets.getStartOffset(buffer, nextIndex) == Packets.getEndOffset(buffer, index);
    }

    /** Returns the packet's length if its checksum matches after a change of one byte of its length field. */
    private OptionalInt correctLength(int index) {
        if (Packets.getFileId(buffer, index) != framing.fileId()) {
            return OptionalInt.empty();
        }
        int statedLength = Packets.getPayloadLength(buffer, index);
        int maxLength = Math.min(buffer.writerIndex() - index, MAX_PACKET_BYTES) - HEADER_BYTES;
        ByteBuf packet = Unpooled.copiedBuffer(buffer.slice(index, HEADER_BYTES + maxLength));
        return IntStream.rangeClosed(0, maxLength)
                .filter(length -> ByteErrors.isWithinOneByte(length ^ statedLength))
                .filter(length -> Packets.hasValidPayload(packet.setMedium(Packets.LENGTH_INDEX, length), 0))
                .map(length -> HEADER_BYTES + length)
                .findFirst();
    }

    /** Judges the first run of consecutive packets behind the damaged header at {@code index}, and returns a length that skips a nested one. */
    private OptionalInt skipNestedPackets(int index) {
        int runIndex = findIntactPacket(index + HEADER_BYTES, index + MAX_PACKET_BYTES);
        if (runIndex < 0 || continuesOffset(index, runIndex)) {
            return OptionalInt.empty();
        }
        int endIndex = runIndex;
        long endOffset = Packets.getStartOffset(buffer, runIndex);
        while (framing.isIntact(buffer, endIndex) && Packets.getStartOffset(buffer, endIndex) == endOffset) {
            endOffset = Packets.getEndOffset(buffer, endIndex);
            endIndex = getStatedEnd(endIndex);
            if (endIndex > index + MAX_PACKET_BYTES) {
                return OptionalInt.empty();
            }
        }
        int statedEnd = getStatedEnd(index) - index <= MAX_PACKET_BYTES ? getStatedEnd(index) : index;
        int nextIndex = findIntactPacket(endIndex, endIndex + MAX_PACKET_BYTES + 1);
        boolean isNested;
        if (endIndex == buffer.writerIndex()) {
            isNested = statedEnd == endIndex;
        } else if (nextIndex >= Math.max(0, statedEnd)) {
            // A nested run has too many headers for the offset of the next stored packet.
            isNested = !framing.isWholePackets(
                    nextIndex - endIndex, Packets.getStartOffset(buffer, nextIndex) - endOffset);
        } else {
            isNested = statedEnd >= endIndex || !mayBeDamagedHeader(endIndex, endOffset);
        }
        return isNested ? OptionalInt.of(endIndex - index) : OptionalInt.empty();
    }

    /** Returns whether the offset at {@code nextIndex} shows that the bytes before it are the nonempty payload of the packet at {@code index}. */
    private boolean continuesOffset(int index, int nextIndex) {
        int payloadBytes = nextIndex - index - HEADER_BYTES;
        return payloadBytes > 0
                && Packets.getStartOffset(buffer, nextIndex) == Packets.getStartOffset(buffer, index) + payloadBytes;
    }

    /** Returns whether the bytes at {@code index} are cut short, or have an expected or zeroed field. */
    private boolean mayBeDamagedHeader(int index, long expectedOffset) {
        if (buffer.writerIndex() - index < HEADER_BYTES) {
            return true;
        }
        long fileId = Packets.getFileId(buffer, index);
        long offset = Packets.getStartOffset(buffer, index);
        return fileId == framing.fileId() || fileId == 0 || offset == expectedOffset || offset == 0;
    }

    private int findIntactPacket(int startIndex, int limitIndex) {
        return IntStream.range(startIndex, Math.min(limitIndex, buffer.writerIndex()))
                .filter(index -> framing.isIntact(buffer, index))
                .findFirst()
                .orElse(-1);
    }

    private int getStatedEnd(int index) {
        return index + HEADER_BYTES + Packets.getPayloadLength(buffer, index);
    }
}
