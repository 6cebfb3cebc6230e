package io.leasefs.client.write;

import io.leasefs.protocol.CaptureTime;
import io.leasefs.protocol.PacketHeader;
import io.leasefs.protocol.Packets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive packets in one pooled direct buffer. A {@link WriteBuffer} fills and finishes it, and a {@link
 * SendWindow} then sends it, as often as needed, without a copy.
 */
final class PacketBatch {
    private final ByteBuf buffer;
    private final Source source;
    private final int headerLength;
    private int remainingPayloadBytes;
    private long packetOffset;
    private int packetIndex;
    private int packetPayloadBytes;
    private @Nullable CaptureTime captureTime;

    /** What all batches of one stream share. */
    record Source(long fileId, long packetEpoch, int maxPacketPayloadBytes, LongSupplier acknowledgedFlushPoint) {
        /** Returns the buffer size for {@code payloadCapacity} bytes and their headers. */
        int computeCapacity(int payloadCapacity) {
            int packetCount = Math.max(1, (payloadCapacity + maxPacketPayloadBytes - 1) / maxPacketPayloadBytes);
            return payloadCapacity + packetCount * Packets.getHeaderLength(packetEpoch);
        }
    }

    PacketBatch(ByteBufAllocator allocator, Source source, long startOffset, int payloadCapacity) {
        int capacity = source.computeCapacity(payloadCapacity);
        this.buffer = allocator.directBuffer(capacity, capacity);
        this.source = source;
        this.headerLength = Packets.getHeaderLength(source.packetEpoch());
        this.remainingPayloadBytes = payloadCapacity;
        this.packetOffset = startOffset;
    }

    int getRemainingPayloadBytes() {
        return remainingPayloadBytes;
    }

    /** Makes the next byte start a packet with {@code time}. Unless the batch is empty, the header uses payload capacity. */
    void startPacket(CaptureTime time) {
        if (packetPayloadBytes > 0) {
            finishPacket(false);
            remainingPayloadBytes -= headerLength;
        }
        captureTime = time;
    }

    /** Copies {@code byteCount} bytes. The last packet stays unfinished, so that a flush can still mark it. */
    void appendBytes(ByteBuffer bytes, int byteCount) {
        int bytesLimit = bytes.limit();
        int endPosition = bytes.position() + byteCount;
        while (bytes.position() < endPosition) {
            if (packetPayloadBytes == source.maxPacketPayloadBytes()) {
                finishPacket(false);
            }
            int copyBytes =
                    Math.min(endPosition - bytes.position(), source.maxPacketPayloadBytes() - packetPayloadBytes);
            bytes.limit(bytes.position() + copyBytes);
            buffer.setBytes(packetIndex + headerLength + packetPayloadBytes, bytes);
            packetPayloadBytes += copyBytes;
        }
        bytes.limit(bytesLimit);
        remainingPayloadBytes -= byteCount;
    }

    /** Finishes the last packet, and returns the buffer, whose readable bytes are the packets. */
    ByteBuf finishBatch(boolean isFlushPoint) {
        finishPacket(isFlushPoint);
        return buffer.writerIndex(packetIndex);
    }

    private void finishPacket(boolean isFlushPoint) {
        Packets.setHeader(
                buffer,
                packetIndex,
                new PacketHeader(
                        source.fileId(),
                        source.packetEpoch(),
                        packetOffset,
                        packetPayloadBytes,
                        isFlushPoint,
                        source.acknowledgedFlushPoint().getAsLong(),
                        captureTime));
        captureTime = null;
        packetIndex += headerLength + packetPayloadBytes;
        packetOffset += packetPayloadBytes;
        packetPayloadBytes = 0;
    }
}
