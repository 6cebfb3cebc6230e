package io.leasefs.media.mpegts;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/** The fields of the MPEG-TS packet (ISO/IEC 13818-1) whose sync byte is at {@code startIndex} of {@code bytes}. */
record TransportPacket(ByteBuffer bytes, int startIndex) {
    static final int PACKET_BYTES = 188;
    static final int HEADER_BYTES = 4;
    static final byte SYNC_BYTE = 0x47;
    static final int PID_MASK = 0x1FFF;
    static final int PAT_PID = 0;
    static final int NULL_PID = 0x1FFF;
    static final int COUNTER_MASK = 0x0F;

    private static final int MAX_PAYLOAD_BYTES = PACKET_BYTES - HEADER_BYTES;
    private static final int ERROR_FLAG = 0x80;
    private static final int UNIT_START_FLAG = 0x40;
    private static final int SCRAMBLING_MASK = 0xC0;
    private static final int ADAPTATION_FIELD_FLAG = 0x20;
    private static final int PAYLOAD_FLAG = 0x10;
    private static final int RANDOM_ACCESS_FLAG = 0x40;
    private static final int PCR_FLAG = 0x10;
    private static final int OTHER_OPTIONAL_FIELDS_MASK = 0x0F;
    private static final int PCR_BYTES = 6;
    private static final int PES_TIMES_INDEX = 9;
    private static final int TIME_BYTES = 5;
    private static final int TIME_BITS = 33;

    /** Writes a packet with as much of {@code payload} as fits, and stuffing before a shorter one. */
    static void writePacket(ByteBuffer target, int pid, int counter, ByteBuffer payload) {
        int payloadBytes = Math.min(payload.remaining(), MAX_PAYLOAD_BYTES);
        int fieldBytes = MAX_PAYLOAD_BYTES - payloadBytes;
        target.put(SYNC_BYTE)
                .putShort((short) (pid | (payload.position() == 0 ? UNIT_START_FLAG << Byte.SIZE : 0)))
                .put((byte) (PAYLOAD_FLAG | (fieldBytes > 0 ? ADAPTATION_FIELD_FLAG : 0) | (counter & COUNTER_MASK)));
        for (int index = 0; index < fieldBytes; index++) {
            target.put((byte) (index == 0 ? fieldBytes - 1 : index == 1 ? 0 : 0xFF));
        }
        target.put(payload.slice(payload.position(), payloadBytes));
        payload.position(payload.position() + payloadBytes);
    }

    /** Returns the four bytes of a packet that starts no unit, and has only unscrambled payload. */
    static int createPlainHeader(int pid, int counter) {
        return SYNC_BYTE << 24 | pid << Byte.SIZE | PAYLOAD_FLAG | (counter & COUNTER_MASK);
    }

    int getPid() {
        return bytes.getShort(startIndex + 1) & PID_MASK;
    }

    int getContinuityCounter() {
        return getUnsignedByte(3) & COUNTER_MASK;
    }

    boolean hasError() {
        return (getUnsignedByte(1) & ERROR_FLAG) != 0;
    }

    boolean isUnitStart() {
        return (getUnsignedByte(1) & UNIT_START_FLAG) != 0;
    }

    boolean isScrambled() {
        return (getUnsignedByte(3) & SCRAMBLING_MASK) != 0;
    }

    boolean isRandomAccessPoint() {
        return getPayloadIndex() > HEADER_BYTES + 1 && (getUnsignedByte(HEADER_BYTES + 1) & RANDOM_ACCESS_FLAG) != 0;
    }

    /** Returns whether the adaptation field pads the payload. One with optional fields other than the PCR does not count. */
    boolean hasStuffing() {
        int fieldBytes = getPayloadIndex() - HEADER_BYTES;
        if (fieldBytes <= 1) {
            return fieldBytes == 1;
        }
        int flags = getUnsignedByte(HEADER_BYTES + 1);
        int usedBytes = 2 + ((flags & PCR_FLAG) == 0 ? 0 : PCR_BYTES);
        return flags == 0 || ((flags & OTHER_OPTIONAL_FIELDS_MASK) == 0 && fieldBytes > usedBytes);
    }

    /** Reads only the first five bytes. */
    boolean isWellFormed() {
        return bytes.get(startIndex) == SYNC_BYTE && (getPayloadBytes() > 0 || getPayloadIndex() == PACKET_BYTES);
    }

    /** Returns whether the fourth byte says "unscrambled, payload only". In text it would be a control character. */
    boolean hasOnlyClearPayload() {
        return (getUnsignedByte(3) & ~COUNTER_MASK) == PAYLOAD_FLAG;
    }

    /** Returns whether the first six bytes rule out text, which may have a "G", the sync byte, anywhere. */
    boolean hasBinaryHeader() {
        return IntStream.rangeClosed(1, HEADER_BYTES + 1)
                .map(this::getUnsignedByte)
                .anyMatch(value -> value < '\t' || (value > '\r' && value < ' '));
    }

    int getPayloadBytes() {
        return (getUnsignedByte(3) & PAYLOAD_FLAG) == 0 ? 0 : Math.max(0, PACKET_BYTES - getPayloadIndex());
    }

    ByteBuffer getPayload() {
        return bytes.slice(startIndex + PACKET_BYTES - getPayloadBytes(), getPayloadBytes());
    }

    /** Returns the payload without the header of a PES packet that starts here and has a timestamp. */
    ByteBuffer getFramePayload() {
        ByteBuffer payload = getPayload();
        int headerBytes =
                getPresentationTime() < 0 ? 0 : PES_TIMES_INDEX + Byte.toUnsignedInt(payload.get(PES_TIMES_INDEX - 1));
        return payload.position(Math.min(headerBytes, payload.limit())).slice();
    }

    boolean startsPesPacket() {
        return isUnitStart()
                && getPayloadBytes() >= Integer.BYTES
                && getPayload().getInt() >>> Byte.SIZE == 1;
    }

    /** Returns the decoding time of the PES packet that starts here, in units of 1/90,000 s, or -1. */
    long getDecodingTime() {
        return readTime(true);
    }

    /** Like {@link #getDecodingTime}. */
    long getPresentationTime() {
        return readTime(false);
    }

    /** Returns {@code time - previousTime} in the arithmetic of timestamps, which wrap around. */
    static long subtractTimes(long time, long previousTime) {
        return (time - previousTime) << (Long.SIZE - TIME_BITS) >> (Long.SIZE - TIME_BITS);
    }

    void setContinuityCounter(int counter) {
        bytes.put(startIndex + 3, (byte) ((getUnsignedByte(3) & ~COUNTER_MASK) | (counter & COUNTER_MASK)));
    }

    /** Adds {@code ticks} to the program clock reference, and to the times of the PES packet that starts here. */
    void shiftTimes(long ticks) {
        if (getPayloadIndex() >= HEADER_BYTES + 2 + PCR_BYTES && (getUnsignedByte(HEADER_BYTES + 1) & PCR_FLAG) != 0) {
            // The base of the clock is in the top 33 bits.
            int index = startIndex + HEADER_BYTES + 2;
            bytes.putLong(index, bytes.getLong(index) + (ticks << (Long.SIZE - TIME_BITS)));
        }
        long presentationTime = getPresentationTime();
        if (presentationTime >= 0) {
            ByteBuffer payload = getPayload();
            if ((payload.get(PES_TIMES_INDEX - 2) & 0x40) != 0) {
                writeTime(payload, PES_TIMES_INDEX + TIME_BYTES, getDecodingTime() + ticks);
            }
            writeTime(payload, PES_TIMES_INDEX, presentationTime + ticks);
        }
    }

    private static void writeTime(ByteBuffer payload, int index, long time) {
        payload.put(index, (byte) ((payload.get(index) & 0xF1) | (time >>> 29 & 0x0E)))
                .putShort(index + 1, (short) (time >>> 14 | 1))
                .putShort(index + 3, (short) (time << 1 | 1));
    }

    private long readTime(boolean isDecodingTime) {
        if (!startsPesPacket() || isScrambled() || getPayloadBytes() < PES_TIMES_INDEX + 2 * TIME_BYTES) {
            return -1;
        }
        ByteBuffer payload = getPayload();
        int timeFlags = Byte.toUnsignedInt(payload.get(PES_TIMES_INDEX - 2)) >>> 6;
        if (timeFlags < 2 || (payload.get(PES_TIMES_INDEX - 3) & 0xC0) != 0x80) {
            return -1;
        }
        int index = PES_TIMES_INDEX + (isDecodingTime && timeFlags == 3 ? TIME_BYTES : 0);
        return (payload.get(index) & 0x0EL) << 29
                | (payload.getShort(index + 1) & 0xFFFEL) << 14
                | (payload.getShort(index + 3) & 0xFFFEL) >>> 1;
    }

    /** Returns the header and the last bytes, which a duplicate packet shares with its original. */
    long getFingerprint() {
        return (long) bytes.getInt(startIndex) << Integer.SIZE
                | Integer.toUnsignedLong(bytes.getInt(startIndex + PACKET_BYTES - Integer.BYTES));
    }

    private int getPayloadIndex() {
        boolean hasAdaptationField = (getUnsignedByte(3) & ADAPTATION_FIELD_FLAG) != 0;
        return HEADER_BYTES + (hasAdaptationField ? 1 + getUnsignedByte(HEADER_BYTES) : 0);
    }

    private int getUnsignedByte(int index) {
        return Byte.toUnsignedInt(bytes.get(startIndex + index));
    }
}
