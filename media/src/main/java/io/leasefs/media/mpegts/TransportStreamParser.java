package io.leasefs.media.mpegts;

import static io.leasefs.media.mpegts.TransportPacket.SYNC_BYTE;

import com.google.protobuf.ByteString;
import io.leasefs.media.parser.ContainerParser;
import io.leasefs.media.parser.Match;
import io.leasefs.media.parser.ParserListener;
import io.leasefs.media.scan.ContainerFormat;
import java.nio.ByteBuffer;

/** Splits MPEG-TS into packets for a {@link Multiplex}, until one has an invalid header. */
public final class TransportStreamParser implements ContainerParser {
    /** A signature is payload if this many packets follow it. */
    private static final int CONFIRMATION_PACKET_COUNT = 2;

    private final PacketLayout layout;
    private final Multiplex multiplex;
    private long offset;

    public TransportStreamParser(ParserListener listener, PacketLayout layout) {
        this.layout = layout;
        this.multiplex = new Multiplex(listener, layout);
    }

    public PacketLayout getLayout() {
        return layout;
    }

    @Override
    public ContainerFormat getFormat() {
        return ContainerFormat.MPEG_TS;
    }

    @Override
    public void startParsing(long startOffset, boolean isStreamStart) {
        offset = startOffset;
        multiplex.startStreams(startOffset, isStreamStart);
    }

    @Override
    public void resumeAtBoundary(long boundary, long streamStartOffset) {
        multiplex.endStreams(false);
        startParsing(boundary, false);
    }

    @Override
    public boolean parseBytes(ByteBuffer bytes) {
        while (bytes.remaining() > layout.prefixBytes) {
            var packet = new TransportPacket(bytes, bytes.position() + layout.prefixBytes);
            if (bytes.remaining() < layout.totalBytes || !multiplex.tryExtendFrame(packet, offset)) {
                if (!hasValidHeader(packet, bytes.remaining())) {
                    return false;
                }
                if (bytes.remaining() < layout.totalBytes) {
                    break;
                }
                multiplex.addPacket(packet, offset);
            }
            bytes.position(bytes.position() + layout.totalBytes);
            offset += layout.totalBytes;
        }
        return true;
    }

    @Override
    public void endParsing(boolean isComplete) {
        multiplex.endStreams(isComplete);
    }

    @Override
    public Match containsSignature(ContainerFormat signatureFormat, ByteBuffer bytes, int index, long signatureOffset) {
        int nextSyncDistance = Math.floorMod(offset + layout.prefixBytes - signatureOffset, layout.totalBytes);
        if (signatureFormat == ContainerFormat.MPEG_TS) {
            return Match.fromBoolean(nextSyncDistance == 0);
        }
        for (int count = 0; count < CONFIRMATION_PACKET_COUNT; count++) {
            int syncIndex = index + nextSyncDistance + count * layout.totalBytes;
            if (syncIndex >= bytes.limit()) {
                return Match.NEEDS_MORE_BYTES;
            }
            if (bytes.get(syncIndex) != SYNC_BYTE) {
                return Match.NO;
            }
        }
        return Match.YES;
    }

    @Override
    public ByteString createHeader() {
        return multiplex.createHeader();
    }

    @Override
    public long getSettledOffset() {
        return multiplex.getSettledOffset();
    }

    @Override
    public boolean isTruncated(int unconsumedBytes) {
        return unconsumedBytes > 0;
    }

    @Override
    public boolean mayEndInsideFrame() {
        return multiplex.mayEndInsideFrame();
    }

    @Override
    public void forceBoundary() {
        multiplex.forceBoundary();
    }

    /** Tests as much of the header as the {@code byteCount} bytes from the start of the packet's prefix have. */
    private boolean hasValidHeader(TransportPacket packet, int byteCount) {
        return packet.bytes().get(packet.startIndex()) == SYNC_BYTE
                && (byteCount <= layout.prefixBytes + TransportPacket.HEADER_BYTES
                        || packet.isWellFormed()
                        || packet.hasError()
                        || packet.getPid() == TransportPacket.NULL_PID);
    }
}
