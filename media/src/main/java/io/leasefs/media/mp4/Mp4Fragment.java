package io.leasefs.media.mp4;

import io.leasefs.media.mp4.Mp4Movie.SampleDefaults;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@code moof} box: where its samples lie, and whether it starts with a key frame. Offsets are relative to the
 * box. It also rewrites absolute offsets in the box as relative ones.
 */
final class Mp4Fragment {
    record Sample(long offset, long size, long duration, int flags, int timeOffset) {
        boolean isKeyFrame() {
            return (flags & NON_SYNC_SAMPLE) == 0;
        }
    }

    /** The samples of one video track in a fragment. */
    record VideoRun(long trackId, long sampleCount, boolean hasKeyFrame) {}

    private static final int MAX_LISTED_SAMPLE_COUNT = 1 << 16;

    private static final int BASE_OFFSET_PRESENT = 0x1;
    static final int DESCRIPTION_INDEX_PRESENT = 0x2;
    private static final int DEFAULT_DURATION_PRESENT = 0x8;
    private static final int DEFAULT_SIZE_PRESENT = 0x10;
    private static final int DEFAULT_FLAGS_PRESENT = 0x20;
    static final int BASE_IS_MOOF = 0x20000;

    static final int DATA_OFFSET_PRESENT = 0x1;
    private static final int FIRST_FLAGS_PRESENT = 0x4;
    private static final int DURATION_PRESENT = 0x100;
    private static final int SIZE_PRESENT = 0x200;
    private static final int FLAGS_PRESENT = 0x400;
    private static final int TIME_OFFSET_PRESENT = 0x800;
    static final int SAMPLE_FIELDS = DURATION_PRESENT | SIZE_PRESENT | FLAGS_PRESENT | TIME_OFFSET_PRESENT;

    static final int VERSION_1 = 1 << 24;
    private static final int NON_SYNC_SAMPLE = 0x10000;

    /** The header of an empty {@code free} box. */
    private static final long PADDING_BOX = 0x00000008_66726565L;

    private final Mp4Movie movie;
    private final List<Sample> videoSamples = new ArrayList<>();
    private final List<VideoRun> videoRuns = new ArrayList<>();
    private final boolean shouldListSamples;
    private long fileOffset;
    private @Nullable Mp4Box videoTrack;
    private int runCount;
    private boolean hasImplicitOffsets;
    private long dataEnd = Long.MIN_VALUE;
    private long nextDataOffset;
    private boolean hasVideoSample;
    private boolean startsWithKeyFrame;
    private boolean isRewritten;

    /**
     * @param fileOffset the offset of {@code box} in the file that its absolute offsets refer to, or -1 if unknown
     * @throws java.nio.BufferUnderflowException if a box is too short for its fields
     */
    Mp4Fragment(Mp4Box box, long fileOffset, Mp4Movie movie, boolean shouldListSamples) {
        this.movie = movie;
        this.fileOffset = fileOffset;
        this.shouldListSamples = shouldListSamples;
        this.startsWithKeyFrame = movie.getVideoTrackId() == 0;
        for (Mp4Box track : box.findBoxes("traf")) {
            for (Mp4Box trackHeader : track.findBoxes("tfhd")) {
                parseTrack(track, trackHeader, box.bytes().limit());
            }
        }
    }

    /** Returns -1 if {@code track} has no {@code tfdt} box. */
    static long readDecodeTime(Mp4Box track) {
        List<Mp4Box> boxes = track.findBoxes("tfdt");
        if (boxes.isEmpty()) {
            return -1;
        }
        ByteBuffer body = boxes.get(0).getBody();
        return (body.getInt() & VERSION_1) != 0 ? body.getLong() : Integer.toUnsignedLong(body.getInt());
    }

    List<VideoRun> getVideoRuns() {
        return videoRuns;
    }

    boolean hasSamples() {
        return dataEnd != Long.MIN_VALUE;
    }

    long getDataEnd() {
        return dataEnd;
    }

    boolean hasVideoSample() {
        return hasVideoSample;
    }

    boolean startsWithKeyFrame() {
        return startsWithKeyFrame;
    }

    /** Is empty without {@code shouldListSamples}. */
    List<Sample> getVideoSamples() {
        return videoSamples;
    }

    /** Returns the {@code traf} box that has all video samples, or null. */
    @Nullable
    Mp4Box getVideoTrack() {
        return videoTrack;
    }

    /** Returns whether the offset of a run follows from the samples of the run before it. */
    boolean hasImplicitOffsets() {
        return hasImplicitOffsets;
    }

    boolean isRewritten() {
        return isRewritten;
    }

    private void parseTrack(Mp4Box track, Mp4Box trackHeader, int fragmentBoxBytes) {
        List<Mp4Box> runs = track.findBoxes("trun");
        ByteBuffer body = trackHeader.getBody();
        int flags = body.getInt();
        int trackId = body.getInt();
        long base = (flags & BASE_IS_MOOF) != 0 ? 0 : nextDataOffset;
        if ((flags & BASE_OFFSET_PRESENT) != 0) {
            long absoluteBase = body.getLong();
            if (runCount == 0 && !runs.isEmpty() && pointsBehindBox(runs.get(0), fragmentBoxBytes)) {
                // This also holds after the loss of bytes, of which a scanner that has resumed knows nothing.
                fileOffset = absoluteBase;
            }
            base = fileOffset < 0 ? 0 : absoluteBase - fileOffset;
        }
        hasImplicitOffsets |= runCount > 0 && (flags & (BASE_IS_MOOF | BASE_OFFSET_PRESENT)) == 0;
        SampleDefaults defaults = movie.defaultsByTrackId().getOrDefault(trackId, new SampleDefaults(0, 0, 0));
        readField(body, flags, DESCRIPTION_INDEX_PRESENT, 0);
        defaults = new SampleDefaults(
                readField(body, flags, DEFAULT_DURATION_PRESENT, defaults.duration()),
                readField(body, flags, DEFAULT_SIZE_PRESENT, defaults.size()),
                (int) readField(body, flags, DEFAULT_FLAGS_PRESENT, defaults.flags()));
        nextDataOffset = base;
        if (trackId == movie.getVideoTrackId()) {
            videoTrack = hasVideoSample ? null : track;
        }
        for (Mp4Box run : runs) {
            parseRun(run.getBody(), base, defaults, trackId);
        }
        if ((flags & BASE_OFFSET_PRESENT) != 0 && trackHeader.getHeaderBytes() == Mp4Box.HEADER_BYTES) {
            removeAbsoluteBase(trackHeader, runs, base);
        }
    }

    /** Returns whether the first sample is at the start of the {@code mdat} box if the base is the {@code moof} box. */
    private static boolean pointsBehindBox(Mp4Box run, int fragmentBoxBytes) {
        ByteBuffer body = run.getBody();
        int flags = body.getInt();
        body.getInt();
        return (flags & DATA_OFFSET_PRESENT) != 0 && body.getInt() == fragmentBoxBytes + Mp4Box.HEADER_BYTES;
    }

    private void parseRun(ByteBuffer run, long base, SampleDefaults defaults, long trackId) {
        boolean isVideo = trackId == movie.getVideoTrackId();
        boolean hasKeyFrame = false;
        int flags = run.getInt();
        long sampleCount = Integer.toUnsignedLong(run.getInt());
        if ((flags & DATA_OFFSET_PRESENT) != 0) {
            nextDataOffset = base + run.getInt();
        }
        long firstFlags = readField(run, flags, FIRST_FLAGS_PRESENT, defaults.flags());
        runCount++;
        boolean isListed = isVideo && shouldListSamples && videoSamples.size() + sampleCount <= MAX_LISTED_SAMPLE_COUNT;
        boolean visitsSamples = (flags & SAMPLE_FIELDS) != 0 || isListed;
        for (long index = 0; visitsSamples && index < sampleCount; index++) {
            long duration = readField(run, flags, DURATION_PRESENT, defaults.duration());
            long size = readField(run, flags, SIZE_PRESENT, defaults.size());
            long sampleFlags = readField(run, flags, FLAGS_PRESENT, index == 0 ? firstFlags : defaults.flags());
            firstFlags = index == 0 ? sampleFlags : firstFlags;
            long timeOffset = readField(run, flags, TIME_OFFSET_PRESENT, 0);
            if (isListed) {
                videoSamples.add(new Sample(nextDataOffset, size, duration, (int) sampleFlags, (int) timeOffset));
            }
            nextDataOffset += size;
            hasKeyFrame |= (sampleFlags & NON_SYNC_SAMPLE) == 0;
        }
        if (!visitsSamples) {
            nextDataOffset += sampleCount * defaults.size();
        }
        if (sampleCount > 0) {
            dataEnd = Math.max(dataEnd, nextDataOffset);
            if (movie.videoTrackIds().contains(trackId)) {
                videoRuns.add(new VideoRun(trackId, sampleCount, hasKeyFrame || (firstFlags & NON_SYNC_SAMPLE) == 0));
            }
            if (isVideo && !hasVideoSample) {
                hasVideoSample = true;
                startsWithKeyFrame = (firstFlags & NON_SYNC_SAMPLE) == 0;
            }
        }
    }

    /** Makes the offsets of a track relative to the {@code moof} box. A padding box keeps all sizes as they are. */
    private void removeAbsoluteBase(Mp4Box trackHeader, List<Mp4Box> runs, long base) {
        for (Mp4Box run : runs) {
            ByteBuffer body = run.getBody();
            if ((body.getInt(0) & DATA_OFFSET_PRESENT) != 0) {
                body.putInt(8, (int) (body.getInt(8) + base));
            }
        }
        ByteBuffer body = trackHeader.getBody();
        byte[] laterFields = new byte[body.limit() - 2 * Long.BYTES];
        body.get(2 * Long.BYTES, laterFields);
        body.putInt(0, (body.getInt(0) & ~BASE_OFFSET_PRESENT) | BASE_IS_MOOF);
        body.position(Long.BYTES).put(laterFields).putLong(PADDING_BOX);
        trackHeader.bytes().putInt(0, trackHeader.bytes().limit() - Long.BYTES);
        isRewritten = true;
    }

    private static long readField(ByteBuffer bytes, int flags, int presenceFlag, long defaultValue) {
        return (flags & presenceFlag) == 0 ? defaultValue : Integer.toUnsignedLong(bytes.getInt());
    }
}
