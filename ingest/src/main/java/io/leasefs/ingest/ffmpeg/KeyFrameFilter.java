package io.leasefs.ingest.ffmpeg;

import com.google.protobuf.ByteString;
import io.leasefs.media.codec.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Normalizes the {@link KeyFrameHeader}s in a child's MPEG-TS, and detects the changes of the video that the child does not report.
 * It rewrites bytes in place, so the packets and their counters stay valid.
 */
final class KeyFrameFilter {
    /** A key frame whose first slice is further from its start passes unchanged. */
    private static final int MAX_HEADER_BYTES = 16 << 10;

    private static final int PACKET_BYTES = 188;
    private static final int PES_HEADER_BYTES = 9;

    /** A sequence parameter set in this many consecutive key frames shows that the camera sends it with each one. */
    private static final int MIN_STABLE_KEY_FRAME_COUNT = 5;

    /**
     * @param initialSet the sequence parameter set that the child inserts into a key frame which has none
     * @param keyFrameCount the number of consecutive key frames with {@code currentSet}
     */
    private record VideoState(ByteString initialSet, ByteString currentSet, long keyFrameCount) {}

    private final Map<Integer, VideoState> statesByPid = new HashMap<>();
    private int firstVideoPid = -1;
    private Codec firstVideoCodec = Codec.UNKNOWN;
    private volatile @Nullable String defect;

    /** Returns why later frames of this child do not decode. Any thread may call it. */
    @Nullable
    String findDefect() {
        return defect;
    }

    /** Returns the length of the prefix of {@code bytes} that is final. The next call must start with the remaining bytes. */
    int filterPackets(byte[] bytes, int length) {
        int offset = 0;
        while (offset + PACKET_BYTES <= length
                && (!startsKeyFrame(bytes, offset) || tryFilterKeyFrame(bytes, offset, length))) {
            if (getPid(bytes, offset) == firstVideoPid && hasOtherCodec(bytes, offset)) {
                defect = "the camera has changed its video codec";
            }
            offset += PACKET_BYTES;
        }
        return offset;
    }

    /** The child keeps the parser of the first codec, so the key frames of another one can start anywhere in its frames. */
    private boolean hasOtherCodec(byte[] bytes, int packetOffset) {
        int endOffset = packetOffset + PACKET_BYTES - 2;
        for (int offset = getPayloadOffset(bytes, packetOffset) + 2; offset < endOffset; ) {
            if (bytes[offset] == 1 && bytes[offset - 1] == 0 && bytes[offset - 2] == 0) {
                Codec codec = KeyFrameHeader.detectCodec(
                        Byte.toUnsignedInt(bytes[offset + 1]), Byte.toUnsignedInt(bytes[offset + 2]));
                // The slices of MPEG-2 have the codes of H.264.
                if (codec.isVideo()
                        && codec != firstVideoCodec
                        && !(codec == Codec.H264 && firstVideoCodec == Codec.MPEG2_VIDEO)) {
                    return true;
                }
            }
            offset += bytes[offset] == 0 ? 1 : 3;
        }
        return false;
    }

    /** Returns false if the frame's header continues beyond {@code length}. */
    private boolean tryFilterKeyFrame(byte[] bytes, int startOffset, int length) {
        int pid = getPid(bytes, startOffset);
        var payloads = new ArrayList<ByteBuffer>();
        int offset = startOffset;
        for (; offset + PACKET_BYTES <= Math.min(length, startOffset + MAX_HEADER_BYTES); offset += PACKET_BYTES) {
            if (getPid(bytes, offset) != pid) {
                continue;
            }
            int payloadOffset = getPayloadOffset(bytes, offset);
            if (offset == startOffset) {
                payloadOffset += PES_HEADER_BYTES + Byte.toUnsignedInt(bytes[payloadOffset + PES_HEADER_BYTES - 1]);
            } else if (startsPesPacket(bytes, offset)) {
                break;
            }
            int endOffset = offset + PACKET_BYTES;
            payloadOffset = Math.min(payloadOffset, endOffset);
            payloads.add(ByteBuffer.wrap(bytes, payloadOffset, endOffset - payloadOffset));
        }
        var frame = ByteBuffer.allocate(
                payloads.stream().mapToInt(ByteBuffer::remaining).sum());
        payloads.forEach(payload -> frame.put(payload.duplicate()));
        KeyFrameHeader header = KeyFrameHeader.parseHeader(frame.array());
        if (header == null) {
            return offset + PACKET_BYTES <= length;
        }
        frame.rewind().put(0, header.formatNormalizedBytes());
        payloads.forEach(payload -> frame.get(bytes, payload.position(), payload.remaining()));
        compareHeader(pid, header);
        return true;
    }

    private void compareHeader(int pid, KeyFrameHeader header) {
        ByteString firstSet = header.getFirstSequenceSet();
        VideoState state =
                statesByPid.getOrDefault(pid, new VideoState(firstSet, firstSet, MIN_STABLE_KEY_FRAME_COUNT));
        ByteString currentSet = header.getActiveSequenceSet();
        if (firstVideoPid < 0) {
            firstVideoPid = pid;
            firstVideoCodec = header.getCodec();
        }
        boolean isChanged = !currentSet.equals(state.currentSet());
        if (isChanged
                && state.keyFrameCount() < MIN_STABLE_KEY_FRAME_COUNT
                && (currentSet.equals(state.initialSet()) || state.currentSet().equals(state.initialSet()))) {
            // The camera omits its new parameter sets from some key frames, which get the child's outdated ones.
            defect = "the camera has changed its parameter sets";
        }
        statesByPid.put(pid, new VideoState(state.initialSet(), currentSet, isChanged ? 1 : state.keyFrameCount() + 1));
    }

    /** The muxer sets the random access indicator in the first packet of each key frame. */
    private static boolean startsKeyFrame(byte[] bytes, int offset) {
        if (!startsPesPacket(bytes, offset)
                || (bytes[offset + 3] & 0x20) == 0
                || bytes[offset + 4] == 0
                || (bytes[offset + 5] & 0x40) == 0) {
            return false;
        }
        int payloadOffset = getPayloadOffset(bytes, offset);
        return payloadOffset + PES_HEADER_BYTES <= offset + PACKET_BYTES && (bytes[payloadOffset + 3] & 0xF0) == 0xE0;
    }

    private static boolean startsPesPacket(byte[] bytes, int offset) {
        return (bytes[offset + 1] & 0x40) != 0;
    }

    private static int getPid(byte[] bytes, int offset) {
        return (bytes[offset + 1] & 0x1F) << 8 | Byte.toUnsignedInt(bytes[offset + 2]);
    }

    private static int getPayloadOffset(byte[] bytes, int offset) {
        return offset + 4 + ((bytes[offset + 3] & 0x20) == 0 ? 0 : 1 + Byte.toUnsignedInt(bytes[offset + 4]));
    }
}
