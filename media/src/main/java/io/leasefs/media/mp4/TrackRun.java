package io.leasefs.media.mp4;

import io.leasefs.media.mp4.Mp4Track.SampleDefaults;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/** A {@code trun} box: adjacent samples of one track. A run without fields per sample can declare any count, so nothing iterates over it. */
final class TrackRun {
    static final int DATA_OFFSET_PRESENT = 0x1;

    private static final int FIRST_FLAGS_PRESENT = 0x4;
    private static final int DURATION_PRESENT = 0x100;
    private static final int SIZE_PRESENT = 0x200;
    private static final int FLAGS_PRESENT = 0x400;
    private static final int TIME_OFFSET_PRESENT = 0x800;
    static final int SAMPLE_FIELDS = DURATION_PRESENT | SIZE_PRESENT | FLAGS_PRESENT | TIME_OFFSET_PRESENT;

    private static final int COUNT_INDEX = 4;
    private static final int DATA_OFFSET_INDEX = 8;

    private final ByteBuffer body;
    private final SampleDefaults defaults;
    private final int flags;
    private final int runIndex;
    private final long sampleCount;
    private final long startOffset;
    private final long startTime;

    /** @param previousEndOffset where the samples start if the run has no offset from {@code baseOffset} */
    TrackRun(Mp4Box box, int runIndex, SampleDefaults defaults, long baseOffset, long previousEndOffset, long startTime)
            throws MalformedMp4Exception {
        this.body = box.getBody();
        this.defaults = defaults;
        this.runIndex = runIndex;
        this.startTime = startTime;
        flags = (int) box.getField(0);
        sampleCount = box.getField(COUNT_INDEX);
        box.checkBodyBytes(getEntryIndex(0) + sampleCount * countFieldBytes(SAMPLE_FIELDS));
        startOffset = hasDataOffset() ? baseOffset + body.getInt(DATA_OFFSET_INDEX) : previousEndOffset;
    }

    boolean hasDataOffset() {
        return (flags & DATA_OFFSET_PRESENT) != 0;
    }

    long getSampleCount() {
        return sampleCount;
    }

    long getStartOffset() {
        return startOffset;
    }

    long getEndOffset() {
        return startOffset + sumField(SIZE_PRESENT, defaults.size());
    }

    long getEndTime() {
        return startTime + sumField(DURATION_PRESENT, defaults.duration());
    }

    /** Counts the samples before the first that lasts longer than {@code maxDuration}. */
    long countSamplesUpTo(long maxDuration) {
        if ((flags & DURATION_PRESENT) == 0) {
            return defaults.duration() > maxDuration ? 0 : sampleCount;
        }
        return IntStream.range(0, (int) sampleCount)
                .takeWhile(index -> getField(index, DURATION_PRESENT, 0) <= maxDuration)
                .count();
    }

    /** Returns the duration of the first {@code count} samples. */
    double sumDurations(long count) {
        return (flags & DURATION_PRESENT) == 0
                ? (double) count * defaults.duration()
                : IntStream.range(0, (int) count)
                        .mapToDouble(index -> getField(index, DURATION_PRESENT, 0))
                        .sum();
    }

    /** Returns whether all samples after {@code sample} have its flags. */
    boolean hasConstantFlagsAfter(Sample sample) {
        return (flags & FLAGS_PRESENT) == 0 && sample.sampleIndex() > 0;
    }

    Sample getFirstSample() {
        return getSample(0, startOffset, startTime);
    }

    Sample getNextSample(Sample sample) {
        return getSample(sample.sampleIndex() + 1, sample.offset() + sample.size(), sample.time() + sample.duration());
    }

    /** This and the following methods change the box, without changing its size. This object then no longer describes it. */
    void setSampleCount(long count) {
        body.putInt(COUNT_INDEX, (int) count);
    }

    void setBaseToFragment() {
        if (hasDataOffset()) {
            body.putInt(DATA_OFFSET_INDEX, (int) startOffset);
        }
    }

    /** Needs a data offset. */
    void removeSamplesBefore(Sample sample) {
        setSampleCount(sampleCount - sample.sampleIndex());
        body.putInt(DATA_OFFSET_INDEX, (int) (body.getInt(DATA_OFFSET_INDEX) + sample.offset() - startOffset));
        if ((flags & FIRST_FLAGS_PRESENT) != 0) {
            body.putInt(getEntryIndex(0) - Integer.BYTES, sample.flags());
        }
        byte[] entries = new byte[body.limit() - getEntryIndex(sample.sampleIndex())];
        body.get(getEntryIndex(sample.sampleIndex()), entries).put(getEntryIndex(0), entries);
    }

    private Sample getSample(int sampleIndex, long offset, long time) {
        long sampleFlags = sampleIndex == 0 && (flags & FIRST_FLAGS_PRESENT) != 0
                ? body.getInt(getEntryIndex(0) - Integer.BYTES)
                : getField(sampleIndex, FLAGS_PRESENT, defaults.flags());
        return new Sample(
                runIndex,
                sampleIndex,
                offset,
                getField(sampleIndex, SIZE_PRESENT, defaults.size()),
                time,
                getField(sampleIndex, DURATION_PRESENT, defaults.duration()),
                (int) sampleFlags,
                (int) getField(sampleIndex, TIME_OFFSET_PRESENT, 0));
    }

    private long sumField(int presenceFlag, long defaultValue) {
        if ((flags & presenceFlag) == 0) {
            return sampleCount * defaultValue;
        }
        long sum = 0;
        for (int sampleIndex = 0; sampleIndex < sampleCount; sampleIndex++) {
            sum += getField(sampleIndex, presenceFlag, defaultValue);
        }
        return sum;
    }

    /** The fields of an entry are in the order of their flags. */
    private long getField(int sampleIndex, int presenceFlag, long defaultValue) {
        return (flags & presenceFlag) == 0
                ? defaultValue
                : Integer.toUnsignedLong(
                        body.getInt(getEntryIndex(sampleIndex) + countFieldBytes(SAMPLE_FIELDS & (presenceFlag - 1))));
    }

    private int getEntryIndex(int sampleIndex) {
        return DATA_OFFSET_INDEX
                + countFieldBytes(DATA_OFFSET_PRESENT | FIRST_FLAGS_PRESENT)
                + sampleIndex * countFieldBytes(SAMPLE_FIELDS);
    }

    private int countFieldBytes(int presenceFlags) {
        return Integer.BYTES * Integer.bitCount(flags & presenceFlags);
    }
}
