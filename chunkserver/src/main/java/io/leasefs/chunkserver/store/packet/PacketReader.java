package io.leasefs.chunkserver.store.packet;

import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.disk.ReadableFile;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Parses the packets of a stored replica. It trusts no byte that a checksum has not covered. Methods block. */
public record PacketReader(ByteBufAllocator allocator, ReadableFile file, ChunkId chunkId) implements Closeable {
    private static final int SCAN_BUFFER_BYTES = 1 << 20;

    /** Indexes the longest prefix of intact, consecutive packets within the first {@code limitBytes}. */
    public PacketIndex scanPackets(long limitBytes) throws IOException {
        return continueScan(new PacketIndexBuilder(), limitBytes);
    }

    /** Does what {@link #scanPackets} does, but reads only what follows the packets in {@code builder}. */
    PacketIndex continueScan(PacketIndexBuilder builder, long limitBytes) throws IOException {
        boolean hasMore = limitBytes > builder.getPacketBytes();
        while (hasMore) {
            long remainingBytes = limitBytes - builder.getPacketBytes();
            ByteBuf buffer = readBuffer(builder.getPacketBytes(), (int) Math.min(remainingBytes, SCAN_BUFFER_BYTES));
            try {
                hasMore = addIntactPackets(builder, buffer, chunkId) > 0 && remainingBytes > SCAN_BUFFER_BYTES;
            } finally {
                buffer.release();
            }
        }
        return builder.buildIndex();
    }

    /** Adds the intact, consecutive packets at the start of {@code buffer} to {@code builder}, and returns their length. */
    static int addIntactPackets(PacketIndexBuilder builder, ByteBuf buffer, ChunkId chunkId) {
        int index = 0;
        while (isIntact(buffer, index, chunkId) && builder.addPacket(buffer, index)) {
            index += Packets.getPacketLength(buffer, index);
        }
        return index;
    }

    /** Implements {@link io.leasefs.chunkserver.store.StoredReplica#readPackets} with one read of the file. */
    public ByteBuf readPackets(PacketIndex packetIndex, long offset, int length) throws IOException {
        long extentStart = packetIndex.extent().getStartOffset();
        long extentEnd = packetIndex.extent().getEndOffset();
        PacketIndex.StoredRange range = packetIndex.findRange(offset, length);
        if (range == null) {
            throw LeaseFsException.create(
                    ErrorCode.REPLICA_UNAVAILABLE,
                    "replica of chunk %s holds [%d, %d), which excludes offset %d",
                    chunkId,
                    extentStart,
                    extentEnd,
                    offset);
        }
        long endOffset = Math.min(offset + length, extentEnd);
        ByteBuf buffer = readBuffer(range.position(), range.lengthBytes());

        int startIndex = findPacket(buffer, offset);
        if (startIndex < 0) {
            buffer.release();
            throw new DamagedReplicaException(
                    "replica of chunk %s has no intact packet at offset %d".formatted(chunkId, offset), null);
        }
        long nextOffset = Packets.getEndOffset(buffer, startIndex);
        int endIndex = startIndex + Packets.getPacketLength(buffer, startIndex);
        while (nextOffset < endOffset
                && isIntact(buffer, endIndex, chunkId)
                && Packets.getStartOffset(buffer, endIndex) == nextOffset) {
            nextOffset = Packets.getEndOffset(buffer, endIndex);
            endIndex += Packets.getPacketLength(buffer, endIndex);
        }
        return buffer.slice(startIndex, endIndex - startIndex);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    /** Returns the index of the intact packet that contains {@code offset}, or -1. Skipped packets may be damaged. */
    private int findPacket(ByteBuf buffer, long offset) {
        for (int index = 0;
                index + Packets.HEADER_BYTES <= buffer.writerIndex();
                index += Packets.getPacketLength(buffer, index)) {
            if (Packets.getStartOffset(buffer, index) <= offset
                    && offset < Packets.getEndOffset(buffer, index)
                    && isIntact(buffer, index, chunkId)) {
                return index;
            }
        }
        return -1;
    }

    private static boolean isIntact(ByteBuf buffer, int index, ChunkId chunkId) {
        if (index == buffer.writerIndex()) {
            return false;
        }
        try {
            Packets.verifyPacket(buffer, index, chunkId.fileId());
            return true;
        } catch (LeaseFsException _) {
            return false;
        }
    }

    private ByteBuf readBuffer(long position, int lengthBytes) throws IOException {
        ByteBuf buffer = allocator.buffer(lengthBytes, lengthBytes);
        try {
            ByteBuffer target = buffer.nioBuffer(0, lengthBytes);
            file.readBytes(target, position);
            return buffer.writerIndex(lengthBytes - target.remaining());
        } catch (IOException e) {
            buffer.release();
            throw DamagedReplicaException.classifyReadError(
                    "replica of chunk %s is unreadable at position %d: %s".formatted(chunkId, position, e), e);
        }
    }
}
