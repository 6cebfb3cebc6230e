package io.leasefs.ingest.ffmpeg;

import com.google.protobuf.ByteString;
import io.leasefs.media.codec.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The units of a key frame before its first slice, in the byte stream format of H.264, H.265 or MPEG-2. The child's filter
 * {@code dump_extra} puts the parameter sets of the session description before all of the camera's units. That displaces the access
 * unit delimiter, which must be first, and precedes the camera's own parameter sets with ones that may be outdated.
 */
final class KeyFrameHeader {
    private static final int START_CODE_BYTES = 3;

    /** @param bytes from the start code up to the next one, whose optional leading zero byte counts as part of that next one */
    private record Unit(ByteString bytes, int codeIndex) {
        /** Index 0 is the byte after the start code. */
        int getByte(int index) {
            return codeIndex + index < bytes.size() ? Byte.toUnsignedInt(bytes.byteAt(codeIndex + index)) : 0;
        }
    }

    private final Codec codec;
    private final List<Unit> units;

    private KeyFrameHeader(Codec codec, List<Unit> units) {
        this.codec = codec;
        this.units = units;
    }

    /** Returns null unless {@code frame} has a sequence parameter set or sequence header, and the start of a slice after it. */
    static @Nullable KeyFrameHeader parseHeader(byte[] frame) {
        List<Unit> units = splitUnits(frame);
        Codec codec = units.stream()
                .map(KeyFrameHeader::detectCodec)
                .filter(Codec::isVideo)
                .findFirst()
                .orElse(Codec.UNKNOWN);
        for (int index = 0; codec.isVideo() && index < units.size(); index++) {
            if (isSlice(codec, units.get(index))
                    && units.stream().limit(index).anyMatch(unit -> detectCodec(unit) == codec)) {
                return new KeyFrameHeader(codec, units.subList(0, index));
            }
        }
        return null;
    }

    Codec getCodec() {
        return codec;
    }

    /** It is empty for MPEG-2, whose every key frame has the camera's own sequence header. */
    ByteString getFirstSequenceSet() {
        return findSequenceSet(units);
    }

    ByteString getActiveSequenceSet() {
        return findSequenceSet(units.subList(countSupersededUnits(), units.size()));
    }

    /** Returns the units with the delimiter first, and with zero bytes instead of superseded parameter sets. The length is the same. */
    byte[] formatNormalizedBytes() {
        var bytes = ByteBuffer.allocate(
                units.stream().mapToInt(unit -> unit.bytes().size()).sum());
        units.stream().filter(this::isDelimiter).forEach(unit -> unit.bytes().copyTo(bytes));
        List<Unit> keptUnits = units.stream()
                .skip(countSupersededUnits())
                .filter(unit -> !isDelimiter(unit))
                .toList();
        bytes.position(bytes.capacity()
                - keptUnits.stream().mapToInt(unit -> unit.bytes().size()).sum());
        keptUnits.forEach(unit -> unit.bytes().copyTo(bytes));
        return bytes.array();
    }

    /** Returns the length of the first group of parameter sets, with a delimiter before it, if later units redefine them, or else 0. */
    private int countSupersededUnits() {
        int count = isDelimiter(units.getFirst()) ? 1 : 0;
        for (int previousType = 0; count < units.size(); count++) {
            int type = getType(codec, units.get(count));
            if (!isParameterSet(type) || type < previousType) {
                break;
            }
            previousType = type;
        }
        List<Unit> laterUnits = units.subList(count, units.size());
        List<Integer> pictureSetIds = listPictureSetIds(units.subList(0, count));
        boolean isSuperseded = !pictureSetIds.isEmpty()
                && laterUnits.stream().anyMatch(unit -> detectCodec(unit) == codec)
                && !findSequenceSet(laterUnits).isEmpty()
                && listPictureSetIds(laterUnits).containsAll(pictureSetIds);
        return isSuperseded ? count : 0;
    }

    private ByteString findSequenceSet(List<Unit> candidates) {
        return filterUnits(candidates, codec == Codec.HEVC ? 33 : 7)
                .map(unit -> unit.bytes().substring(unit.codeIndex()))
                .findFirst()
                .orElse(ByteString.EMPTY);
    }

    /** The id is the Exp-Golomb code after the unit's header. */
    private List<Integer> listPictureSetIds(List<Unit> candidates) {
        int headerBytes = codec == Codec.HEVC ? 2 : 1;
        return filterUnits(candidates, codec == Codec.HEVC ? 34 : 8)
                .map(unit -> unit.getByte(headerBytes) << 24 | unit.getByte(headerBytes + 1) << 16)
                .map(bits -> bits >>> (31 - 2 * Integer.numberOfLeadingZeros(bits)))
                .toList();
    }

    private Stream<Unit> filterUnits(List<Unit> candidates, int type) {
        return candidates.stream().filter(unit -> codec.needsParameterSets() && getType(codec, unit) == type);
    }

    private boolean isParameterSet(int type) {
        return codec == Codec.HEVC ? type >= 32 && type <= 34 : type == 7 || type == 8;
    }

    private boolean isDelimiter(Unit unit) {
        return codec.needsParameterSets() && getType(codec, unit) == (codec == Codec.HEVC ? 35 : 9);
    }

    /** Recognizes, by the two bytes after its start code, the unit that starts the decoder configuration of a codec. */
    static Codec detectCodec(int code, int nextByte) {
        return switch (code) {
            case 0x27, 0x47, 0x67 -> Codec.H264;
            case 0x40 -> nextByte == 1 ? Codec.HEVC : Codec.UNKNOWN;
            case 0xB3 -> Codec.MPEG2_VIDEO;
            default -> Codec.UNKNOWN;
        };
    }

    private static Codec detectCodec(Unit unit) {
        return detectCodec(unit.getByte(0), unit.getByte(1));
    }

    private static boolean isSlice(Codec codec, Unit unit) {
        return switch (codec) {
            case H264 -> getType(codec, unit) >= 1 && getType(codec, unit) <= 5;
            case HEVC -> getType(codec, unit) < 32;
            default -> unit.getByte(0) == 1;
        };
    }

    private static int getType(Codec codec, Unit unit) {
        return codec == Codec.HEVC ? unit.getByte(0) >> 1 & 0x3F : unit.getByte(0) & 0x1F;
    }

    /** The first unit includes the bytes before its start code. */
    private static List<Unit> splitUnits(byte[] frame) {
        var units = new ArrayList<Unit>();
        int startIndex = 0;
        int codeIndex = 0;
        for (int index = 0; index + START_CODE_BYTES < frame.length; index++) {
            if (frame[index + 2] == 1 && frame[index + 1] == 0 && frame[index] == 0) {
                if (codeIndex > 0) {
                    int endIndex = index > codeIndex + 1 && frame[index - 1] == 0 ? index - 1 : index;
                    units.add(new Unit(
                            ByteString.copyFrom(frame, startIndex, endIndex - startIndex), codeIndex - startIndex));
                    startIndex = endIndex;
                }
                codeIndex = index + START_CODE_BYTES;
            }
        }
        units.add(new Unit(ByteString.copyFrom(frame, startIndex, frame.length - startIndex), codeIndex - startIndex));
        return units;
    }
}
