package io.leasefs.media.mp4;

import io.leasefs.media.mp4.Mp4Track.SampleDefaults;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@code traf} box: the samples of one track in a fragment. Offsets count from the {@code moof} box. The methods that remove something
 * change the box in place, without changing any size.
 */
public final class TrackFragment {
    static final int DESCRIPTION_INDEX_PRESENT = 0x2;
    static final int BASE_IS_MOOF = 0x20000;

    private static final int BASE_OFFSET_PRESENT = 0x1;
    private static final int DEFAULT_DURATION_PRESENT = 0x8;
    private static final int DEFAULT_SIZE_PRESENT = 0x10;
    private static final int DEFAULT_FLAGS_PRESENT = 0x20;
    private static final int OPTIONAL_FIELDS =
            DESCRIPTION_INDEX_PRESENT | DEFAULT_DURATION_PRESENT | DEFAULT_SIZE_PRESENT | DEFAULT_FLAGS_PRESENT;

    private static final int MAX_LISTED_SAMPLE_COUNT = 100_000;

    /** The header of an empty {@code free} box. */
    private static final long PADDING_BOX = 0x00000008_66726565L;

    private final Mp4Box box;
    private final Mp4Box header;
    private final int flags;
    private final Mp4Track track;
    private final List<TrackRun> runs = new ArrayList<>();
    private final long absoluteBase;
    private final long startTime;
    private long endTime;
    private long endOffset;

    /**
     * @param previousEndOffset the end of the samples of the previous {@code traf} box, or 0
     * @param fragmentOffset the absolute offset of the {@code moof} box, or -1 to take the absolute base for it
     */
    TrackFragment(Mp4Box box, Mp4Movie movie, long previousEndOffset, long fragmentOffset)
            throws MalformedMp4Exception {
        this.box = box;
        header = box.getBox("tfhd");
        flags = (int) header.getField(0);
        track = movie.getTrack(header.getField(4));
        absoluteBase = hasAbsoluteOffsets() ? header.getField(8) << Integer.SIZE | header.getField(12) : -1;
        long baseOffset = hasAbsoluteOffsets()
                ? (fragmentOffset < 0 ? 0 : absoluteBase - fragmentOffset)
                : (flags & BASE_IS_MOOF) != 0 ? 0 : previousEndOffset;
        header.checkBodyBytes(getHeaderFieldIndex(OPTIONAL_FIELDS));
        var defaults = new SampleDefaults(
                getHeaderField(DEFAULT_DURATION_PRESENT, track.defaults().duration()),
                getHeaderField(DEFAULT_SIZE_PRESENT, track.defaults().size()),
                getHeaderField(DEFAULT_FLAGS_PRESENT, track.defaults().flags()));
        startTime = hasStartTime() ? box.getBox("tfdt").getTimeField(4) : 0;
        endTime = startTime;
        endOffset = baseOffset;
        for (Mp4Box runBox : box.findBoxes("trun")) {
            var run = new TrackRun(runBox, runs.size(), defaults, baseOffset, endOffset, endTime);
            runs.add(run);
            endTime = run.getEndTime();
            endOffset = run.getEndOffset();
        }
    }

    public Mp4Track getTrack() {
        return track;
    }

    public boolean hasAbsoluteOffsets() {
        return (flags & BASE_OFFSET_PRESENT) != 0;
    }

    /** Without a start time, the times count from the start of the fragment. */
    public boolean hasStartTime() {
        return !box.findBoxes("tfdt").isEmpty();
    }

    public long getStartTime() {
        return startTime;
    }

    public long getEndTime() {
        return endTime;
    }

    public boolean startsWithKeyFrame() {
        return runs.stream()
                .filter(run -> run.getSampleCount() > 0)
                .limit(1)
                .anyMatch(run -> run.getFirstSample().isKeyFrame());
    }

    public @Nullable Sample findFirstKeyFrame() {
        for (TrackRun run : runs) {
            Sample sample = null;
            for (long count = 0; count < run.getSampleCount(); count++) {
                sample = sample == null ? run.getFirstSample() : run.getNextSample(sample);
                if (sample.isKeyFrame()) {
                    return sample;
                }
                if (run.hasConstantFlagsAfter(sample)) {
                    break;
                }
            }
        }
        return null;
    }

    /** Returns at most {@value #MAX_LISTED_SAMPLE_COUNT} samples. */
    public List<Sample> listSamples() {
        var samples = new ArrayList<Sample>();
        for (TrackRun run : runs) {
            for (long count = 0; count < run.getSampleCount() && samples.size() < MAX_LISTED_SAMPLE_COUNT; count++) {
                samples.add(count == 0 ? run.getFirstSample() : run.getNextSample(samples.get(samples.size() - 1)));
            }
        }
        return samples;
    }

    /** Returns false, and removes nothing, if the samples are encrypted, or if no field can hold the offset or the time of {@code sample}. */
    public boolean tryRemoveSamplesBefore(Sample sample) throws MalformedMp4Exception {
        TrackRun run = runs.get(sample.runIndex());
        Mp4Box time = box.getBox("tfdt");
        if (isEncrypted() || !run.hasDataOffset() || (!time.hasLongTimes() && sample.time() >>> Integer.SIZE != 0)) {
            return false;
        }
        if (time.hasLongTimes()) {
            time.getBody().putLong(4, sample.time());
        } else {
            time.setField(4, sample.time());
        }
        runs.subList(0, sample.runIndex()).forEach(earlierRun -> earlierRun.setSampleCount(0));
        run.removeSamplesBefore(sample);
        return true;
    }

    void removeSamplesFrom(Sample sample) {
        runs.get(sample.runIndex()).setSampleCount(sample.sampleIndex());
        runs.subList(sample.runIndex() + 1, runs.size()).forEach(run -> run.setSampleCount(0));
    }

    /** Makes the offsets relative to the {@code moof} box, and returns whether that has changed them. A padding box keeps the size. */
    boolean removeAbsoluteOffsets() {
        if (!hasAbsoluteOffsets() || header.getHeaderBytes() != Mp4Box.HEADER_BYTES) {
            return false;
        }
        runs.forEach(TrackRun::setBaseToFragment);
        ByteBuffer body = header.getBody();
        byte[] laterFields = new byte[body.limit() - 2 * Long.BYTES];
        body.get(2 * Long.BYTES, laterFields);
        body.putInt(0, (flags & ~BASE_OFFSET_PRESENT) | BASE_IS_MOOF);
        body.position(Long.BYTES).put(laterFields).putLong(PADDING_BOX);
        header.bytes().putInt(0, header.bytes().limit() - Long.BYTES);
        return true;
    }

    long getAbsoluteBase() {
        return absoluteBase;
    }

    Mp4Box getBox() {
        return box;
    }

    List<TrackRun> getRuns() {
        return runs;
    }

    long getSampleCount() {
        return runs.stream().mapToLong(TrackRun::getSampleCount).sum();
    }

    long getEndOffset() {
        return endOffset;
    }

    /** Returns whether the base offset is the end of the previous {@code traf} box's samples. */
    boolean hasImplicitBase() {
        return (flags & (BASE_IS_MOOF | BASE_OFFSET_PRESENT)) == 0;
    }

    boolean isEncrypted() {
        return !box.findBoxes("saiz").isEmpty() || !box.findBoxes("senc").isEmpty();
    }

    private long getHeaderField(int presenceFlag, long defaultValue) throws MalformedMp4Exception {
        return (flags & presenceFlag) == 0 ? defaultValue : header.getField(getHeaderFieldIndex(presenceFlag - 1));
    }

    /** Returns the index after those optional fields of {@code earlierFlags} that are present. */
    private int getHeaderFieldIndex(int earlierFlags) {
        return Long.BYTES
                + (hasAbsoluteOffsets() ? Long.BYTES : 0)
                + Integer.BYTES * Integer.bitCount(flags & OPTIONAL_FIELDS & earlierFlags);
    }
}
