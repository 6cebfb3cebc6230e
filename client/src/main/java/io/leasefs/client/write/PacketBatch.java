package io.leasefs.client.write;

import io.leasefs.protocol.Packets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;

/**
 * Consecutive packets in one pooled direct buffer. A {@link WriteBuffer} fills and finishes it, and a {@link
 * SendWindow} then sends it, as often as needed, without a copy.
 */
final class PacketBatch {
    private final ByteBuf buffer;
    private final long fileId;
    private final int maxPacketPayloadBytes;
    private int remainingPayloadBytes;
    private long packetOffset;
    private int packetIndex;
    private int packetPayloadBytes;

    PacketBatch(
            ByteBufAllocator allocator, long fileId, long startOffset, int payloadCapacity, int maxPacketPayloadBytes) {
        int capacity = computeCapacity(payloadCapacity, maxPacketPayloadBytes);
        this.buffer = allocator.directBuffer(capacity, capacity);
        this.fileId = fileId;
        this.maxPacketPayloadBytes = maxPacketPayloadBytes;
        this.remainingPayloadBytes = payloadCapacity;
        this.packetOffset = startOffset;
    }

    /** Returns the buffer size for {@code payloadCapacity} bytes and their headers. */
    static int computeCapacity(int payloadCapacity, int maxPacketPayloadBytes) {
        int packetCount = Math.max(1, (payloadCapacity + maxPacketPayloadBytes - 1) / maxPacketPayloadBytes);
        return payloadCapacity + packetCount * Packets.HEADER_BYTES;
    }

    int getRemainingPayloadBytes() {
        return remainingPayloadBytes;
    }

    /** Copies {@code byteCount} bytes. The last packet stays unfinished, so that a flush can still mark it. */
    void appendBytes(ByteBuffer source, int byteCount) {
        int sourceLimit = source.limit();
        int endPosition = source.position() + byteCount;
        while (source.position() < endPosition) {
            if (packetPayloadBytes == maxPacketPayloadBytes) {
                finishPacket(false);
            }
            int copyBytes = Math.min(endPosition - source.position(), maxPacketPayloadBytes - packetPayloadBytes);
            source.limit(source.position() + copyBytes);
            buffer.setBytes(packetIndex + Packets.HEADER_BYTES + packetPayloadBytes, source);
            packetPayloadBytes += copyBytes;
        }
        source.limit(sourceLimit);
        remainingPayloadBytes -= byteCount;
    }

    /** Finishes the last packet, and returns the buffer, whose readable bytes are the packets. */
    ByteBuf finishBatch(boolean isFlushPoint) {
        finishPacket(isFlushPoint);
        return buffer.writerIndex(packetIndex);
    }

    private void finishPacket(boolean isFlushPoint) {
        Packets.setHeader(buffer, packetIndex, fileId, packetOffset, packetPayloadBytes, isFlushPoint);
        packetIndex += Packets.HEADER_BYTES + packetPayloadBytes;
        packetOffset += packetPayloadBytes;
        packetPayloadBytes = 0;
    }
}
