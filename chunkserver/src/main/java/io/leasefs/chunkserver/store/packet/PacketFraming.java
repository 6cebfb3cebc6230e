package io.leasefs.chunkserver.store.packet;

import io.leasefs.chunkserver.store.ByteErrors;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Packets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Finds the end of a packet that may be damaged, so that no search takes a packet in its payload for a stored one. */
final class PacketFraming {
    private PacketFraming() {}

    /**
     * Returns how many bytes of {@code buffer} belong to the packet that is known to start at {@code index}, or nothing if
     * its header is too damaged to tell.
     */
    static OptionalInt findPacketBytes(ByteBuf buffer, int index, ChunkId chunkId) {
        int availableBytes = buffer.writerIndex() - index;
        if (availableBytes < Packets.HEADER_BYTES) {
            return OptionalInt.empty();
        }
        int statedBytes = Packets.getPacketLength(buffer, index);
        if (isFollowedByNextHeader(buffer, index, chunkId) || PacketReader.isIntact(buffer, index, chunkId)) {
            return OptionalInt.of(statedBytes);
        }
        boolean isLengthValid = Packets.getPayloadLength(buffer, index) <= Packets.MAX_PAYLOAD_BYTES;
        if (Packets.getFileId(buffer, index) == chunkId.fileId()) {
            OptionalInt correctedBytes = correctLength(buffer, index);
            if (correctedBytes.isPresent()) {
                return correctedBytes;
            }
            OptionalInt nextIndex = findIntactPacket(buffer, index, chunkId);
            if (nextIndex.isPresent() && isNextPacket(buffer, index, nextIndex.getAsInt())) {
                return OptionalInt.of(nextIndex.getAsInt() - index);
            }
            int packetBytes = Math.min(statedBytes, availableBytes);
            boolean hasNestedPacket = nextIndex.isPresent()
                    && isNestedPacket(buffer, index, nextIndex.getAsInt(), index + packetBytes, chunkId);
            if (isLengthValid && (statedBytes == availableBytes || hasNestedPacket)) {
                return OptionalInt.of(packetBytes);
            }
        }
        return isLengthValid
                        && statedBytes <= availableBytes
                        && ByteErrors.explainsChecksum(
                                buffer.getInt(index) ^ Packets.computeChecksum(buffer, index),
                                statedBytes - Integer.BYTES)
                ? OptionalInt.of(statedBytes)
                : OptionalInt.empty();
    }

    /** A length of 0 proves nothing, because a payload that is a stored replica starts with a header of the same offset. */
    private static boolean isFollowedByNextHeader(ByteBuf buffer, int index, ChunkId chunkId) {
        int nextIndex = index + Packets.getPacketLength(buffer, index);
        return Packets.getPayloadLength(buffer, index) > 0
                && nextIndex <= buffer.writerIndex() - Packets.HEADER_BYTES
                && Packets.getFileId(buffer, nextIndex) == chunkId.fileId()
                && Packets.getStartOffset(buffer, nextIndex) == Packets.getEndOffset(buffer, index);
    }

    /** Returns the index of the first intact packet that starts within the stated payload of the packet at {@code index}. */
    private static OptionalInt findIntactPacket(ByteBuf buffer, int index, ChunkId chunkId) {
        int payloadIndex = index + Packets.HEADER_BYTES;
        int payloadBytes = Math.min(Packets.getPayloadLength(buffer, index), Packets.MAX_PAYLOAD_BYTES);
        return IntStream.range(payloadIndex, payloadIndex + payloadBytes)
                .filter(candidateIndex -> PacketReader.isIntact(buffer, candidateIndex, chunkId))
                .findFirst();
    }

    /** Returns whether the offset at {@code nextIndex} shows that the bytes before it are the nonempty payload of the packet at {@code index}. */
    private static boolean isNextPacket(ByteBuf buffer, int index, int nextIndex) {
        int payloadBytes = nextIndex - index - Packets.HEADER_BYTES;
        return payloadBytes > 0
                && Packets.getStartOffset(buffer, nextIndex) == Packets.getStartOffset(buffer, index) + payloadBytes;
    }

    /**
     * A length that no checksum confirms may be damaged, so it hides only a packet that repeats the offset at {@code index}.
     * The packet after an empty one does that too, but its successors reach {@code limitIndex}.
     */
    private static boolean isNestedPacket(ByteBuf buffer, int index, int nextIndex, int limitIndex, ChunkId chunkId) {
        int endIndex = nextIndex;
        while (endIndex < limitIndex && PacketReader.isIntact(buffer, endIndex, chunkId)) {
            endIndex += Packets.getPacketLength(buffer, endIndex);
        }
        return Packets.getStartOffset(buffer, nextIndex) == Packets.getStartOffset(buffer, index)
                && endIndex < limitIndex;
    }

    /** Returns the packet's length if its checksum matches after a change of one byte of its length field. */
    private static OptionalInt correctLength(ByteBuf buffer, int index) {
        int storedLength = Packets.getPayloadLength(buffer, index);
        int maxLength = Math.min(buffer.writerIndex() - index - Packets.HEADER_BYTES, Packets.MAX_PAYLOAD_BYTES);
        ByteBuf candidate = Unpooled.copiedBuffer(buffer.slice(index, Packets.HEADER_BYTES + maxLength));
        return IntStream.rangeClosed(0, maxLength)
                .filter(length -> ByteErrors.isWithinOneByte(length ^ storedLength))
                .filter(length -> Packets.computeChecksum(candidate.setMedium(Packets.LENGTH_INDEX, length), 0)
                        == candidate.getInt(0))
                .map(length -> Packets.HEADER_BYTES + length)
                .findFirst();
    }
}
