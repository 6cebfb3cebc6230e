package io.leasefs.media.mpegts;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import java.util.zip.CRC32;

/** Assembles the table sections of one PID, and passes on those that are undamaged and in effect. */
final class SectionReader {
    private static final int MAX_PACKET_BYTES = 16 * 204;
    private static final int LENGTH_MASK = 0xFFF;
    private static final int PREFIX_BYTES = 3;
    private static final int CURRENT_FLAG_INDEX = 5;
    private static final int HEADER_BYTES = 8;
    private static final int CRC_BYTES = 4;

    /** The start of a section that is not complete, and the packets that carried it. */
    private ByteString pendingSection = ByteString.EMPTY;

    private ByteString pendingPackets = ByteString.EMPTY;
    private ByteString lastPayload = ByteString.EMPTY;
    private long lastFingerprint;

    /** {@code consumer} gets each section without its CRC, and the packets that carried it. */
    void addPacket(TransportPacket packet, PacketLayout layout, BiConsumer<ByteBuffer, ByteString> consumer) {
        // A table ends with stuffing, so the first one of a restarted encoder can have the fingerprint of the last one.
        ByteString payload = ByteString.copyFrom(packet.getPayload());
        if (packet.getFingerprint() == lastFingerprint && payload.equals(lastPayload)) {
            return;
        }
        lastFingerprint = packet.getFingerprint();
        lastPayload = payload;
        ByteString wholePacket =
                ByteString.copyFrom(packet.bytes().slice(packet.startIndex() - layout.prefixBytes, layout.totalBytes));
        int sectionIndex = Math.min(payload.size(), 1 + Byte.toUnsignedInt(payload.byteAt(0)));
        if (!pendingSection.isEmpty()) {
            addBytes(packet.isUnitStart() ? payload.substring(1, sectionIndex) : payload, wholePacket, consumer);
        }
        if (packet.isUnitStart()) {
            pendingSection = ByteString.EMPTY;
            pendingPackets = ByteString.EMPTY;
            addBytes(payload.substring(sectionIndex), wholePacket, consumer);
        }
    }

    private void addBytes(ByteString bytes, ByteString wholePacket, BiConsumer<ByteBuffer, ByteString> consumer) {
        pendingPackets = pendingPackets.concat(wholePacket);
        ByteBuffer sections =
                pendingSection.concat(bytes).asReadOnlyByteBuffer().slice();
        while (sections.remaining() >= PREFIX_BYTES) {
            int byteCount = PREFIX_BYTES + (sections.getShort(sections.position() + 1) & LENGTH_MASK);
            if (byteCount > sections.remaining()) {
                break;
            }
            if (byteCount >= HEADER_BYTES + CRC_BYTES
                    && isIntactAndCurrent(sections.slice(sections.position(), byteCount))) {
                consumer.accept(sections.slice(sections.position(), byteCount - CRC_BYTES), pendingPackets);
            }
            sections.position(sections.position() + byteCount);
        }
        boolean isStuffing = sections.hasRemaining() && sections.get(sections.position()) == (byte) 0xFF;
        pendingSection = isStuffing || pendingPackets.size() > MAX_PACKET_BYTES
                ? ByteString.EMPTY
                : ByteString.copyFrom(sections);
    }

    private static boolean isIntactAndCurrent(ByteBuffer section) {
        // The CRC of MPEG-2 is that of zip with the opposite bit order and without the final inversion.
        var crc = new CRC32();
        for (int index = 0; index < section.limit(); index++) {
            crc.update(Integer.reverse(section.get(index)) >>> (Integer.SIZE - Byte.SIZE));
        }
        return crc.getValue() == 0xFFFFFFFFL && (section.get(CURRENT_FLAG_INDEX) & 1) != 0;
    }
}
