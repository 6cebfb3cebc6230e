package io.leasefs.chunkserver.store.packet;

import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.ReadableFile;
import io.leasefs.protocol.disk.ResourceLimitException;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Progress;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Parses the packets of a stored replica. It trusts no byte that a checksum has not covered. Methods block. */
public record PacketReader(
        ByteBufAllocator allocator,
        ReadableFile file,
        ChunkId chunkId,
        long packetEpoch,
        long tagKey,
        FailedBlocks failedBlocks)
        implements Closeable {
    /** Bounds the time of one read, because a disk can take seconds to give up on a sector. */
    private static final int MAX_FAILED_BLOCK_COUNT = 16;

    private record Block(long index, long failureNumber) {}

    PacketFraming getFraming(long bufferPosition) {
        return new PacketFraming(chunkId.fileId(), packetEpoch, tagKey, bufferPosition);
    }

    /** Indexes a file of packets that was sealed to {@code extent}. It throws unless all are intact and cover it. */
    public PacketIndex scanSealedExtent(Progress extent) throws IOException {
        PacketScan scan = scanDurableBytes(file.getSize());
        if (scan.damage() != null
                || scan.prefix().getStartOffset() > extent.getStartOffset()
                || scan.prefix().getEndOffset() < extent.getEndOffset()) {
            throw new DamagedReplicaException("replica of chunk " + chunkId + " has damaged or missing packets", null);
        }
        return scan.index().withExtent(extent.getStartOffset(), extent.getEndOffset());
    }

    /** Indexes the intact packets within the first {@code limitBytes}, and describes the damage. */
    public PacketScan scanDurableBytes(long limitBytes) throws IOException {
        return new PacketScanner(new PacketIndexBuilder()).scanPackets(this, limitBytes, _ -> true);
    }

    /** Adds the intact, consecutive packets at the start of {@code buffer} to {@code builder}, and returns their length. */
    static int addIntactPackets(PacketIndexBuilder builder, ByteBuf buffer, PacketFraming framing) {
        int index = 0;
        while (framing.isIntact(buffer, index) && builder.addPacket(buffer, index)) {
            index += Packets.getPacketLength(buffer, index);
        }
        return index;
    }

    /** Does what {@link #addIntactPackets} does with the {@code lengthBytes} that follow the packets of {@code builder}. */
    int addNextPackets(PacketIndexBuilder builder, int lengthBytes) throws IOException {
        long position = builder.getPacketBytes();
        ByteBuf buffer = allocator.buffer(lengthBytes, lengthBytes);
        try {
            IOException error = tryRead(buffer, position, lengthBytes);
            if (error != null) {
                throw error;
            }
            return addIntactPackets(builder, buffer, getFraming(position));
        } finally {
            buffer.release();
        }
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
        var readError = new AtomicReference<@Nullable IOException>();
        ByteBuf buffer = readBuffer(range.position(), range.lengthBytes(), readError::set);
        PacketFraming framing = getFraming(range.position());
        int startIndex = findPacket(buffer, range.startOffset(), offset, framing);
        if (framing.isVersion1() && !new Version1Framing(framing, buffer).isFramedUpTo(startIndex)) {
            // Only the packets after the range can show that the search has found a nested one.
            buffer.release();
            long lengthBytes = Math.min(
                    range.lengthBytes() + Version1Framing.LOOKAHEAD_BYTES,
                    packetIndex.packetBytes() - range.position());
            buffer = readBuffer(range.position(), (int) lengthBytes, readError::set);
            startIndex = findPacket(buffer, range.startOffset(), offset, framing);
        }
        if (startIndex < 0) {
            buffer.release();
            throw new DamagedReplicaException(
                    "replica of chunk %s has no intact packet at offset %d".formatted(chunkId, offset),
                    readError.get());
        }
        long nextOffset = Packets.getEndOffset(buffer, startIndex);
        int endIndex = startIndex + Packets.getPacketLength(buffer, startIndex);
        while ((nextOffset < endOffset || isEmptyPacket(buffer, endIndex))
                && framing.isIntact(buffer, endIndex)
                && Packets.getStartOffset(buffer, endIndex) == nextOffset) {
            nextOffset = Packets.getEndOffset(buffer, endIndex);
            endIndex += Packets.getPacketLength(buffer, endIndex);
        }
        return buffer.slice(startIndex, endIndex - startIndex);
    }

    private static boolean isEmptyPacket(ByteBuf buffer, int index) {
        return buffer.writerIndex() - index >= Packets.VERSION_1_HEADER_BYTES
                && Packets.getPayloadLength(buffer, index) == 0;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    /** Returns the index of the intact packet that contains {@code offset}, or -1. {@code buffer} starts at {@code bufferOffset}. */
    private static int findPacket(ByteBuf buffer, long bufferOffset, long offset, PacketFraming framing) {
        boolean isAtPacketStart = true;
        for (int index = 0; index <= buffer.writerIndex() - framing.getHeaderLength(); ) {
            if (Packets.getStartOffset(buffer, index) <= offset
                    && offset < Packets.getEndOffset(buffer, index)
                    && (index == 0
                            || framing.isWholePackets(index, Packets.getStartOffset(buffer, index) - bufferOffset))
                    && framing.isIntact(buffer, index)) {
                return index;
            }
            OptionalInt packetLength = isAtPacketStart ? framing.findPacketLength(buffer, index) : OptionalInt.empty();
            isAtPacketStart = packetLength.isPresent();
            index += packetLength.orElse(1);
        }
        return -1;
    }

    /** Reads a range. Unreadable blocks are returned as zeros, which fail verification, after a call of {@code errorListener}. */
    ByteBuf readBuffer(long position, int lengthBytes, Consumer<IOException> errorListener) throws IOException {
        ByteBuf buffer = allocator.buffer(lengthBytes, lengthBytes);
        try {
            IOException error = tryRead(buffer, position, lengthBytes);
            if (error != null) {
                errorListener.accept(error);
                readBlocks(buffer, position, lengthBytes, errorListener);
            }
            return buffer;
        } catch (IOException e) {
            buffer.release();
            throw DamagedReplicaException.classifyReadError(
                    "replica of chunk %s is unreadable at position %d: %s".formatted(chunkId, position, e), e);
        }
    }

    private void readBlocks(ByteBuf buffer, long position, int lengthBytes, Consumer<IOException> errorListener)
            throws IOException {
        buffer.clear().writeZero(lengthBytes);
        ArrayDeque<Block> blocks = LongStream.rangeClosed(
                        position / Disk.BLOCK_BYTES, (position + lengthBytes - 1) / Disk.BLOCK_BYTES)
                .mapToObj(index -> new Block(index, failedBlocks.getFailureNumber(chunkId, index)))
                .sorted(Comparator.comparingLong(Block::failureNumber))
                .collect(Collectors.toCollection(ArrayDeque::new));
        for (int failedCount = 0; failedCount < MAX_FAILED_BLOCK_COUNT && !blocks.isEmpty(); ) {
            failedCount += readBlock(buffer, position, blocks.removeFirst(), errorListener) ? 0 : 1;
        }
        // Reading the rest backwards finds the packets after a long unreadable range, with at most one more failure.
        for (Block block : blocks.reversed()) {
            if (block.failureNumber() == 0 && !readBlock(buffer, position, block, errorListener)) {
                break;
            }
        }
    }

    /** Fills the part of {@code buffer} that lies in {@code block}, and returns false after an error. Undelivered bytes are zeros. */
    private boolean readBlock(ByteBuf buffer, long bufferPosition, Block block, Consumer<IOException> errorListener)
            throws IOException {
        long blockOffset = block.index() * Disk.BLOCK_BYTES - bufferPosition;
        int startIndex = (int) Math.max(0, blockOffset);
        int lengthBytes = (int) Math.min(buffer.writerIndex(), blockOffset + Disk.BLOCK_BYTES) - startIndex;
        ByteBuf part = buffer.slice(startIndex, lengthBytes).clear();
        IOException error = tryRead(part, bufferPosition + startIndex, lengthBytes);
        if (error != null) {
            errorListener.accept(error);
        }
        part.writeZero(part.writableBytes());
        failedBlocks.recordRead(chunkId, block.index(), error == null);
        return error == null;
    }

    /** Appends the delivered bytes to {@code buffer}, and returns the error if the device cannot deliver the whole range. */
    private @Nullable IOException tryRead(ByteBuf buffer, long position, int lengthBytes) throws IOException {
        ByteBuffer target = buffer.nioBuffer(buffer.writerIndex(), lengthBytes);
        try {
            file.readBytes(target, position);
        } catch (NoSuchFileException | ResourceLimitException e) {
            throw e;
        } catch (IOException e) {
            return e;
        } finally {
            buffer.writerIndex(buffer.writerIndex() + lengthBytes - target.remaining());
        }
        return null;
    }
}
