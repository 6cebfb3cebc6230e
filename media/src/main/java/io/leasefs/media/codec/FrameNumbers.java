package io.leasefs.media.codec;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Set;

/**
 * Detects lost frames by the {@code frame_num} of H.264 and the picture order count of H.265. Timestamps cannot, because they also jump
 * when an encoder pauses. The numbers wrap around, so a loss can go unnoticed, as it does in other codecs. Not thread-safe.
 */
public final class FrameNumbers {
    private static final Set<Integer> H264_PROFILES_WITH_CHROMA_FORMAT =
            Set.of(100, 110, 122, 244, 44, 83, 86, 118, 128, 138, 139, 134, 135);

    /** Reordering changes the picture order count by at most this much from frame to frame. */
    private static final int MAX_ORDER_STEP = 32;

    /** This many frames show the steps of a stream's reordering. */
    private static final int MIN_OBSERVED_STEP_COUNT = 8;

    private static final int MAX_NUMBER_BIT_COUNT = 16;

    private final Codec codec;

    /** The size of a number, or 0 before the sequence parameter set. */
    private int numberBitCount;

    private int colourPlaneBitCount;
    private int extraHeaderBitCount;
    private int outputFlagBitCount;
    private int lastNumber = -1;
    private boolean isLastReference;
    private int maxStep;
    private int stepCount;
    private boolean hasSlice;
    private boolean hasGap;

    public FrameNumbers(Codec codec) {
        this.codec = codec;
    }

    /** Adds the start of a frame whose units follow start codes, and returns whether frames are missing before it. */
    public boolean addByteStream(ByteBuffer bytes) {
        startFrame();
        for (int index = 0; !hasSlice && index + Integer.BYTES <= bytes.limit(); index++) {
            if (bytes.getInt(index) >>> Byte.SIZE == 1) {
                addUnit(bytes.slice(index + 3, bytes.limit() - index - 3));
            }
        }
        return endFrame();
    }

    /** Like {@link #addByteStream}, for units that follow a length of {@code lengthBytes}. */
    public boolean addSample(ByteBuffer bytes, int lengthBytes) {
        startFrame();
        for (int index = 0; !hasSlice && lengthBytes > 0 && index + lengthBytes < bytes.limit(); ) {
            long unitBytes = 0;
            for (int count = 0; count < lengthBytes; count++) {
                unitBytes = unitBytes << Byte.SIZE | Byte.toUnsignedLong(bytes.get(index++));
            }
            ByteBuffer unit = bytes.slice(index, (int) Math.min(unitBytes, bytes.limit() - index));
            index += unit.limit();
            addUnit(unit);
        }
        return endFrame();
    }

    private void startFrame() {
        hasSlice = false;
        hasGap = false;
    }

    private boolean endFrame() {
        lastNumber = hasSlice ? lastNumber : -1;
        return hasGap;
    }

    private void addUnit(ByteBuffer unit) {
        try {
            if (codec == Codec.H264) {
                addH264Unit(new BitReader(unit));
            } else if (codec == Codec.HEVC) {
                addH265Unit(new BitReader(unit));
            }
        } catch (BufferUnderflowException error) {
            // A truncated header proves nothing.
            lastNumber = -1;
        }
    }

    private void addH264Unit(BitReader bits) {
        boolean isReference = bits.readBits(3) != 0;
        int type = bits.readBits(5);
        if (type == 7) {
            parseH264SequenceParameters(bits);
        } else if ((type == 1 || type == 5) && numberBitCount > 0) {
            bits.skipExpGolombs(3);
            bits.readBits(colourPlaneBitCount);
            int number = bits.readBits(numberBitCount);
            // The first field of a pair can end the previous frame, so an equal number is no gap.
            hasGap = type == 1 && lastNumber >= 0 && subtractNumbers(number, lastNumber) > (isLastReference ? 1 : 0);
            hasSlice = true;
            lastNumber = number;
            isLastReference = isReference;
        }
    }

    private void parseH264SequenceParameters(BitReader bits) {
        int profile = bits.readBits(8);
        bits.readBits(16);
        bits.skipExpGolombs(1);
        colourPlaneBitCount = 0;
        if (H264_PROFILES_WITH_CHROMA_FORMAT.contains(profile)) {
            int chromaFormat = bits.readExpGolomb();
            colourPlaneBitCount = chromaFormat == 3 && bits.readFlag() ? 2 : 0;
            bits.skipExpGolombs(2);
            bits.readFlag();
            int listCount = bits.readFlag() ? (chromaFormat == 3 ? 12 : 8) : 0;
            for (int listIndex = 0; listIndex < listCount; listIndex++) {
                int entryCount = bits.readFlag() ? (listIndex < 6 ? 16 : 64) : 0;
                for (int index = 0, scale = 8; index < entryCount && scale != 0; index++) {
                    int code = bits.readExpGolomb();
                    scale = (scale + (code % 2 == 0 ? -code / 2 : (code + 1) / 2)) & 0xFF;
                }
            }
        }
        parseNumberBitCount(bits);
    }

    private void addH265Unit(BitReader bits) {
        int type = bits.readBits(7);
        boolean isBaseLayer = bits.readBits(6) == 0;
        bits.readBits(3);
        if (isBaseLayer && type == 33) {
            parseH265SequenceParameters(bits);
        } else if (isBaseLayer && type == 34) {
            bits.skipExpGolombs(2);
            bits.readFlag();
            outputFlagBitCount = bits.readBits(1);
            extraHeaderBitCount = bits.readBits(3);
        } else if (isBaseLayer && type <= 21 && numberBitCount > 0 && bits.readFlag()) {
            boolean isRandomAccessPoint = type >= 16;
            bits.readBits(isRandomAccessPoint ? 1 : 0);
            bits.skipExpGolombs(1);
            bits.readBits(extraHeaderBitCount);
            bits.skipExpGolombs(1);
            bits.readBits(outputFlagBitCount + colourPlaneBitCount);
            int number = type == 19 || type == 20 ? 0 : bits.readBits(numberBitCount);
            if (!isRandomAccessPoint && lastNumber >= 0) {
                int step = Math.min(subtractNumbers(number, lastNumber), subtractNumbers(lastNumber, number));
                // Only a stream without reordering has a regular step.
                hasGap = step > (stepCount >= MIN_OBSERVED_STEP_COUNT && maxStep == 1 ? 8 : MAX_ORDER_STEP);
                maxStep = Math.max(maxStep, step);
                stepCount++;
            }
            hasSlice = true;
            lastNumber = number;
        }
    }

    private void parseH265SequenceParameters(BitReader bits) {
        bits.readBits(4);
        int subLayerCount = bits.readBits(3);
        bits.readBits(1 + 96);
        int subLayerBitCount = subLayerCount == 0 ? 0 : 2 * (8 - subLayerCount);
        for (int index = 0; index < subLayerCount; index++) {
            subLayerBitCount += (bits.readFlag() ? 88 : 0) + (bits.readFlag() ? 8 : 0);
        }
        bits.readBits(subLayerBitCount);
        bits.skipExpGolombs(1);
        colourPlaneBitCount = bits.readExpGolomb() == 3 && bits.readFlag() ? 2 : 0;
        bits.skipExpGolombs(2);
        bits.skipExpGolombs(bits.readFlag() ? 6 : 2);
        parseNumberBitCount(bits);
    }

    private void parseNumberBitCount(BitReader bits) {
        int bitCount = bits.readExpGolomb() + 4;
        numberBitCount = bitCount >= 4 && bitCount <= MAX_NUMBER_BIT_COUNT ? bitCount : 0;
    }

    private int subtractNumbers(int number, int earlierNumber) {
        return (number - earlierNumber) & ((1 << numberBitCount) - 1);
    }
}
