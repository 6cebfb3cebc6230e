package io.leasefs.chunkserver;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.PacketHeader;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.read.VerifiedPackets;
import io.leasefs.protocol.wire.Progress;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;

/** Packets of one file whose content is a function of the offset. */
public final class TestPackets {
    public static final long FILE_ID = 77;
    public static final long EPOCH = 3;

    private TestPackets() {}

    public static ByteBuf createPacket(ByteBufAllocator allocator, long offset, int length, boolean isFlushPoint) {
        return createPacket(allocator, EPOCH, offset, length, isFlushPoint);
    }

    public static ByteBuf createPacket(
            ByteBufAllocator allocator, long epoch, long offset, int length, boolean isFlushPoint) {
        int headerLength = Packets.getHeaderLength(epoch);
        ByteBuf packet = allocator.buffer(headerLength + length).writerIndex(headerLength);
        for (int index = 0; index < length; index++) {
            packet.writeByte(computeByte(offset + index));
        }
        Packets.setHeader(packet, 0, new PacketHeader(FILE_ID, epoch, offset, length, isFlushPoint));
        return packet;
    }

    public static Progress createProgress(long startOffset, long endOffset, long flushPoint) {
        return Progress.newBuilder()
                .setStartOffset(startOffset)
                .setEndOffset(endOffset)
                .setFlushPoint(flushPoint)
                .build();
    }

    /** Checks that {@code packets} answer a read at {@code offset} with the file's content, and returns their end. */
    public static long verifyContent(ByteBuf packets, long offset) {
        long endOffset;
        try {
            endOffset = VerifiedPackets.verifyPackets(packets, FILE_ID, offset).endOffset();
        } catch (LeaseFsException e) {
            throw new AssertionError("damaged packets were served", e);
        }
        int mismatchCount = 0;
        for (int index = packets.readerIndex();
                index < packets.writerIndex();
                index += Packets.getPacketLength(packets, index)) {
            long startOffset = Packets.getStartOffset(packets, index);
            for (int byteIndex = 0; byteIndex < Packets.getPayloadLength(packets, index); byteIndex++) {
                if (packets.getByte(Packets.getPayloadIndex(packets, index) + byteIndex)
                        != computeByte(startOffset + byteIndex)) {
                    mismatchCount++;
                }
            }
        }
        assertThat(mismatchCount).isZero();
        return endOffset;
    }

    private static byte computeByte(long offset) {
        return (byte) ((offset * 0x9E3779B97F4A7C15L) >>> 56);
    }
}
