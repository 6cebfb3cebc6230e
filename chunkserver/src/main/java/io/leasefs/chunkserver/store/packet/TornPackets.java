package io.leasefs.chunkserver.store.packet;

import io.leasefs.chunkserver.store.ByteErrors;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Packets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * Tells an interrupted write from damage. Such a write leaves a packet that is cut short, or whose unwritten sectors read
 * as zeros. A payload may have zeros of its own, so a packet is not torn if a damaged length, or one damaged byte, explains
 * its checksum.
 */
public final class TornPackets {
    private static final int SECTOR_BYTES = 512;

    /** Includes a sector that starts at the last byte of the longest packet. */
    static final int MAX_INSPECTED_BYTES = Packets.HEADER_BYTES + Packets.MAX_PAYLOAD_BYTES + SECTOR_BYTES;

    private TornPackets() {}

    /** Returns the length of the intact packets at the start of {@code packets} if a torn one follows, and otherwise the whole length. */
    public static int findTornPacket(ByteBuffer packets, ChunkId chunkId) {
        ByteBuf buffer = Unpooled.wrappedBuffer(packets);
        int index = PacketReader.addIntactPackets(new PacketIndexBuilder(), buffer, chunkId);
        ByteBuf tail = buffer.slice(index, Math.min(buffer.writerIndex() - index, MAX_INSPECTED_BYTES));
        return isTorn(tail, chunkId) ? index : buffer.writerIndex();
    }

    /** @param tail the stored bytes from an invalid packet on, up to the replica's end or {@link #MAX_INSPECTED_BYTES} */
    static boolean isTorn(ByteBuf tail, ChunkId chunkId) {
        if (tail.writerIndex() < Packets.HEADER_BYTES) {
            return true;
        }
        boolean isHeaderValid = Packets.getFileId(tail, 0) == chunkId.fileId()
                && Packets.getPayloadLength(tail, 0) <= Packets.MAX_PAYLOAD_BYTES;
        int packetBytes = isHeaderValid ? Packets.getPacketLength(tail, 0) : Packets.HEADER_BYTES;
        return (packetBytes > tail.writerIndex() || hasUnwrittenSector(tail, packetBytes))
                && !hasOneDamagedByte(tail)
                && !hasDamagedLength(tail);
    }

    /** Looks at the zeros that start below {@code limitIndex}. The first and last sector of a write may hold only a few of its bytes. */
    private static boolean hasUnwrittenSector(ByteBuf tail, int limitIndex) {
        for (int startIndex = 0; startIndex < limitIndex; ) {
            int nonzeroIndex = tail.forEachByte(startIndex, tail.writerIndex() - startIndex, value -> value == 0);
            int endIndex = nonzeroIndex < 0 ? tail.writerIndex() : nonzeroIndex;
            if (endIndex - startIndex >= (startIndex == 0 || nonzeroIndex < 0 ? Integer.BYTES : SECTOR_BYTES)) {
                return true;
            }
            startIndex = endIndex + 1;
        }
        return false;
    }

    private static boolean hasOneDamagedByte(ByteBuf tail) {
        int packetBytes = Packets.getPacketLength(tail, 0);
        return packetBytes <= tail.writerIndex()
                && ByteErrors.explainsChecksum(
                        tail.getInt(0) ^ Packets.computeChecksum(tail, 0), packetBytes - Integer.BYTES);
    }

    /** Tries the length at which the packet ends the replica, and each that differs from the stored one in one byte. */
    private static boolean hasDamagedLength(ByteBuf tail) {
        int storedLength = Packets.getPayloadLength(tail, 0);
        int maxLength = Math.min(tail.writerIndex() - Packets.HEADER_BYTES, Packets.MAX_PAYLOAD_BYTES);
        ByteBuf candidate = Unpooled.copiedBuffer(tail);
        return IntStream.rangeClosed(0, maxLength)
                .filter(length -> length == maxLength || ByteErrors.isWithinOneByte(length ^ storedLength))
                .anyMatch(length -> Packets.computeChecksum(candidate.setMedium(Packets.LENGTH_INDEX, length), 0)
                        == tail.getInt(0));
    }
}
