package io.leasefs.client.recording;

import java.nio.ByteBuffer;

/**
 * Splits MPEG-TS into packets, and finds the offsets between them at which no elementary stream has a partial PES
 * packet. While it is not synchronized to the packets, the data is unstructured.
 */
final class TransportStreamParser implements ContainerParser {
    static final int PACKET_BYTES = 188;

    private static final byte SYNC_BYTE = 0x47;

    /** This many consecutive packets establish synchronization. */
    private static final int SYNC_PACKET_COUNT = 5;

    /** After this many bytes without synchronization, the rest of the stream is not searched. */
    private static final int MAX_SYNC_SEARCH_BYTES = 64 << 10;

    /** A shorter stream may hold only tables, and players do not detect its format. */
    private static final int MIN_STREAM_BYTES = 12 * PACKET_BYTES;

    /** Bounds the bytes that an endless PES packet can keep from being flushed. */
    private static final int MAX_BOUNDARY_DISTANCE_BYTES = 32 << 20;

    private final ElementaryStreams streams = new ElementaryStreams();
    private final ByteBuffer splitPacket = ByteBuffer.allocate(PACKET_BYTES);
    private long offset;
    private long boundary;
    private long lastSynchronizedOffset;
    private int consecutivePacketCount;

    TransportStreamParser(boolean isSynchronized) {
        consecutivePacketCount = isSynchronized ? SYNC_PACKET_COUNT : 0;
    }

    @Override
    public void parseBytes(ByteBuffer bytes) {
        while (bytes.hasRemaining()) {
            int index = bytes.position();
            if (offset - lastSynchronizedOffset > MAX_SYNC_SEARCH_BYTES) {
                consumeBytes(bytes, bytes.remaining());
            } else if (splitPacket.position() == 0 && bytes.get(index) != SYNC_BYTE) {
                consecutivePacketCount = 0;
                consumeBytes(bytes, 1);
            } else if (splitPacket.position() == 0 && bytes.remaining() >= PACKET_BYTES) {
                consumeBytes(bytes, PACKET_BYTES);
                parsePacket(new TransportPacket(bytes, index));
            } else {
                int byteCount = Math.min(bytes.remaining(), splitPacket.remaining());
                splitPacket.put(bytes.slice(index, byteCount));
                consumeBytes(bytes, byteCount);
                if (!splitPacket.hasRemaining()) {
                    parsePacket(new TransportPacket(splitPacket.clear(), 0));
                }
            }
        }
    }

    @Override
    public long getBoundary() {
        return boundary;
    }

    @Override
    public boolean isTruncated() {
        return consecutivePacketCount >= SYNC_PACKET_COUNT && splitPacket.position() > 0;
    }

    private void consumeBytes(ByteBuffer bytes, int byteCount) {
        bytes.position(bytes.position() + byteCount);
        offset += byteCount;
        if (consecutivePacketCount < SYNC_PACKET_COUNT) {
            boundary = offset;
        }
    }

    /** Handles the packet that ends at {@code offset}. */
    private void parsePacket(TransportPacket packet) {
        if (consecutivePacketCount < SYNC_PACKET_COUNT) {
            consecutivePacketCount = packet.isWellFormed() && !packet.resemblesText() ? consecutivePacketCount + 1 : 0;
            if (consecutivePacketCount < SYNC_PACKET_COUNT) {
                return;
            }
        }
        lastSynchronizedOffset = offset;
        if (packet.isUnitStart() && streams.endPesPacket(packet.getPid())) {
            addBoundary(offset - PACKET_BYTES);
        }
        streams.addPacket(packet);
        if (streams.areAllComplete() || offset - boundary >= MAX_BOUNDARY_DISTANCE_BYTES) {
            addBoundary(offset);
        }
    }

    private void addBoundary(long boundaryOffset) {
        if (boundaryOffset >= MIN_STREAM_BYTES) {
            boundary = Math.max(boundary, boundaryOffset);
        }
        streams.recordBoundary();
    }
}
