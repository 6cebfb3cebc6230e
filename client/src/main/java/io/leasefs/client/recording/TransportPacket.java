package io.leasefs.client.recording;

import static io.leasefs.client.recording.TransportStreamParser.PACKET_BYTES;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/** The fields of the MPEG-TS packet (ISO/IEC 13818-1) at {@code startIndex} of {@code bytes}. */
record TransportPacket(ByteBuffer bytes, int startIndex) {
    /** The start code, stream id and length field of a PES packet. The length counts the bytes after these. */
    static final int PES_PREFIX_BYTES = 6;

    private static final int HEADER_BYTES = 4;
    private static final int PID_MASK = 0x1FFF;
    private static final int UNIT_START_FLAG = 0x40;
    private static final int ADAPTATION_FIELD_FLAG = 0x20;
    private static final int PAYLOAD_FLAG = 0x10;
    private static final int PCR_FLAG = 0x10;
    private static final int MAX_UTF8_BYTE = 0xF4;
    private static final int PCR_BYTES = 6;
    private static final int OTHER_OPTIONAL_FIELD_FLAGS = 0x0F;

    int getPid() {
        return getUnsignedShort(1) & PID_MASK;
    }

    boolean isUnitStart() {
        return (getUnsignedByte(1) & UNIT_START_FLAG) != 0;
    }

    boolean isWellFormed() {
        return getPayloadBytes() > 0 || getPayloadIndex() == PACKET_BYTES;
    }

    /** Returns whether no byte rules out UTF-8 text, which may have a "G", the sync byte, at regular distances. */
    boolean resemblesText() {
        return IntStream.range(0, PACKET_BYTES)
                .map(this::getUnsignedByte)
                .allMatch(value -> value >= '\t' && value <= MAX_UTF8_BYTE);
    }

    int getPayloadBytes() {
        return (getUnsignedByte(3) & PAYLOAD_FLAG) == 0 ? 0 : Math.max(0, PACKET_BYTES - getPayloadIndex());
    }

    boolean startsPesPacket() {
        return isUnitStart()
                && getPayloadBytes() >= PES_PREFIX_BYTES
                && bytes.getInt(startIndex + getPayloadIndex()) >>> Byte.SIZE == 1;
    }

    /** Returns the length field of the PES packet that starts here, which is 0 if the length is not declared. */
    int getPesLength() {
        return getUnsignedShort(getPayloadIndex() + PES_PREFIX_BYTES - Short.BYTES);
    }

    /** Returns whether the adaptation field is known to be longer than its content. */
    boolean hasStuffing() {
        if (!hasAdaptationField()) {
            return false;
        }
        int fieldBytes = getUnsignedByte(HEADER_BYTES);
        int flags = fieldBytes == 0 ? 0 : getUnsignedByte(HEADER_BYTES + 1);
        int contentBytes = 1 + ((flags & PCR_FLAG) == 0 ? 0 : PCR_BYTES);
        return flags == 0 || ((flags & OTHER_OPTIONAL_FIELD_FLAGS) == 0 && fieldBytes > contentBytes);
    }

    private boolean hasAdaptationField() {
        return (getUnsignedByte(3) & ADAPTATION_FIELD_FLAG) != 0;
    }

    private int getPayloadIndex() {
        return HEADER_BYTES + (hasAdaptationField() ? 1 + getUnsignedByte(HEADER_BYTES) : 0);
    }

    private int getUnsignedByte(int index) {
        return Byte.toUnsignedInt(bytes.get(startIndex + index));
    }

    private int getUnsignedShort(int index) {
        return Short.toUnsignedInt(bytes.getShort(startIndex + index));
    }
}
