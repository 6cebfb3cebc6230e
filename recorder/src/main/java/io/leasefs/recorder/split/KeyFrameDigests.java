package io.leasefs.recorder.split;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.OptionalLong;

/**
 * Identifies a video frame in ffmpeg's MPEG-TS or Matroska by its payload. Two muxers of one camera's stream differ in their
 * timestamps, counters and interleaving, but not in that.
 */
final class KeyFrameDigests {
    /** Holds {@link #MAX_PAYLOAD_BYTES} with the container's overhead and any audio before the frame. */
    static final int MAX_INPUT_BYTES = 192 << 10;

    private static final int MAX_PAYLOAD_BYTES = 128 << 10;
    private static final int PACKET_BYTES = 188;
    private static final int SYNC_BYTE = 0x47;
    private static final int VIDEO_START_CODE = 0x0000_01E0;
    private static final int PES_HEADER_BYTES = 9;
    private static final long CLUSTER_ID = 0x0F43_B675;
    private static final long SEGMENT_ID = 0x0853_8067;
    private static final long SIMPLE_BLOCK_ID = 0x23;

    /** The track number 1, a timestamp and the flags. */
    private static final int BLOCK_HEADER_BYTES = 4;

    private static final byte FIRST_TRACK = (byte) 0x81;

    private KeyFrameDigests() {}

    /** Returns the digest of the first video frame in {@code input}, which starts at an entry point, if enough of it is there. */
    static OptionalLong computeDigest(ByteBuffer input) {
        try {
            return input.get(0) == SYNC_BYTE ? digestTransportStream(input) : digestMatroska(input);
        } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException _) {
            return OptionalLong.empty();
        }
    }

    private static OptionalLong digestTransportStream(ByteBuffer input) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        int videoPid = -1;
        int remainingBytes = MAX_PAYLOAD_BYTES;
        for (int offset = 0; remainingBytes > 0; offset += PACKET_BYTES) {
            if (offset + PACKET_BYTES > input.limit()) {
                return OptionalLong.empty();
            }
            ByteBuffer packet = input.slice(offset, PACKET_BYTES);
            int header = packet.getInt();
            int pid = (header >> 8) & 0x1FFF;
            boolean startsUnit = (header & 0x40_0000) != 0;
            if ((header & 0x20) != 0) {
                packet.position(packet.position() + 1 + Byte.toUnsignedInt(packet.get(packet.position())));
            }
            if (pid == videoPid && startsUnit) {
                break;
            }
            int start = packet.position();
            if (videoPid < 0
                    && startsUnit
                    && packet.remaining() >= PES_HEADER_BYTES
                    && packet.getInt(start) == VIDEO_START_CODE) {
                videoPid = pid;
                packet.position(
                        start + PES_HEADER_BYTES + Byte.toUnsignedInt(packet.get(start + PES_HEADER_BYTES - 1)));
            }
            if (pid == videoPid) {
                int byteCount = Math.min(remainingBytes, packet.remaining());
                hasher.putBytes(packet.slice(packet.position(), byteCount));
                remainingBytes -= byteCount;
            }
        }
        return OptionalLong.of(hasher.hash().asLong());
    }

    private static OptionalLong digestMatroska(ByteBuffer input) {
        while (true) {
            long id = readVariableInteger(input);
            long size = readVariableInteger(input);
            if (id == SIMPLE_BLOCK_ID && input.get(input.position()) == FIRST_TRACK) {
                ByteBuffer payload = input.slice(input.position() + BLOCK_HEADER_BYTES, (int)
                        Math.min(size - BLOCK_HEADER_BYTES, MAX_PAYLOAD_BYTES));
                return OptionalLong.of(Hashing.murmur3_128().hashBytes(payload).asLong());
            }
            if (id != CLUSTER_ID && id != SEGMENT_ID) {
                input.position(input.position() + (int) Math.min(size, input.limit()));
            }
        }
    }

    /** Returns the value without its length marker. */
    private static long readVariableInteger(ByteBuffer input) {
        int firstByte = Byte.toUnsignedInt(input.get());
        int extraByteCount = Integer.numberOfLeadingZeros(firstByte) - 24;
        long value = firstByte & (0x7F >> extraByteCount);
        for (int count = 0; count < extraByteCount; count++) {
            value = (value << 8) | Byte.toUnsignedInt(input.get());
        }
        return value & Long.MAX_VALUE;
    }
}
