package io.leasefs.client.read;

import io.leasefs.protocol.CaptureMark;
import io.leasefs.protocol.CaptureMarks;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.read.VerifiedPackets;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive verified bytes of a file, still in the buffers in which they were received. The payloads of small packets are copied
 * instead, because the read-ahead budget does not count headers. Not thread-safe.
 */
final class Block {
    /** A response is kept while its headers take at most this fraction of its payload. */
    private static final int MAX_HEADER_DIVISOR = 8;

    /** @param hasHeaders false if {@code bytes} has only the file's bytes before {@code endOffset} */
    private record Piece(ByteBuf bytes, long endOffset, boolean hasHeaders) {}

    private final List<Piece> pieces = new ArrayList<>(2);
    private long endOffset;
    private int pieceIndex;
    private int packetIndex;

    Block(long startOffset) {
        this.endOffset = startOffset;
    }

    long getEndOffset() {
        return endOffset;
    }

    /** Uses the bytes of {@code packets}, which contain the current end offset, below {@code limitOffset}. */
    void addPackets(VerifiedPackets packets, long limitOffset) {
        ByteBuf buffer = packets.buffer();
        long payloadBytes = packets.endOffset() - packets.startOffset();
        if (buffer.readableBytes() - payloadBytes <= payloadBytes / MAX_HEADER_DIVISOR) {
            addResponse(packets, limitOffset);
            return;
        }
        long startOffset = endOffset;
        endOffset = Math.min(packets.endOffset(), limitOffset);
        int lengthBytes = (int) (endOffset - startOffset);
        ByteBuf payloads = buffer.alloc().buffer(lengthBytes, lengthBytes);
        copyPayloads(buffer, buffer.readerIndex(), startOffset, endOffset, payloads.nioBuffer(0, lengthBytes));
        pieces.add(new Piece(payloads.writerIndex(lengthBytes), endOffset, false));
    }

    /** Does what {@link #addPackets} does, but always retains the buffer, which may hold capture marks. */
    void addResponse(VerifiedPackets packets, long limitOffset) {
        endOffset = Math.min(packets.endOffset(), limitOffset);
        pieces.add(new Piece(packets.buffer().retainedSlice(), endOffset, true));
    }

    /** Copies the bytes from {@code offset} that fit. {@code offset} never decreases from call to call. */
    void copyBytes(long offset, ByteBuffer target) {
        while (target.hasRemaining() && offset < endOffset) {
            Piece piece = pieces.get(pieceIndex);
            if (offset >= piece.endOffset) {
                pieceIndex++;
                packetIndex = 0;
                continue;
            }
            int copyBytes = (int) Math.min(target.remaining(), piece.endOffset - offset);
            if (piece.hasHeaders) {
                packetIndex = copyPayloads(piece.bytes, packetIndex, offset, offset + copyBytes, target);
            } else {
                copyRange(piece.bytes, piece.bytes.writerIndex() - (int) (piece.endOffset - offset), copyBytes, target);
            }
            offset += copyBytes;
        }
    }

    /** Copies {@code [offset, limitOffset)} from the packets at and after {@code index}, and returns the index of the last one used. */
    private static int copyPayloads(ByteBuf packets, int index, long offset, long limitOffset, ByteBuffer target) {
        while (offset < limitOffset) {
            long packetEndOffset = Math.min(Packets.getEndOffset(packets, index), limitOffset);
            if (offset >= packetEndOffset) {
                index += Packets.getPacketLength(packets, index);
                continue;
            }
            int skippedBytes = (int) (offset - Packets.getStartOffset(packets, index));
            copyRange(
                    packets,
                    Packets.getPayloadIndex(packets, index) + skippedBytes,
                    (int) (packetEndOffset - offset),
                    target);
            offset = packetEndOffset;
        }
        return index;
    }

    private static void copyRange(ByteBuf source, int index, int lengthBytes, ByteBuffer target) {
        int targetLimit = target.limit();
        target.limit(target.position() + lengthBytes);
        source.getBytes(index, target);
        target.limit(targetLimit);
    }

    /** Decodes a block that was fetched as capture marks. */
    List<CaptureMark> listMarks() throws IOException {
        var marks = new ArrayList<CaptureMark>();
        for (Piece piece : pieces) {
            marks.addAll(CaptureMarks.decodeFrom(piece.bytes.nioBuffer()).listMarks());
        }
        return marks;
    }

    void release() {
        pieces.forEach(piece -> piece.bytes.release());
        pieces.clear();
    }
}
