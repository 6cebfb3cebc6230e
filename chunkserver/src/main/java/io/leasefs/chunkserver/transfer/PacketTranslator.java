package io.leasefs.chunkserver.transfer;

import io.leasefs.protocol.CaptureTime;
import io.leasefs.protocol.PacketHeader;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.wire.CopyReplica;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;

/** Rewrites the packets of a copy's {@link CopyOrigin} for the file that receives them. */
final class PacketTranslator {
    private PacketTranslator() {}

    /** Returns a new buffer with the verified {@code packets} at their new offsets, without the bytes before offset 0. */
    static ByteBuf translatePackets(ByteBufAllocator allocator, ByteBuf packets, CopyReplica command) {
        long originOffset = command.getOrigin().getOffset();
        ByteBuf result = allocator.buffer(packets.readableBytes());
        for (int index = packets.readerIndex();
                index < packets.writerIndex();
                index += Packets.getPacketLength(packets, index)) {
            long endOffset = Packets.getEndOffset(packets, index) - originOffset;
            if (endOffset <= 0) {
                continue;
            }
            int payloadLength = (int) Math.min(Packets.getPayloadLength(packets, index), endOffset);
            int resultIndex = result.writerIndex();
            long epoch = Packets.getEpoch(packets, index) == Packets.NO_EPOCH ? Packets.NO_EPOCH : command.getVersion();
            // A capture time belongs to the first byte of its packet.
            CaptureTime time = payloadLength == Packets.getPayloadLength(packets, index)
                    ? Packets.findCaptureTime(packets, index)
                    : null;
            result.writeZero(Packets.getHeaderLength(epoch))
                    .writeBytes(
                            packets, index + Packets.getPacketLength(packets, index) - payloadLength, payloadLength);
            Packets.setHeader(
                    result,
                    resultIndex,
                    new PacketHeader(
                            command.getFileId(),
                            epoch,
                            endOffset - payloadLength,
                            payloadLength,
                            Packets.isFlushPoint(packets, index),
                            0,
                            time));
        }
        return result;
    }
}
