package io.leasefs.media;

import java.nio.ByteBuffer;

/** Reads the recovery point message of H.264, which tells after how many frames an intra refresh has completed the picture. */
final class RecoveryPoints {
    /** Covers the parameter sets and messages before a recovery point message. */
    static final int SAMPLE_PREFIX_BYTES = 512;

    private static final int MESSAGE_UNIT_HEADER = 6;
    private static final int RECOVERY_POINT_TYPE = 6;

    /** Allows counts up to 1,022. A longer refresh would delay a roll-over for minutes, and is ignored. */
    private static final int MAX_LEADING_ZERO_COUNT = 9;

    private RecoveryPoints() {}

    /** Returns the {@code recovery_frame_cnt} of a sample of MP4 or Matroska whose units have lengths of four bytes, or 0. */
    static int parseSample(ByteBuffer sample) {
        for (int index = 0; index + Integer.BYTES < sample.limit(); ) {
            int unitBytes = sample.getInt(index);
            index += Integer.BYTES;
            if (unitBytes <= 0 || unitBytes > sample.limit() - index) {
                return 0;
            }
            int frameCount = parseUnit(sample.slice(index, unitBytes));
            if (frameCount > 0) {
                return frameCount;
            }
            index += unitBytes;
        }
        return 0;
    }

    /** Returns the {@code recovery_frame_cnt} of a NAL unit, or 0. */
    static int parseUnit(ByteBuffer unit) {
        if (!unit.hasRemaining() || unit.get(0) != MESSAGE_UNIT_HEADER) {
            return 0;
        }
        ByteBuffer messages = removeEscapeBytes(unit);
        for (int index = 1; index + 2 < messages.limit(); index += 2 + Byte.toUnsignedInt(messages.get(index + 1))) {
            if (messages.get(index) == -1 || messages.get(index + 1) == -1) {
                // The type or size continues in the next byte. Such a message follows the recovery point.
                return 0;
            }
            if (messages.get(index) == RECOVERY_POINT_TYPE) {
                return readExpGolomb(messages.position(index + 2));
            }
        }
        return 0;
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
        return zeroCount > MAX_LEADING_ZERO_COUNT ? 0 : (int) (bits >>> (Long.SIZE - 1 - 2 * zeroCount)) - 1;
    }
}
