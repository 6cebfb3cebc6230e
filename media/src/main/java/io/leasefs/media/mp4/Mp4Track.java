package io.leasefs.media.mp4;

import io.leasefs.media.codec.Codec;

/**
 * What the {@code moov} box states about one track.
 *
 * @param codec {@link Codec#UNKNOWN} unless the track is video
 * @param shiftSeconds what the edit list adds to the track's times, which makes them comparable with those of another track
 */
public record Mp4Track(long id, Codec codec, long timescale, double shiftSeconds, SampleDefaults defaults) {
    /** The values of a sample whose run does not list them. */
    public record SampleDefaults(long duration, long size, long flags) {
        static final SampleDefaults NONE = new SampleDefaults(0, 0, 0);
    }

    private static final long VIDEO_HANDLER = 0x76696465;

    /** Tools print times in microseconds, and such a time of a key frame must select that frame. */
    private static final double TOLERANCE_SECONDS = 1e-6;

    static Mp4Track parseTrack(Mp4Box track, Mp4Box movie) throws MalformedMp4Exception {
        long id = getFieldAfterTimes(track.getBox("tkhd"));
        long timescale = getFieldAfterTimes(track.getBox("mdia", "mdhd"));
        var defaults = SampleDefaults.NONE;
        for (Mp4Box extension : movie.findBoxes("mvex", "trex")) {
            if (extension.getField(4) == id) {
                defaults = new SampleDefaults(extension.getField(12), extension.getField(16), extension.getField(20));
            }
        }
        Codec codec =
                track.getBox("mdia", "hdlr").getField(8) == VIDEO_HANDLER ? parseVideoCodec(track) : Codec.UNKNOWN;
        return new Mp4Track(id, codec, timescale, parseShiftSeconds(track, timescale, movie), defaults);
    }

    /** Converts a time of the file, as a player shows it, to a presentation time of this track. */
    public double convertToTrackTime(double fileSeconds) {
        return (fileSeconds + TOLERANCE_SECONDS - shiftSeconds) * timescale;
    }

    private static Codec parseVideoCodec(Mp4Box track) throws MalformedMp4Exception {
        for (Mp4Box descriptions : track.findBoxes("mdia", "minf", "stbl", "stsd")) {
            // The first entry follows the version, the flags and the entry count.
            descriptions.checkBodyBytes(Long.BYTES + Mp4Box.HEADER_BYTES);
            return Codec.fromVideoTrackName(
                    new Mp4Box(descriptions.getBody().slice(Long.BYTES, Mp4Box.HEADER_BYTES)).getType());
        }
        return Codec.OTHER_VIDEO;
    }

    /** Returns the duration of the leading empty edits, minus the time at which the first other edit starts in the track. */
    private static double parseShiftSeconds(Mp4Box track, long timescale, Mp4Box movie) {
        try {
            Mp4Box edits = track.getBox("edts", "elst");
            double movieTimescale = (double) getFieldAfterTimes(movie.getBox("mvhd"));
            int timeBytes = edits.hasLongTimes() ? Long.BYTES : Integer.BYTES;
            double shiftSeconds = 0;
            for (int count = 0; count < edits.getField(4); count++) {
                int index = 8 + count * (2 * timeBytes + Integer.BYTES);
                long mediaTime = edits.getTimeField(index + timeBytes);
                // An empty edit has the time -1.
                if ((edits.hasLongTimes() ? mediaTime : (int) mediaTime) >= 0) {
                    shiftSeconds -= (double) mediaTime / timescale;
                    break;
                }
                shiftSeconds += edits.getTimeField(index) / movieTimescale;
            }
            return Double.isFinite(shiftSeconds) ? shiftSeconds : 0;
        } catch (MalformedMp4Exception error) {
            // The edit list is optional.
            return 0;
        }
    }

    private static long getFieldAfterTimes(Mp4Box box) throws MalformedMp4Exception {
        return box.getField(box.hasLongTimes() ? 20 : 12);
    }
}
