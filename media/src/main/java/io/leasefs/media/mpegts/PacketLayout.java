package io.leasefs.media.mpegts;

import static io.leasefs.media.mpegts.TransportPacket.COUNTER_MASK;
import static io.leasefs.media.mpegts.TransportPacket.HEADER_BYTES;
import static io.leasefs.media.mpegts.TransportPacket.NULL_PID;
import static io.leasefs.media.mpegts.TransportPacket.PAT_PID;

import io.leasefs.media.parser.Match;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** How the 188-byte packets of a transport stream are stored. */
public enum PacketLayout {
    PLAIN(0, 188),
    /** Each packet is followed by Reed-Solomon parity. */
    DVB(0, 204),
    /** Each packet follows its arrival timestamp. */
    M2TS(4, 192);

    /** This many consecutive packets establish synchronization. */
    private static final int SYNC_PACKET_COUNT = 5;

    /** This many suffice if the first one starts a table. */
    private static final int TABLE_START_PACKET_COUNT = 3;

    private static final int SDT_PID = 0x11;
    private static final int SDT_TABLE_ID = 0x42;

    /** The syntax indicator and the reserved bits. */
    private static final int SECTION_FLAGS = 0xB0;

    final int prefixBytes;
    final int totalBytes;

    PacketLayout(int prefixBytes, int totalBytes) {
        this.prefixBytes = prefixBytes;
        this.totalBytes = totalBytes;
    }

    /**
     * Tests whether packets in this layout start at {@code startIndex}. Valid headers do not suffice, because text and fixed-size records
     * can repeat one at the right distance. At least one packet must also have content that is specific to MPEG-TS.
     */
    public Match matchPackets(ByteBuffer bytes, int startIndex) {
        Match match = matchHeaders(bytes, startIndex, SYNC_PACKET_COUNT);
        int syncIndex = startIndex + prefixBytes;
        if (match == Match.NO
                || (syncIndex + HEADER_BYTES + 1 < bytes.limit()
                        && !new TransportPacket(bytes, syncIndex).hasBinaryHeader())) {
            return Match.NO;
        }
        if (startIndex + SYNC_PACKET_COUNT * totalBytes > bytes.limit()) {
            return Match.NEEDS_MORE_BYTES;
        }
        for (int count = 0; count < SYNC_PACKET_COUNT; count++) {
            var packet = new TransportPacket(bytes, syncIndex + count * totalBytes);
            if (packet.startsPesPacket()
                    || (packet.getPid() == PAT_PID && packet.isUnitStart())
                    || (packet.getPid() == NULL_PID && packet.hasOnlyClearPayload())
                    || continuesEarlierPacket(packet, syncIndex)) {
                return Match.YES;
            }
        }
        return Match.NO;
    }

    /**
     * Tests whether the program association or service description table and two more packet headers start at {@code startIndex}, which
     * other data does not by chance.
     */
    public Match matchTableStart(ByteBuffer bytes, int startIndex) {
        int syncIndex = startIndex + prefixBytes;
        if (!hasBits(bytes, syncIndex, 0xFF, TransportPacket.SYNC_BYTE) || !hasBits(bytes, syncIndex + 1, 0xDF, 0x40)) {
            return Match.NO;
        }
        if (syncIndex + 2 >= bytes.limit()) {
            return Match.NEEDS_MORE_BYTES;
        }
        var packet = new TransportPacket(bytes, syncIndex);
        if (packet.getPid() != PAT_PID && packet.getPid() != SDT_PID) {
            return Match.NO;
        }
        Match match = matchHeaders(bytes, startIndex, TABLE_START_PACKET_COUNT);
        if (match != Match.YES) {
            return match;
        }
        ByteBuffer payload = packet.getPayload();
        return Match.fromBoolean(!packet.isScrambled()
                && payload.limit() >= 3
                && payload.get(0) == 0
                && payload.get(1) == (packet.getPid() == PAT_PID ? 0 : SDT_TABLE_ID)
                && (payload.get(2) & SECTION_FLAGS) == SECTION_FLAGS);
    }

    /** Returns the layout in which {@code header} consists of whole packets, or null. */
    public static @Nullable PacketLayout findHeaderLayout(ByteBuffer header) {
        for (PacketLayout layout : values()) {
            if (header.limit() % layout.totalBytes == 0
                    && layout.matchHeaders(header, 0, header.limit() / layout.totalBytes) == Match.YES) {
                return layout;
            }
        }
        return null;
    }

    private Match matchHeaders(ByteBuffer bytes, int startIndex, int packetCount) {
        for (int count = 0; count < packetCount; count++) {
            int index = startIndex + prefixBytes + count * totalBytes;
            if (index + HEADER_BYTES >= bytes.limit()) {
                return hasBits(bytes, index, 0xFF, TransportPacket.SYNC_BYTE) ? Match.NEEDS_MORE_BYTES : Match.NO;
            }
            if (!new TransportPacket(bytes, index).isWellFormed()) {
                return Match.NO;
            }
        }
        return Match.YES;
    }

    /** Also returns true if the byte at {@code index} has not arrived. */
    private static boolean hasBits(ByteBuffer bytes, int index, int mask, int expectedBits) {
        return index >= bytes.limit() || (bytes.get(index) & mask) == expectedBits;
    }

    private boolean continuesEarlierPacket(TransportPacket packet, int syncIndex) {
        for (int index = syncIndex; index < packet.startIndex(); index += totalBytes) {
            var earlier = new TransportPacket(packet.bytes(), index);
            if (earlier.getPid() == packet.getPid()
                    && packet.hasOnlyClearPayload()
                    && ((earlier.getContinuityCounter() + 1) & COUNTER_MASK) == packet.getContinuityCounter()) {
                return true;
            }
        }
        return false;
    }
}
