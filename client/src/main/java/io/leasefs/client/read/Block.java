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

/** Consecutive verified bytes of a file, still in the buffers in which they were received. Not thread-safe. */
final class Block {
    private record Piece(ByteBuf packets, long endOffset) {}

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

    /** Retains {@code packets}, which contain the current end offset, and uses their bytes below {@code limitOffset}. */
    void addPackets(VerifiedPackets packets, long limitOffset) {
        endOffset = Math.min(packets.endOffset(), limitOffset);
        pieces.add(new Piece(packets.buffer().retainedSlice(), endOffset));
    }

    /** Copies the bytes from {@code offset} that fit. {@code offset} never decreases from call to call. */
    void copyBytes(long offset, ByteBuffer target) {
        int targetLimit = target.limit();
        while (target.hasRemaining() && offset < endOffset) {
            Piece piece = pieces.get(pieceIndex);
            if (offset >= piece.endOffset) {
                pieceIndex++;
                packetIndex = 0;
                continue;
            }
            long packetEndOffset = Math.min(Packets.getEndOffset(piece.packets, packetIndex), piece.endOffset);
            if (offset >= packetEndOffset) {
                packetIndex += Packets.getPacketLength(piece.packets, packetIndex);
                continue;
            }
            int skippedBytes = (int) (offset - Packets.getStartOffset(piece.packets, packetIndex));
            int copyBytes = (int) Math.min(target.remaining(), packetEndOffset - offset);
            target.limit(target.position() + copyBytes);
            piece.packets.getBytes(Packets.getPayloadIndex(piece.packets, packetIndex) + skippedBytes, target);
            target.limit(targetLimit);
            offset += copyBytes;
        }
    }

    /** Decodes a block that was fetched as capture marks. */
    List<CaptureMark> listMarks() throws IOException {
        var marks = new ArrayList<CaptureMark>();
        for (Piece piece : pieces) {
            marks.addAll(CaptureMarks.decodeFrom(piece.packets.nioBuffer()).listMarks());
        }
        return marks;
    }

    void release() {
        pieces.forEach(piece -> piece.packets.release());
        pieces.clear();
    }
}
