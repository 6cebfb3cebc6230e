package io.leasefs.media.codec;

import com.google.protobuf.ByteString;
import java.nio.BufferUnderflowException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The parameter sets of H.264 or H.265 that a decoder holds after the frames so far. A file can start at a key frame only if that
 * frame, or the file's header, has all of them. Each set is a NAL unit without a start code, a length or trailing zero bytes.
 */
public final class ParameterSetTable {
    /** A stream that defines more keeps only the sets of its last frame. */
    private static final int MAX_TABLE_BYTES = 8 << 10;

    private final boolean isH265;
    private List<ByteString> sets;

    public ParameterSetTable(boolean isH265, List<ByteString> initialSets) {
        this.isH265 = isH265;
        sets = initialSets;
    }

    public static ByteString removeTrailingZeros(ByteString unit) {
        int length = unit.size();
        while (length > 0 && unit.byteAt(length - 1) == 0) {
            length--;
        }
        return unit.substring(0, length);
    }

    public List<ByteString> getSets() {
        return sets;
    }

    /** Returns whether {@code laterSets} redefine each of {@code earlierSets}, or leave it without its sequence parameter set. */
    public boolean areSuperseded(List<ByteString> earlierSets, List<ByteString> laterSets) {
        return earlierSets.stream().allMatch(set -> isSuperseded(set, laterSets));
    }

    /** Adds the sets of the next frame, and returns those that must precede it at the start of a file. */
    public List<ByteString> addFrame(List<ByteString> frameSets) {
        List<ByteString> earlierSets = sets;
        if (frameSets.isEmpty()) {
            return earlierSets;
        }
        List<ByteString> keptSets = earlierSets.stream()
                .filter(set -> !isSuperseded(set, frameSets))
                .toList();
        if (keptSets.stream().mapToInt(ByteString::size).sum() > MAX_TABLE_BYTES) {
            keptSets = List.of();
        }
        sets = Stream.concat(keptSets.stream(), frameSets.stream())
                .sorted(Comparator.comparingInt(this::getType))
                .toList();
        return keptSets.isEmpty() ? List.of() : earlierSets;
    }

    /** Some encoders give their sets new ids at each key frame, so only the last sequence parameter sets are kept. */
    private boolean isSuperseded(ByteString set, List<ByteString> laterSets) {
        int type = getType(set);
        List<ByteString> successors =
                laterSets.stream().filter(later -> getType(later) == type).toList();
        if (type != (isH265 ? 34 : 8) || successors.isEmpty()) {
            return !successors.isEmpty();
        }
        return successors.stream().anyMatch(later -> readId(later, 0) == readId(set, 0))
                || (laterSets.stream().anyMatch(later -> getType(later) == type - 1)
                        && successors.stream().noneMatch(later -> readId(later, 1) == readId(set, 1)));
    }

    /** Field 0 of a picture parameter set is its own id, and field 1 that of its sequence parameter set. */
    private int readId(ByteString pictureSet, int fieldIndex) {
        try {
            var reader = new BitReader(pictureSet.asReadOnlyByteBuffer());
            var unused = reader.readBits(isH265 ? 16 : 8);
            reader.skipExpGolombs(fieldIndex);
            return reader.readExpGolomb();
        } catch (BufferUnderflowException error) {
            return -1;
        }
    }

    private int getType(ByteString unit) {
        return isH265 ? unit.byteAt(0) >> 1 & 0x3F : unit.byteAt(0) & 0x1F;
    }
}
