package io.leasefs.media.codec;

import java.nio.ByteBuffer;

/** The codec of a stream, as far as its frame starts and key frames depend on it. */
public enum Codec {
    H264(true),
    HEVC(true),
    MPEG2_VIDEO(true),
    MPEG4_VIDEO(true),
    VVC(true),
    VC1(true),
    /** AVS, AVS2 and AVS3. */
    AVS(true),
    OTHER_VIDEO(true),
    MPEG_AUDIO(false),
    LATM_AUDIO(false),
    AC3(false),
    /** Every PES packet counts as a frame. */
    UNKNOWN(false);

    /** The number of payload bytes that {@link #rankFrameStart} needs. */
    public static final int RANKED_BYTES = Long.BYTES;

    private final boolean isVideo;

    Codec(boolean isVideo) {
        this.isVideo = isVideo;
    }

    public boolean isVideo() {
        return isVideo;
    }

    /** Maps the type of a video track's sample entry in MP4, or its {@code CodecID} in Matroska. */
    public static Codec fromVideoTrackName(String name) {
        return switch (name) {
            case "avc1", "avc2", "avc3", "avc4", "dva1", "dvav", "V_MPEG4/ISO/AVC" -> H264;
            case "hvc1", "hev1", "dvh1", "dvhe", "V_MPEGH/ISO/HEVC" -> HEVC;
            case "vvc1", "vvi1", "V_MPEGI/ISO/VVC" -> VVC;
            default -> OTHER_VIDEO;
        };
    }

    /** Maps the {@code stream_type} of ISO/IEC 13818-1 and ATSC A/52. */
    public static Codec fromStreamType(int streamType) {
        return switch (streamType) {
            case 0x01, 0x02 -> MPEG2_VIDEO;
            case 0x03, 0x04, 0x0F -> MPEG_AUDIO;
            case 0x10 -> MPEG4_VIDEO;
            case 0x11 -> LATM_AUDIO;
            case 0x1B -> H264;
            case 0x24 -> HEVC;
            case 0x33 -> VVC;
            case 0x42, 0xD2, 0xD4 -> AVS;
            case 0xEA -> VC1;
            case 0x21, 0x32, 0x35, 0xD1 -> OTHER_VIDEO;
            case 0x81, 0x87 -> AC3;
            default -> UNKNOWN;
        };
    }

    /**
     * Returns 2 if a PES payload begins with an access unit delimiter, 1 if it begins with something else that can
     * start a frame, and otherwise 0.
     */
    public int rankFrameStart(long firstBytes, boolean hasTimestamp) {
        // A start code may follow a zero byte.
        long aligned = firstBytes >>> 32 == 1 ? firstBytes << Byte.SIZE : firstBytes;
        boolean hasStartCode = aligned >>> 40 == 1;
        int code = (int) (aligned >>> 32) & 0xFF;
        int syncWord = (int) (firstBytes >>> 48);
        int type = getUnitType(code);
        if (hasStartCode && ((this == H264 && type == 9) || (this == HEVC && type == 35))) {
            return 2;
        }
        // The first bit of a slice header is set in the first slice of a picture.
        boolean canStartFrame = switch (this) {
            case H264 -> hasStartCode && (type <= 5 ? (aligned >>> 31 & 1) == 1 : type <= 8);
            case HEVC -> hasStartCode && (type < 32 ? (aligned >>> 23 & 1) == 1 : type <= 34 || type == 39);
            case MPEG2_VIDEO -> hasStartCode && (code == 0 || code == 0xB3 || code == 0xB8);
            case MPEG4_VIDEO -> hasStartCode;
            case MPEG_AUDIO -> syncWord >>> 5 == 0x7FF;
            case LATM_AUDIO -> syncWord >>> 5 == 0x2B7;
            case AC3 -> syncWord == 0x0B77;
            case VVC, VC1, AVS, OTHER_VIDEO, UNKNOWN -> hasTimestamp;
        };
        return canStartFrame ? 1 : 0;
    }

    /** Returns whether only the random access indicator of a transport packet can mark a key frame. */
    public boolean needsRandomAccessIndicator() {
        return switch (this) {
            case VVC, VC1, AVS, OTHER_VIDEO, UNKNOWN -> true;
            default -> false;
        };
    }

    /** Returns whether no picture decodes without units that {@link #marksParameterSet} recognizes. */
    public boolean needsParameterSets() {
        return this == H264 || this == HEVC;
    }

    /** Returns whether the byte after a start code marks a key frame: an intra picture's slice, or a sequence header. */
    boolean marksKeyFrame(int code) {
        int type = getUnitType(code);
        return switch (this) {
            case H264 -> type == 5;
            case HEVC -> type >= 16 && type <= 21;
            case MPEG2_VIDEO, MPEG4_VIDEO -> code == 0xB3;
            default -> false;
        };
    }

    /**
     * Returns whether a unit proves that no later frame refers to one before this key frame.
     *
     * @param unit starts with the byte after the start code
     */
    boolean marksClosedGroup(ByteBuffer unit) {
        int code = Byte.toUnsignedInt(unit.get(0));
        int type = getUnitType(code);
        return switch (this) {
            case H264 -> type == 5;
            case HEVC -> type >= 16 && type <= 20;
            case VVC -> unit.limit() > 1 && (unit.get(1) >> 3 == 7 || unit.get(1) >> 3 == 8);
            // The closed_gop flag follows the time code of the group's header.
            case MPEG2_VIDEO -> code == 0xB8 && unit.limit() > 4 && (unit.get(4) & 0x40) != 0;
            case MPEG4_VIDEO -> code == 0xB3 && unit.limit() > 3 && (unit.get(3) & 0x20) != 0;
            default -> false;
        };
    }

    /** Returns whether the two bytes after a start code mark a parameter set, without which no picture decodes. */
    boolean marksParameterSet(int code, int nextByte) {
        int type = getUnitType(code);
        return switch (this) {
            case H264 -> type == 7 || type == 8;
            case HEVC -> type >= 32 && type <= 34;
            // The sequence header, the sequence extension and the sequence display extension.
            case MPEG2_VIDEO -> code == 0xB3 || (code == 0xB5 && (nextByte >> 4 == 1 || nextByte >> 4 == 2));
            // The headers of the visual object sequence, visual object, video object and video object layer.
            case MPEG4_VIDEO -> code == 0xB0 || code == 0xB5 || code <= 0x2F;
            // The video, sequence and picture parameter sets.
            case VVC -> nextByte >> 3 >= 14 && nextByte >> 3 <= 16;
            // The sequence header and the entry point header.
            case VC1 -> code == 0x0F || code == 0x0E;
            case AVS -> code == 0xB0;
            default -> false;
        };
    }

    /** Returns the type of a parameter set. A decoder needs the types in ascending order. */
    int getParameterSetType(int code, int nextByte) {
        return switch (this) {
            case MPEG4_VIDEO ->
                switch (code) {
                    case 0xB0 -> 0;
                    case 0xB5 -> 1;
                    default -> code < 0x20 ? 2 : 3;
                };
            case VVC -> nextByte >> 3;
            case VC1 -> code == 0x0F ? 0 : 1;
            default -> getUnitType(code);
        };
    }

    int getUnitType(int code) {
        return this == HEVC ? code >> 1 & 0x3F : code & 0x1F;
    }
}
