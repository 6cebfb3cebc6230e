package io.leasefs.gateway.s3;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.Checksum;

/** CRC-64/NVME, the default checksum of aws-cli 2. Neither the JDK nor Guava has it, and the AWS SDK's needs a native library. */
final class Crc64Nvme implements Checksum {
    private static final long REFLECTED_POLYNOMIAL = 0x9a6c9329ac4bc9b5L;

    /** Entry {@code 256 * n + b} is the remainder of the byte {@code b} followed by {@code n} zero bytes. */
    private static final long[] TABLE = createTable();

    private long state = -1;

    @Override
    public void update(int value) {
        state = TABLE[(int) (state ^ value) & 0xff] ^ (state >>> 8);
    }

    @Override
    public void update(byte[] bytes, int offset, int length) {
        update(ByteBuffer.wrap(bytes, offset, length));
    }

    @Override
    public void update(ByteBuffer bytes) {
        long remainder = state;
        ByteBuffer words = bytes.slice().order(ByteOrder.LITTLE_ENDIAN);
        while (words.remaining() >= Long.BYTES) {
            long word = remainder ^ words.getLong();
            remainder = 0;
            for (int index = 0; index < Long.BYTES; index++) {
                remainder ^= TABLE[256 * (7 - index) + ((int) (word >>> (8 * index)) & 0xff)];
            }
        }
        state = remainder;
        while (words.hasRemaining()) {
            update(words.get());
        }
        bytes.position(bytes.limit());
    }

    @Override
    public long getValue() {
        return ~state;
    }

    @Override
    public void reset() {
        state = -1;
    }

    private static long[] createTable() {
        var table = new long[256 * Long.BYTES];
        for (int index = 0; index < table.length; index++) {
            long remainder = index < 256 ? index : table[index - 256];
            for (int bit = 0; bit < 8; bit++) {
                remainder = (remainder >>> 1) ^ (-(remainder & 1) & REFLECTED_POLYNOMIAL);
            }
            table[index] = remainder;
        }
        return table;
    }
}
