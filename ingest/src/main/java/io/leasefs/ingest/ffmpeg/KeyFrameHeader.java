package io.leasefs.ingest.ffmpeg;

import com.google.protobuf.ByteString;
import io.leasefs.media.codec.Codec;
import io.leasefs.media.codec.ParameterSetTable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The units of a frame before its first slice, in the byte stream format of H.264, H.265 or MPEG-2. The child's filter
 * {@code dump_extra} puts the parameter sets of the session description before all units of a key frame. That displaces the access
 * unit delimiter, which must be first, and precedes the camera's own parameter sets with ones that may be outdated.
 */
final class KeyFrameHeader {
    private static final int START_CODE_BYTES = 3;
    private static final ByteString LONG_START_CODE = ByteString.fromHex("00000001");

    /** @param bytes from the start code up to the next one, whose optional leading zero byte counts as part of that next one */
    private record Unit(ByteString bytes, int codeIndex) {
        /** Index 0 is the byte after the start code. */
        int getByte(int index) {
            return codeIndex + index < bytes.size() ? Byte.toUnsignedInt(bytes.byteAt(codeIndex + index)) : 0;
        }

        ByteString getContent() {
            return ParameterSetTable.removeTrailingZeros(bytes.substring(codeIndex));
        }
    }

    private final Codec codec;
    private final List<Unit> units;

    private KeyFrameHeader(Codec codec, List<Unit> units) {
        this.codec = codec;
        this.units = units;
    }

    /**
     * Returns null unless {@code frame} has the start of a slice. If {@code knownCodec} is {@link Codec#UNKNOWN}, a sequence parameter
     * set or sequence header must precede that.
     */
    static @Nullable KeyFrameHeader parseHeader(byte[] frame, Codec knownCodec) {
        List<Unit> units = splitUnits(frame);
        Codec codec = knownCodec.isVideo()
                ? knownCodec
                : units.stream()
                        .map(KeyFrameHeader::detectCodec)
                        .filter(Codec::isVideo)
                        .findFirst()
                        .orElse(Codec.UNKNOWN);
        for (int index = 0; codec.isVideo() && index < units.size(); index++) {
            if (isSlice(codec, units.get(index))
                    && (knownCodec.isVideo()
                            || units.stream().limit(index).anyMatch(unit -> detectCodec(unit) == codec))) {
                return new KeyFrameHeader(codec, units.subList(0, index));
            }
        }
        return null;
    }

    Codec getCodec() {
        return codec;
    }

    int getLength() {
        return countBytes(units);
    }

    /** It is empty for MPEG-2, whose every key frame has the camera's own sequence header. */
    List<ByteString> listSets() {
        return units.stream().filter(this::isParameterSet).map(Unit::getContent).toList();
    }

    /** Returns the first run of parameter sets, which ends where the camera's own ones can start. */
    List<ByteString> listFirstGroup() {
        var group = new ArrayList<ByteString>();
        int previousType = 0;
        for (Unit unit : units.stream().dropWhile(unit -> !isParameterSet(unit)).toList()) {
            if (!isParameterSet(unit) || getType(codec, unit) < previousType || redefinesPictureSet(group, unit)) {
                break;
            }
            previousType = getType(codec, unit);
            group.add(unit.getContent());
        }
        return group;
    }

    /** Returns whether the frame starts with {@code sets}, apart from a delimiter. */
    boolean startsWithSets(List<ByteString> sets) {
        return listLeadingUnits(sets.size()).stream()
                .map(Unit::getContent)
                .toList()
                .equals(sets);
    }

    /** Returns the length of the first {@code setCount} units, apart from a delimiter. */
    int countLeadingBytes(int setCount) {
        return countBytes(listLeadingUnits(setCount));
    }

    /**
     * Returns the units with the delimiter first, and with {@code newSets} instead of the first {@code oldSetCount} others. Zero bytes
     * make the length that of this header plus a multiple of {@code stepBytes}.
     */
    ByteString formatNormalizedBytes(int oldSetCount, List<ByteString> newSets, int stepBytes) {
        boolean keepsSets = oldSetCount == newSets.size() && startsWithSets(newSets);
        Stream<ByteString> addedUnits =
                keepsSets ? Stream.of() : newSets.stream().map(LONG_START_CODE::concat);
        Stream<ByteString> keptUnits = units.stream()
                .filter(unit -> !isDelimiter(unit))
                .skip(keepsSets ? 0 : oldSetCount)
                .map(Unit::bytes);
        ByteString rest =
                ByteString.copyFrom(Stream.concat(addedUnits, keptUnits).toList());
        ByteString delimiters = ByteString.copyFrom(
                units.stream().filter(this::isDelimiter).map(Unit::bytes).toList());
        int spareBytes = getLength() - delimiters.size() - rest.size();
        return delimiters
                .concat(ByteString.copyFrom(
                        new byte[spareBytes < 0 ? Math.floorMod(spareBytes, stepBytes) : spareBytes]))
                .concat(rest);
    }

    private boolean redefinesPictureSet(List<ByteString> sets, Unit unit) {
        var table = new ParameterSetTable(codec == Codec.HEVC, sets);
        return getType(codec, unit) == (codec == Codec.HEVC ? 34 : 8)
                && sets.stream().anyMatch(set -> table.areSuperseded(List.of(set), List.of(unit.getContent())));
    }

    private List<Unit> listLeadingUnits(int count) {
        return units.stream().filter(unit -> !isDelimiter(unit)).limit(count).toList();
    }

    private static int countBytes(List<Unit> units) {
        return units.stream().mapToInt(unit -> unit.bytes().size()).sum();
    }

    private boolean isParameterSet(Unit unit) {
        int type = getType(codec, unit);
        return codec.needsParameterSets() && (codec == Codec.HEVC ? type >= 32 && type <= 34 : type == 7 || type == 8);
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
