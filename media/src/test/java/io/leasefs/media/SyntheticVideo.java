package io.leasefs.media;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * An H.264 stream that uses the freedoms of MPEG-TS at random: several PES packets per frame, declared lengths, stuffing
 * anywhere, headers that span transport packets, and duplicate packets.
 */
final class SyntheticVideo {
    private static final int ACCESS_UNIT_DELIMITER = 0x109;
    private static final int FIRST_SLICE = 0x101;

    private final int pid;
    private final Random random;
    private int continuityCounter;

    SyntheticVideo(int pid, Random random) {
        this.pid = pid;
        this.random = random;
    }

    List<byte[]> createFrame() {
        var packets = new ArrayList<byte[]>();
        int pesCount = 1 + random.nextInt(3);
        for (int index = 0; index < pesCount; index++) {
            byte[] pes = new byte[30 + random.nextInt(900)];
            random.nextBytes(pes);
            ByteBuffer.wrap(pes)
                    .putInt(0x1E0)
                    .putShort((short) (random.nextBoolean() ? pes.length - 6 : 0))
                    .put(new byte[] {(byte) 0x80, 0, 0})
                    .putInt(index == 0 ? ACCESS_UNIT_DELIMITER : index == 1 ? FIRST_SLICE : -1);
            addPackets(packets, pes);
        }
        return packets;
    }

    private void addPackets(List<byte[]> packets, byte[] pes) {
        for (int offset = 0; offset < pes.length; ) {
            int payloadBytes = random.nextBoolean() ? 184 : 1 + random.nextInt(random.nextBoolean() ? 8 : 184);
            int endOffset = Math.min(pes.length, offset + payloadBytes);
            byte[] packet =
                    SyntheticContainers.createPacket(pid, offset == 0, Arrays.copyOfRange(pes, offset, endOffset));
            packet[3] |= (byte) (continuityCounter++ % 16);
            packets.add(packet);
            if (endOffset < pes.length && random.nextInt(10) == 0) {
                packets.add(packet);
            }
            offset = endOffset;
        }
    }
}
