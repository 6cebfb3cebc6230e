package io.leasefs.media.codec;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.SortedMap;
import java.util.TreeMap;

/** What the units at the start of a video frame state about it. */
public final class FrameHeaders {
    /** Covers the parameter sets and messages before a frame's first slice. */
    public static final int PREFIX_BYTES = 8 << 10;

    private static final int START_CODE_BYTES = 3;
    private static final int MPEG4_PICTURE_CODE = 0xB6;

    /** Higher codes start the header of a PES packet. */
    private static final int MAX_VIDEO_CODE = 0xBC;

    private final Codec codec;
    private final SortedMap<Integer, ByteString> parameterSetsByType = new TreeMap<>();
    private boolean isKeyFrame;
    private boolean isGroupClosed;
    private boolean isIntraPicture;
    private boolean hasMpeg4Picture;
    private int recoveryFrameCount = -1;

    private FrameHeaders(Codec codec) {
        this.codec = codec;
    }

    /** Parses units that follow start codes, as in MPEG-TS. */
    public static FrameHeaders parseByteStream(Codec codec, ByteBuffer bytes) {
        var headers = new FrameHeaders(codec);
        for (int index = findStartCode(bytes, 0); index < bytes.limit(); ) {
            int unitIndex = index + START_CODE_BYTES;
            int nextIndex = findStartCode(bytes, unitIndex + 1);
            ByteBuffer unit = bytes.slice(unitIndex, nextIndex - unitIndex);
            int code = Byte.toUnsignedInt(unit.get(0));
            if (code <= MAX_VIDEO_CODE) {
                headers.addUnit(unit);
                if (codec.marksParameterSet(code, getSecondByte(unit))) {
                    headers.parameterSetsByType.merge(
                            codec.getParameterSetType(code, getSecondByte(unit)),
                            ByteString.copyFrom(bytes.slice(index, nextIndex - index)),
                            ByteString::concat);
                }
            }
            index = nextIndex;
        }
        return headers;
    }

    /** Returns the type of a sample that MP4 or Matroska marks as a key frame. */
    public static KeyFrameType classifyKeySample(Codec codec, ByteBuffer sample) {
        if (codec == Codec.OTHER_VIDEO) {
            if (sample.limit() < Integer.BYTES || sample.getInt(0) >>> Byte.SIZE != 1) {
                return KeyFrameType.CLOSED;
            }
            // One sample entry of MP4 stands for both codecs.
            FrameHeaders mpeg4 = parseByteStream(Codec.MPEG4_VIDEO, sample);
            return (mpeg4.hasMpeg4Picture ? mpeg4 : parseByteStream(Codec.MPEG2_VIDEO, sample)).getKeyFrameType();
        }
        var headers = new FrameHeaders(codec);
        for (int index = 0; index + Integer.BYTES < sample.limit() && sample.getInt(index) > 0; ) {
            int unitBytes = Math.min(sample.getInt(index), sample.limit() - index - Integer.BYTES);
            headers.addUnit(sample.slice(index + Integer.BYTES, unitBytes));
            index += Integer.BYTES + unitBytes;
        }
        return headers.getKeyFrameType();
    }

    public boolean isKeyFrame() {
        return isKeyFrame || recoveryFrameCount >= 0 || (isIntraPicture && !parameterSetsByType.isEmpty());
    }

    /** Assumes that the frame is a key frame, as its container may state. */
    public KeyFrameType getKeyFrameType() {
        if (isGroupClosed) {
            return KeyFrameType.CLOSED;
        }
        return switch (codec) {
            case H264 ->
                recoveryFrameCount == 0
                        ? KeyFrameType.OPEN
                        : KeyFrameType.createIntraRefresh(Math.max(0, recoveryFrameCount));
            case HEVC -> isKeyFrame ? KeyFrameType.OPEN : KeyFrameType.UNKNOWN;
            case VVC -> KeyFrameType.UNKNOWN;
            case MPEG2_VIDEO, MPEG4_VIDEO, VC1, AVS -> KeyFrameType.OPEN;
            case OTHER_VIDEO, MPEG_AUDIO, LATM_AUDIO, AC3, UNKNOWN -> KeyFrameType.CLOSED;
        };
    }

    /** Returns the parameter sets with their start codes, in the order in which a decoder needs them. */
    public SortedMap<Integer, ByteString> getParameterSetsByType() {
        return parameterSetsByType;
    }

    private void addUnit(ByteBuffer unit) {
        int code = Byte.toUnsignedInt(unit.get(0));
        isKeyFrame |= codec.marksKeyFrame(code);
        isGroupClosed |= codec.marksClosedGroup(unit);
        hasMpeg4Picture |= code == MPEG4_PICTURE_CODE;
        if (codec == Codec.H264) {
            recoveryFrameCount = Math.max(recoveryFrameCount, RecoveryPoints.parseUnit(unit));
            // The header of the picture's first slice, with a slice_type of 2 or 7.
            int sliceStart = getSecondByte(unit);
            isIntraPicture |= codec.getUnitType(code) == 1 && (sliceStart >> 4 == 0xB || sliceStart == 0x88);
        }
    }

    private static int getSecondByte(ByteBuffer unit) {
        return unit.limit() > 1 ? Byte.toUnsignedInt(unit.get(1)) : 0;
    }

    /** Returns the index of the next start code that is followed by a byte, or the limit. */
    private static int findStartCode(ByteBuffer bytes, int firstIndex) {
        for (int index = firstIndex; index + Integer.BYTES <= bytes.limit(); index++) {
            if (bytes.getInt(index) >>> Byte.SIZE == 1) {
                return index;
            }
        }
        return bytes.limit();
    }
}
