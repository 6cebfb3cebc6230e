package io.leasefs.gateway.mp4;

import static io.leasefs.gateway.mp4.Mp4Boxes.getChild;
import static io.leasefs.gateway.mp4.Mp4Boxes.getLong;
import static io.leasefs.gateway.mp4.Mp4Boxes.getUnsignedInt;
import static io.leasefs.gateway.mp4.Mp4Boxes.hasLongFields;
import static io.leasefs.gateway.mp4.Mp4Boxes.listChildren;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.leasefs.gateway.mp4.Mp4Boxes.UnindexableException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One track of a fragmented MP4 file. Times are in its timescale.
 *
 * @param shiftSeconds what the edit list adds to the track's times, which makes them comparable with those of another track
 */
record Mp4Track(
        long id, long timescale, long defaultDuration, long defaultSize, long defaultSampleFlags, double shiftSeconds) {
    private static final List<String> SAMPLE_TABLE_TYPES =
            List.of("stts", "ctts", "stss", "stsc", "stsz", "stco", "co64");
    private static final int MAX_TRACK_COUNT = 16;
    private static final int MAX_EXAMINED_SAMPLE_COUNT = 100_000;
    private static final long VIDEO_HANDLER = 0x76696465;
    private static final long EMPTY_EDIT_TIME = -1;
    private static final long SAMPLE_IS_NOT_SYNC = 0x10000;
    private static final long NO_KEY_FRAME = Long.MAX_VALUE;

    /** Tools print times in microseconds, and such a time of a key frame must select that frame. */
    private static final double TOLERANCE_SECONDS = 1e-6;

    // The flags of a tfhd box.
    private static final int BASE_DATA_OFFSET = 0x1;
    private static final int SAMPLE_DESCRIPTION_INDEX = 0x2;
    private static final int DEFAULT_DURATION = 0x8;
    private static final int DEFAULT_SIZE = 0x10;
    private static final int DEFAULT_FLAGS = 0x20;

    // The flags of a trun box.
    private static final int DATA_OFFSET = 0x1;
    private static final int FIRST_SAMPLE_FLAGS = 0x4;
    private static final int SAMPLE_DURATION = 0x100;
    private static final int SAMPLE_SIZE = 0x200;
    private static final int SAMPLE_FLAGS = 0x400;
    private static final int SAMPLE_TIME_OFFSET = 0x800;

    /**
     * The samples of one track in the fragment at {@code fragmentOffset}.
     *
     * @param firstKeyFrameTime the presentation time of the first key frame, or {@link #NO_KEY_FRAME}
     */
    record Samples(
            long trackId,
            long fragmentOffset,
            long startTime,
            long endTime,
            boolean startsWithKeyFrame,
            long firstKeyFrameTime) {
        boolean hasKeyFrameUntil(double maxPresentationTime) {
            return firstKeyFrameTime != NO_KEY_FRAME && firstKeyFrameTime <= maxPresentationTime;
        }
    }

    /** {@code time} is the decoding time. {@code sampleIndex} and {@code dataOffset} are relative to the first sample of the run. */
    private record KeyFrame(
            long time, long presentationTime, int runIndex, int sampleIndex, long dataOffset, long flags) {}

    /** Returns the tracks of a movie, the video tracks first. */
    static List<Mp4Track> parseMovie(ByteBuffer moov) throws UnindexableException {
        List<ByteBuffer> traks = listChildren(moov, "trak");
        if (traks.isEmpty() || traks.size() > MAX_TRACK_COUNT) {
            throw new UnindexableException("the file has " + traks.size() + " tracks");
        }
        var tracks = new ArrayList<Mp4Track>();
        int videoTrackCount = 0;
        for (ByteBuffer trak : traks) {
            boolean isVideo = getUnsignedInt(getChild(getChild(trak, "mdia"), "hdlr"), 8) == VIDEO_HANDLER;
            tracks.add(isVideo ? videoTrackCount++ : tracks.size(), parseTrack(trak, moov));
        }
        if (tracks.stream().map(Mp4Track::id).distinct().count() < tracks.size()) {
            throw new UnindexableException("two tracks have the same id");
        }
        return tracks;
    }

    /** Empties the sample tables in {@code moov}, without changing any box's size. Returns whether they listed a sample. */
    static boolean removeSamples(ByteBuffer moov) throws UnindexableException {
        boolean hadSamples = false;
        for (ByteBuffer trak : listChildren(moov, "trak")) {
            for (ByteBuffer minf : listChildren(getChild(trak, "mdia"), "minf")) {
                for (ByteBuffer stbl : listChildren(minf, "stbl")) {
                    for (String type : SAMPLE_TABLE_TYPES) {
                        for (ByteBuffer table : listChildren(stbl, type)) {
                            int countOffset = type.equals("stsz") ? 8 : 4;
                            hadSamples |= getUnsignedInt(table, countOffset) > 0;
                            table.putInt(countOffset, 0);
                        }
                    }
                }
            }
        }
        return hadSamples;
    }

    private static Mp4Track parseTrack(ByteBuffer trak, ByteBuffer moov) throws UnindexableException {
        long id = getFieldAfterTimes(getChild(trak, "tkhd"));
        long timescale = getFieldAfterTimes(getChild(getChild(trak, "mdia"), "mdhd"));
        for (ByteBuffer trex : listChildren(getChild(moov, "mvex"), "trex")) {
            if (getUnsignedInt(trex, 4) == id) {
                return new Mp4Track(
                        id,
                        timescale,
                        getUnsignedInt(trex, 12),
                        getUnsignedInt(trex, 16),
                        getUnsignedInt(trex, 20),
                        parseShiftSeconds(trak, timescale, moov));
            }
        }
        throw new UnindexableException("track " + id + " has no trex box");
    }

    /** Returns the duration of the leading empty edits, minus the time at which the first other edit starts in the track. */
    private static double parseShiftSeconds(ByteBuffer trak, long timescale, ByteBuffer moov) {
        try {
            ByteBuffer elst = getChild(getChild(trak, "edts"), "elst");
            double movieTimescale = getFieldAfterTimes(getChild(moov, "mvhd"));
            boolean isLong = hasLongFields(elst);
            double shiftSeconds = 0;
            for (int index = 0; index < getUnsignedInt(elst, 4); index++) {
                int offset = 8 + index * (isLong ? 20 : 12);
                long mediaTime = isLong ? getLong(elst, offset + 8) : (int) getUnsignedInt(elst, offset + 4);
                if (mediaTime != EMPTY_EDIT_TIME) {
                    shiftSeconds -= (double) mediaTime / timescale;
                    break;
                }
                shiftSeconds += (isLong ? getLong(elst, offset) : getUnsignedInt(elst, offset)) / movieTimescale;
            }
            return Double.isFinite(shiftSeconds) ? shiftSeconds : 0;
        } catch (UnindexableException _) {
            // The edit list is optional, and the index does not depend on it.
            return 0;
        }
    }

    /** Converts a time of the file, as a player shows it, to a presentation time of this track. */
    double convertToTrackTime(double fileSeconds) {
        return (fileSeconds + TOLERANCE_SECONDS - shiftSeconds) * timescale;
    }

    /** Returns the decoding time of the last key frame in {@code moof} that is presented by {@code maxPresentationTime}, or -1. */
    long findKeyFrameTime(ByteBuffer moof, double maxPresentationTime) throws UnindexableException {
        for (ByteBuffer traf : listChildren(moof, "traf")) {
            ByteBuffer tfhd = getChild(traf, "tfhd");
            if (getUnsignedInt(tfhd, 4) == id) {
                return listKeyFrames(traf, tfhd, Integer.MAX_VALUE).stream()
                        .filter(keyFrame -> keyFrame.presentationTime() <= maxPresentationTime)
                        .mapToLong(KeyFrame::time)
                        .reduce(-1, Math::max);
            }
        }
        return -1;
    }

    /** Returns null if the fragment has no samples of this track. */
    @Nullable
    Samples parseFragment(long fragmentOffset, ByteBuffer moof) throws UnindexableException {
        Samples samples = null;
        for (ByteBuffer traf : listChildren(moof, "traf")) {
            ByteBuffer tfhd = getChild(traf, "tfhd");
            if ((getUnsignedInt(tfhd, 0) & BASE_DATA_OFFSET) != 0) {
                throw new UnindexableException("a fragment has absolute offsets; record with default_base_moof");
            }
            if (samples == null && getUnsignedInt(tfhd, 4) == id) {
                samples = parseSamples(fragmentOffset, traf, tfhd);
            }
        }
        return samples;
    }

    private Samples parseSamples(long fragmentOffset, ByteBuffer traf, ByteBuffer tfhd) throws UnindexableException {
        long duration = getDefaultDuration(tfhd);
        long sampleFlags = getDefaultFlags(tfhd);
        long startTime = getStartTime(traf);
        long endTime = startTime;
        for (ByteBuffer trun : listChildren(traf, "trun")) {
            endTime += sumDurations(trun, duration);
        }
        ByteBuffer firstRun = getChild(traf, "trun");
        sampleFlags = getOptionalField(
                firstRun,
                8,
                DATA_OFFSET | FIRST_SAMPLE_FLAGS | SAMPLE_DURATION | SAMPLE_SIZE,
                SAMPLE_FLAGS,
                sampleFlags);
        sampleFlags = getOptionalField(firstRun, 8, DATA_OFFSET, FIRST_SAMPLE_FLAGS, sampleFlags);
        List<KeyFrame> keyFrames = listKeyFrames(traf, tfhd, 1);
        return new Samples(
                id,
                fragmentOffset,
                startTime,
                endTime,
                (sampleFlags & SAMPLE_IS_NOT_SYNC) == 0,
                keyFrames.isEmpty() ? NO_KEY_FRAME : keyFrames.getFirst().presentationTime());
    }

    /**
     * Removes this track's samples before its last key frame at or before the decoding time {@code maxTime} from {@code moof}, without changing
     * any box's size. They remain if they are encrypted, or if no field can hold the key frame's offset or time. Returns the
     * time of the first remaining sample, or -1 if {@code moof} lacks this track.
     */
    @CanIgnoreReturnValue
    long removeLeadingSamples(ByteBuffer moof, double maxTime) throws UnindexableException {
        for (ByteBuffer traf : listChildren(moof, "traf")) {
            ByteBuffer tfhd = getChild(traf, "tfhd");
            if (getUnsignedInt(tfhd, 4) == id) {
                List<KeyFrame> keyFrames = listKeyFrames(traf, tfhd, Integer.MAX_VALUE).stream()
                        .filter(keyFrame -> keyFrame.time() <= maxTime)
                        .toList();
                if (!keyFrames.isEmpty()
                        && listChildren(traf, "saiz").isEmpty()
                        && listChildren(traf, "senc").isEmpty()) {
                    removeSamplesBefore(traf, keyFrames.getLast());
                }
                return getStartTime(traf);
            }
        }
        return -1;
    }

    private static void removeSamplesBefore(ByteBuffer traf, KeyFrame keyFrame) throws UnindexableException {
        List<ByteBuffer> runs = listChildren(traf, "trun");
        ByteBuffer trun = runs.get(keyFrame.runIndex());
        ByteBuffer tfdt = getChild(traf, "tfdt");
        if (countFieldBytes(trun, DATA_OFFSET) == 0 || (!hasLongFields(tfdt) && keyFrame.time() >>> 32 != 0)) {
            return;
        }
        int entryOffset = getEntryOffset(trun, keyFrame.sampleIndex());
        if (entryOffset > trun.limit()) {
            throw new UnindexableException("a trun box is too short");
        }
        if (hasLongFields(tfdt)) {
            tfdt.putLong(4, keyFrame.time());
        } else {
            tfdt.putInt(4, (int) keyFrame.time());
        }
        runs.subList(0, keyFrame.runIndex()).forEach(run -> run.putInt(4, 0));
        trun.putInt(4, trun.getInt(4) - keyFrame.sampleIndex());
        trun.putInt(8, (int) (trun.getInt(8) + keyFrame.dataOffset()));
        if (countFieldBytes(trun, FIRST_SAMPLE_FLAGS) > 0) {
            trun.putInt(12, (int) keyFrame.flags());
        }
        byte[] entries = new byte[trun.limit() - entryOffset];
        trun.get(entryOffset, entries).put(getEntryOffset(trun, 0), entries);
    }

    /** Examines at most {@link #MAX_EXAMINED_SAMPLE_COUNT} samples, because a run without fields per sample can declare any count. */
    private List<KeyFrame> listKeyFrames(ByteBuffer traf, ByteBuffer tfhd, int maxKeyFrameCount)
            throws UnindexableException {
        long duration = getDefaultDuration(tfhd);
        long size = getOptionalField(tfhd, 8, SAMPLE_DESCRIPTION_INDEX | DEFAULT_DURATION, DEFAULT_SIZE, defaultSize);
        long defaultFlags = getDefaultFlags(tfhd);
        long runStartTime = getStartTime(traf);
        var keyFrames = new ArrayList<KeyFrame>();
        long remainingSampleCount = MAX_EXAMINED_SAMPLE_COUNT;
        List<ByteBuffer> runs = listChildren(traf, "trun");
        for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
            ByteBuffer trun = runs.get(runIndex);
            boolean hasOnlyLeadingKeyFrame =
                    countFieldBytes(trun, SAMPLE_FLAGS) == 0 && (defaultFlags & SAMPLE_IS_NOT_SYNC) != 0;
            long sampleCount = Math.min(getUnsignedInt(trun, 4), hasOnlyLeadingKeyFrame ? 1 : remainingSampleCount);
            remainingSampleCount = Math.max(0, remainingSampleCount - sampleCount);
            long time = runStartTime;
            long dataOffset = 0;
            for (int index = 0; index < sampleCount; index++) {
                int offset = getEntryOffset(trun, index);
                long flags = getOptionalField(trun, offset, SAMPLE_DURATION | SAMPLE_SIZE, SAMPLE_FLAGS, defaultFlags);
                if (index == 0) {
                    flags = getOptionalField(trun, 8, DATA_OFFSET, FIRST_SAMPLE_FLAGS, flags);
                }
                if ((flags & SAMPLE_IS_NOT_SYNC) == 0) {
                    int timeOffset = (int) getOptionalField(
                            trun, offset, SAMPLE_DURATION | SAMPLE_SIZE | SAMPLE_FLAGS, SAMPLE_TIME_OFFSET, 0);
                    keyFrames.add(new KeyFrame(time, time + timeOffset, runIndex, index, dataOffset, flags));
                    if (keyFrames.size() == maxKeyFrameCount) {
                        return keyFrames;
                    }
                }
                time += getOptionalField(trun, offset, 0, SAMPLE_DURATION, duration);
                dataOffset += getOptionalField(trun, offset, SAMPLE_DURATION, SAMPLE_SIZE, size);
            }
            runStartTime += sumDurations(trun, duration);
        }
        return keyFrames;
    }

    private long getDefaultDuration(ByteBuffer tfhd) throws UnindexableException {
        return getOptionalField(tfhd, 8, SAMPLE_DESCRIPTION_INDEX, DEFAULT_DURATION, defaultDuration);
    }

    private long getDefaultFlags(ByteBuffer tfhd) throws UnindexableException {
        return getOptionalField(
                tfhd, 8, SAMPLE_DESCRIPTION_INDEX | DEFAULT_DURATION | DEFAULT_SIZE, DEFAULT_FLAGS, defaultSampleFlags);
    }

    private static long getStartTime(ByteBuffer traf) throws UnindexableException {
        ByteBuffer tfdt = getChild(traf, "tfdt");
        return hasLongFields(tfdt) ? getLong(tfdt, 4) : getUnsignedInt(tfdt, 4);
    }

    private static int getEntryOffset(ByteBuffer trun, int sampleIndex) throws UnindexableException {
        return 8
                + countFieldBytes(trun, DATA_OFFSET | FIRST_SAMPLE_FLAGS)
                + sampleIndex
                        * countFieldBytes(trun, SAMPLE_DURATION | SAMPLE_SIZE | SAMPLE_FLAGS | SAMPLE_TIME_OFFSET);
    }

    private static long sumDurations(ByteBuffer trun, long defaultDuration) throws UnindexableException {
        long sampleCount = getUnsignedInt(trun, 4);
        if ((getUnsignedInt(trun, 0) & SAMPLE_DURATION) == 0) {
            return sampleCount * defaultDuration;
        }
        int offset = 8 + countFieldBytes(trun, DATA_OFFSET | FIRST_SAMPLE_FLAGS);
        int sampleBytes = countFieldBytes(trun, SAMPLE_DURATION | SAMPLE_SIZE | SAMPLE_FLAGS | SAMPLE_TIME_OFFSET);
        long duration = 0;
        for (long index = 0; index < sampleCount; index++, offset += sampleBytes) {
            duration += getUnsignedInt(trun, offset);
        }
        return duration;
    }

    /** Returns the field that {@code flag} announces, which follows those of {@code earlierFlags} that are present. */
    private static long getOptionalField(ByteBuffer box, int offset, int earlierFlags, int flag, long defaultValue)
            throws UnindexableException {
        return countFieldBytes(box, flag) == 0
                ? defaultValue
                : getUnsignedInt(box, offset + countFieldBytes(box, earlierFlags));
    }

    private static int countFieldBytes(ByteBuffer box, int flags) throws UnindexableException {
        return 4 * Long.bitCount(getUnsignedInt(box, 0) & flags);
    }

    private static long getFieldAfterTimes(ByteBuffer box) throws UnindexableException {
        return getUnsignedInt(box, hasLongFields(box) ? 20 : 12);
    }
}
