package io.leasefs.media;

import static io.leasefs.media.TransportPacket.COUNTER_MASK;
import static io.leasefs.media.TransportPacket.HEADER_BYTES;
import static io.leasefs.media.TransportPacket.NULL_PID;
import static io.leasefs.media.TransportPacket.PAT_PID;

import java.nio.ByteBuffer;

/** How the 188-byte packets of a transport stream are stored. */
enum PacketLayout {
    PLAIN(0, 188),
    /** Each packet is followed by Reed-Solomon parity. */
    DVB(0, 204),
    /** Each packet follows its arrival timestamp. */
    M2TS(4, 192);

    enum Match {
        NO,
        NEEDS_MORE_BYTES,
        YES
    }

    static final int MAX_PREFIX_BYTES = 4;

    /** This many consecutive packets establish synchronization. */
    private static final int SYNC_PACKET_COUNT = 5;

    /** This many suffice if the first one starts a table. */
    private static final int TABLE_START_PACKET_COUNT = 3;

    private static final int SDT_PID = 0x11;
    private static final int SDT_TABLE_ID = 0x42;
    private static final int SECTION_SYNTAX_FLAG = 0x80;

    final int prefixBytes;
    final int totalBytes;

    PacketLayout(int prefixBytes, int totalBytes) {
        this.prefixBytes = prefixBytes;
        this.totalBytes = totalBytes;
    }

    /**
     * Tests whether packets in this layout start with the sync byte at {@code syncIndex}. Valid headers do not suffice,
     * because text and fixed-size records can repeat one at the right distance. At least one packet must also have
     * content that is specific to MPEG-TS.
     */
    Match matchPackets(ByteBuffer bytes, int syncIndex) {
        if (syncIndex - prefixBytes < bytes.position()) {
            return Match.NO;
        }
        for (int count = 0; count < SYNC_PACKET_COUNT; count++) {
            int index = syncIndex + count * totalBytes;
            if (index + HEADER_BYTES >= bytes.limit()) {
                return Match.NEEDS_MORE_BYTES;
            }
            if (!new TransportPacket(bytes, index).isWellFormed()) {
                return Match.NO;
            }
        }
        if (syncIndex - prefixBytes + SYNC_PACKET_COUNT * totalBytes > bytes.limit()) {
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
     * Returns whether {@code bytes} start with the program association or service description table and two more packet headers,
     * which other data does not by chance.
     */
    boolean startsWithTable(ByteBuffer bytes) {
        for (int count = 0; count < TABLE_START_PACKET_COUNT; count++) {
            int index = prefixBytes + count * totalBytes;
            if (index + HEADER_BYTES + 1 >= bytes.limit() || !new TransportPacket(bytes, index).isWellFormed()) {
                return false;
            }
        }
        var packet = new TransportPacket(bytes, prefixBytes);
        if (!packet.isUnitStart()
                || (packet.getPid() != PAT_PID && packet.getPid() != SDT_PID)
                || packet.getPayloadBytes() < 3) {
            return false;
        }
        ByteBuffer payload = packet.getPayload();
        return payload.get(0) == 0
                && payload.get(1) == (packet.getPid() == PAT_PID ? 0 : SDT_TABLE_ID)
                && (payload.get(2) & SECTION_SYNTAX_FLAG) != 0;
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
