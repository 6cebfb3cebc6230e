package io.leasefs.ingest.ffmpeg;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.leasefs.media.codec.Codec;
import io.leasefs.media.codec.ParameterSetTable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives each key frame in a child's MPEG-TS the camera's current parameter sets, instead of the initial ones that the child inserts.
 * It also detects a change of the codec, which the child does not report.
 */
final class KeyFrameFilter {
    /** A frame whose first slice is further from its start passes unchanged. */
    private static final int MAX_HEADER_BYTES = 16 << 10;

    private static final int MAX_FRAME_BYTES = 32 << 20;
    private static final int PACKET_BYTES = 188;
    private static final int MAX_PAYLOAD_BYTES = 184;
    private static final int PES_HEADER_BYTES = 9;

    /** The child adds an access unit delimiter to a frame without one. */
    private static final int MAX_DELIMITER_BYTES = 7;

    /** A unit of FLV or MP4 becomes one byte shorter when a start code replaces its length. */
    private static final int MAX_UNIT_COUNT = 256;

    private static final class VideoStream {
        final Codec codec;

        /** Those of the first key frame, which the child may insert into any later one. */
        final List<ByteString> initialSets;

        final ParameterSetTable table;

        /** Shifts the continuity counters. */
        int addedPacketCount;

        VideoStream(KeyFrameHeader firstHeader) {
            codec = firstHeader.getCodec();
            initialSets = firstHeader.listFirstGroup();
            table = new ParameterSetTable(codec == Codec.HEVC, initialSets);
        }
    }

    /**
     * The payloads of a frame's first packets, as views of the input.
     *
     * @param isFinal false if more input can add a payload
     */
    private record FramePrefix(List<ByteBuffer> payloads, boolean isFinal) {
        int getLength() {
            return payloads.stream().mapToInt(ByteBuffer::remaining).sum();
        }

        byte[] copyBytes() {
            var bytes = ByteBuffer.allocate(getLength());
            payloads.forEach(payload -> bytes.put(payload.duplicate()));
            return bytes.array();
        }
    }

    private final KeyFrameSizes originalSizes;
    private final Map<Integer, VideoStream> streamsByPid = new HashMap<>();
    private int firstVideoPid = -1;
    private Codec firstVideoCodec = Codec.UNKNOWN;
    private long keyFrameCount;
    private volatile @Nullable String defect;

    KeyFrameFilter(KeyFrameSizes originalSizes) {
        this.originalSizes = originalSizes;
    }

    /** Returns why later frames of this child do not decode. Any thread may call it. */
    @Nullable
    String findDefect() {
        return defect;
    }

    /**
     * Passes the filtered form of a prefix of {@code bytes} to {@code output}, and returns the length of that prefix, which it
     * overwrites. The next call must start with the remaining bytes.
     */
    int filterBytes(byte[] bytes, int length, boolean isEnd, Consumer<ByteBuffer> output) throws InterruptedException {
        int passedBytes = 0;
        int offset = 0;
        for (; offset + PACKET_BYTES <= length; offset += PACKET_BYTES) {
            int pid = getPid(bytes, offset);
            if (pid == firstVideoPid && hasOtherCodec(bytes, offset)) {
                defect = "the camera has changed its video codec";
            }
            ByteString addedPayloads = defect == null && startsVideoFrame(bytes, offset)
                    ? filterFrame(bytes, length, offset, isEnd)
                    : ByteString.EMPTY;
            if (addedPayloads == null) {
                break;
            }
            VideoStream stream = streamsByPid.get(pid);
            if (stream == null) {
                continue;
            }
            int counter = bytes[offset + 3] + stream.addedPacketCount;
            bytes[offset + 3] = (byte) ((bytes[offset + 3] & 0xF0) | (counter & 0x0F));
            if (!addedPayloads.isEmpty()) {
                output.accept(ByteBuffer.wrap(bytes, passedBytes, offset + PACKET_BYTES - passedBytes));
                passedBytes = offset + PACKET_BYTES;
                output.accept(formatPackets(pid, counter, addedPayloads));
                stream.addedPacketCount += addedPayloads.size() / MAX_PAYLOAD_BYTES;
            }
        }
        int finalLength = isEnd ? length : offset;
        output.accept(ByteBuffer.wrap(bytes, passedBytes, finalLength - passedBytes));
        return finalLength;
    }

    private static ByteBuffer formatPackets(int pid, int previousCounter, ByteString payloads) {
        var packets = ByteBuffer.allocate(payloads.size() / MAX_PAYLOAD_BYTES * PACKET_BYTES);
        for (int index = 0; packets.hasRemaining(); index++) {
            packets.putInt(0x4700_0010 | pid << 8 | ((previousCounter + 1 + index) & 0x0F));
            payloads.substring(index * MAX_PAYLOAD_BYTES, (index + 1) * MAX_PAYLOAD_BYTES)
                    .copyTo(packets);
        }
        return packets.flip();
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

    /** Returns the payloads of the packets that must follow the frame's first one, or null if more input is needed. */
    private @Nullable ByteString filterFrame(byte[] bytes, int length, int offset, boolean isEnd)
            throws InterruptedException {
        int pid = getPid(bytes, offset);
        boolean isKeyFrame = hasRandomAccessIndicator(bytes, offset);
        VideoStream stream = streamsByPid.get(pid);
        if (stream == null ? !isKeyFrame : !stream.codec.needsParameterSets()) {
            keyFrameCount += isKeyFrame ? 1 : 0;
            return ByteString.EMPTY;
        }
        Codec codec = stream == null ? Codec.UNKNOWN : stream.codec;
        FramePrefix prefix = findPrefix(bytes, length, offset, PACKET_BYTES);
        KeyFrameHeader header = KeyFrameHeader.parseHeader(prefix.copyBytes(), codec);
        if (header == null) {
            prefix = findPrefix(bytes, length, offset, MAX_HEADER_BYTES);
            header = KeyFrameHeader.parseHeader(prefix.copyBytes(), codec);
        }
        if (header == null) {
            if (!prefix.isFinal() && !isEnd) {
                return null;
            }
            keyFrameCount += isKeyFrame ? 1 : 0;
            return ByteString.EMPTY;
        }
        if (stream == null) {
            stream = new VideoStream(header);
            streamsByPid.put(pid, stream);
        }
        if (firstVideoPid < 0) {
            firstVideoPid = pid;
            firstVideoCodec = stream.codec;
        }
        List<ByteString> sets = header.listSets();
        if (!isKeyFrame) {
            var _ = stream.table.addFrame(sets);
            return ByteString.EMPTY;
        }
        int removedCount = header.startsWithSets(stream.initialSets) ? stream.initialSets.size() : 0;
        List<ByteString> leadingSets = sets.subList(0, removedCount);
        if (!stream.table.getSets().containsAll(leadingSets)
                && !stream.table.areSuperseded(leadingSets, sets.subList(removedCount, sets.size()))) {
            FramePrefix frame = findPrefix(bytes, length, offset, MAX_FRAME_BYTES);
            if (!frame.isFinal() && !isEnd) {
                return null;
            }
            removedCount =
                    hasChildInserted(header.countLeadingBytes(removedCount), frame.getLength()) ? removedCount : 0;
        }
        keyFrameCount++;
        List<ByteString> requiredSets = stream.table.addFrame(sets.subList(removedCount, sets.size()));
        return replaceHeader(
                prefix,
                header.getLength(),
                header.formatNormalizedBytes(removedCount, requiredSets, MAX_PAYLOAD_BYTES));
    }

    /** Only a frame's size tells the child's insertion of the initial parameter sets from the camera's return to them. */
    private boolean hasChildInserted(int setBytes, int frameBytes) throws InterruptedException {
        OptionalInt originalBytes = originalSizes.findSize(keyFrameCount);
        int addedBytes = frameBytes - originalBytes.orElse(frameBytes);
        if (originalBytes.isEmpty() || addedBytes < -MAX_UNIT_COUNT || addedBytes > setBytes + MAX_DELIMITER_BYTES) {
            defect = "the camera has changed its parameter sets";
            return false;
        }
        return addedBytes > MAX_DELIMITER_BYTES;
    }

    /** Returns the bytes that do not fit, which belong after the first payload. */
    private static ByteString replaceHeader(FramePrefix prefix, int oldHeaderBytes, ByteString newHeader) {
        byte[] oldBytes = prefix.copyBytes();
        ByteBuffer newBytes = newHeader
                .concat(ByteString.copyFrom(oldBytes, oldHeaderBytes, oldBytes.length - oldHeaderBytes))
                .asReadOnlyByteBuffer();
        ByteString addedPayloads = null;
        for (ByteBuffer payload : prefix.payloads()) {
            int byteCount = payload.remaining();
            payload.put(newBytes.slice(newBytes.position(), byteCount));
            newBytes.position(newBytes.position() + byteCount);
            if (addedPayloads == null) {
                addedPayloads = ByteString.copyFrom(newBytes, newHeader.size() - oldHeaderBytes);
            }
        }
        return requireNonNull(addedPayloads);
    }

    /** Searches {@code maxBytes} of {@code bytes} from the frame's first packet on. */
    private static FramePrefix findPrefix(byte[] bytes, int length, int startOffset, int maxBytes) {
        int pid = getPid(bytes, startOffset);
        var payloads = new ArrayList<ByteBuffer>();
        for (int offset = startOffset; offset + PACKET_BYTES <= startOffset + maxBytes; offset += PACKET_BYTES) {
            int endOffset = offset + PACKET_BYTES;
            if (endOffset > length) {
                return new FramePrefix(payloads, false);
            }
            if (getPid(bytes, offset) != pid) {
                continue;
            }
            int payloadOffset = getPayloadOffset(bytes, offset);
            if (offset == startOffset) {
                payloadOffset += PES_HEADER_BYTES + Byte.toUnsignedInt(bytes[payloadOffset + PES_HEADER_BYTES - 1]);
            } else if (startsPesPacket(bytes, offset)) {
                break;
            }
            payloadOffset = Math.min(payloadOffset, endOffset);
            payloads.add(ByteBuffer.wrap(bytes, payloadOffset, endOffset - payloadOffset));
            if (hasStuffing(bytes, offset)) {
                break;
            }
        }
        return new FramePrefix(payloads, true);
    }

    private static boolean startsVideoFrame(byte[] bytes, int offset) {
        int payloadOffset = getPayloadOffset(bytes, offset);
        return startsPesPacket(bytes, offset)
                && payloadOffset + PES_HEADER_BYTES <= offset + PACKET_BYTES
                && bytes[payloadOffset + 1] == 0
                && bytes[payloadOffset + 2] == 1
                && (bytes[payloadOffset + 3] & 0xF0) == 0xE0;
    }

    /** The muxer sets it in the first packet of each key frame. */
    private static boolean hasRandomAccessIndicator(byte[] bytes, int offset) {
        return getPayloadOffset(bytes, offset) > offset + 5 && (bytes[offset + 5] & 0x40) != 0;
    }

    /** The muxer pads only the last packet of a frame. Its adaptation fields have no other option than the clock reference. */
    private static boolean hasStuffing(byte[] bytes, int offset) {
        return getPayloadOffset(bytes, offset) > offset + ((bytes[offset + 5] & 0x10) == 0 ? 6 : 12);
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
