package io.leasefs.media.codec;

import java.nio.ByteBuffer;

/** Reads the recovery point message of H.264, which tells after how many frames an intra refresh has completed the picture. */
final class RecoveryPoints {
    private static final int MESSAGE_UNIT_HEADER = 6;
    private static final int RECOVERY_POINT_TYPE = 6;

    /** Allows counts up to 65,534. */
    private static final int MAX_LEADING_ZERO_COUNT = 15;

    private RecoveryPoints() {}

    /** Returns the {@code recovery_frame_cnt} of a NAL unit, or -1. */
    static int parseUnit(ByteBuffer unit) {
        if (!unit.hasRemaining() || unit.get(0) != MESSAGE_UNIT_HEADER) {
            return -1;
        }
        ByteBuffer messages = removeEscapeBytes(unit);
        for (int index = 1; index + 2 < messages.limit(); index += 2 + Byte.toUnsignedInt(messages.get(index + 1))) {
            if (messages.get(index) == -1 || messages.get(index + 1) == -1) {
                // The type or size continues in the next byte. Such a message follows the recovery point.
                return -1;
            }
            if (messages.get(index) == RECOVERY_POINT_TYPE) {
                return readExpGolomb(messages.position(index + 2));
            }
        }
        return -1;
    }

    private static ByteBuffer removeEscapeBytes(ByteBuffer unit) {
        ByteBuffer result = ByteBuffer.allocate(unit.limit());
        for (int index = 0; index < unit.limit(); index++) {
            if (index < 2 || unit.get(index) != 3 || unit.getShort(index - 2) != 0) {
                result.put(unit.get(index));
            }
        }
        return result.flip();
    }

    private static int readExpGolomb(ByteBuffer bytes) {
        long bits = ByteBuffer.allocate(Long.BYTES)
                .put(bytes.slice(bytes.position(), Math.min(Long.BYTES, bytes.remaining())))
                .getLong(0);
        int zeroCount = Long.numberOfLeadingZeros(bits);
        return zeroCount > MAX_LEADING_ZERO_COUNT ? -1 : (int) (bits >>> (Long.SIZE - 1 - 2 * zeroCount)) - 1;
    }
}
