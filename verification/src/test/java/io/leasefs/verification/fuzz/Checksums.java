package io.leasefs.verification.fuzz;

import io.leasefs.protocol.Packets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Recomputes checksums after a mutation, so that the code behind them is reached. */
public final class Checksums {
    private static final int FOOTER_ENTRY_BYTES = 16;
    public static final int FOOTER_TRAILER_BYTES = 48;
    private static final int FOOTER_ENTRY_COUNT_DISTANCE = 12;

    private Checksums() {}

    /** Stores the CRC32C of {@code [start, end)} at {@code position}. */
    public static void setChecksum(byte[] bytes, int position, int start, int end) {
        var checksum = new CRC32C();
        checksum.update(bytes, start, end - start);
        ByteBuffer.wrap(bytes).putInt(position, (int) checksum.getValue());
    }

    /** Mutates the header of one of the packets that lie in {@code [0, end)}, and gives it valid checksums. */
    public static void mutatePacket(byte[] bytes, int end, FuzzInput input) {
        List<Integer> positions = listPacketPositions(bytes, end);
        if (!positions.isEmpty()) {
            int position = input.readElement(positions);
            ByteBuf packets = Unpooled.wrappedBuffer(bytes);
            input.mutateBytes(
                    bytes, position + Integer.BYTES, Math.min(end, Packets.getPayloadIndex(packets, position)));
            int headerChecksumPosition = position + Packets.HEADER_BYTES - Integer.BYTES;
            if (Packets.getHeaderLength(packets, position) == Packets.HEADER_BYTES
                    && position + Packets.HEADER_BYTES <= end) {
                setChecksum(bytes, headerChecksumPosition, position + Integer.BYTES, headerChecksumPosition);
            }
            setChecksum(
                    bytes, position, position + Integer.BYTES, Math.min(bytes.length, getPacketEnd(bytes, position)));
        }
    }

    static List<Integer> listPacketPositions(byte[] bytes, int end) {
        List<Integer> positions = new ArrayList<>();
        for (int position = 0;
                position + Packets.VERSION_1_HEADER_BYTES <= end;
                position = getPacketEnd(bytes, position)) {
            positions.add(position);
        }
        return positions;
    }

    /** Mutates the index footer at the end of {@code bytes}, and gives it a valid checksum. */
    public static void mutateFooter(byte[] bytes, FuzzInput input) {
        input.mutateBytes(bytes, findFooter(bytes), bytes.length);
        int checksumPosition = bytes.length - Integer.BYTES;
        setChecksum(bytes, checksumPosition, findFooter(bytes), checksumPosition);
    }

    private static int findFooter(byte[] bytes) {
        long entryCount = Math.max(0, ByteBuffer.wrap(bytes).getInt(bytes.length - FOOTER_ENTRY_COUNT_DISTANCE));
        return (int) Math.max(0, bytes.length - FOOTER_TRAILER_BYTES - FOOTER_ENTRY_BYTES * entryCount);
    }

    private static int getPacketEnd(byte[] bytes, int position) {
        return position + Packets.getPacketLength(Unpooled.wrappedBuffer(bytes), position);
    }
}
