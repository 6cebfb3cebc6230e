package io.leasefs.media.mp4;

import io.leasefs.media.codec.Codec;
import io.leasefs.media.mp4.Mp4Track.SampleDefaults;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What the fragments of an MP4 depend on in its {@code moov} box.
 *
 * @param tracks the video tracks first
 * @param hasSamples whether the box has listed samples itself
 */
public record Mp4Movie(List<Mp4Track> tracks, boolean hasSamples) {
    static final Mp4Movie UNKNOWN = new Mp4Movie(List.of(), false);

    /** In each of these boxes, the entry count follows the version and the flags. */
    private static final List<String> SAMPLE_TABLES = List.of("stts", "ctts", "stsc", "stss", "stco", "co64");

    /** These have another field before it. */
    private static final List<String> LONG_SAMPLE_TABLES = List.of("stsz", "stz2", "sbgp");

    private static final int MAX_TRACK_COUNT = 256;

    /** Also empties the sample tables in {@code box}, without changing any size, so that it can be the header of another file. */
    public static Mp4Movie parseMovie(Mp4Box box) throws MalformedMp4Exception {
        List<Mp4Box> trackBoxes = box.findBoxes("trak");
        if (box.findBoxes("mvex").isEmpty()) {
            throw new MalformedMp4Exception("the moov box announces no fragments");
        }
        if (trackBoxes.size() > MAX_TRACK_COUNT) {
            throw new MalformedMp4Exception(
                    "a moov box has %d tracks, at most %d are allowed".formatted(trackBoxes.size(), MAX_TRACK_COUNT));
        }
        var tracks = new ArrayList<Mp4Track>();
        boolean hasSamples = false;
        for (Mp4Box track : trackBoxes) {
            tracks.add(Mp4Track.parseTrack(track, box));
            for (Mp4Box tables : track.findBoxes("mdia", "minf", "stbl")) {
                hasSamples |= clearCounts(tables, SAMPLE_TABLES, 4);
                clearCounts(tables, LONG_SAMPLE_TABLES, 8);
            }
        }
        if (tracks.stream().map(Mp4Track::id).distinct().count() < tracks.size()) {
            throw new MalformedMp4Exception("two tracks have the same id");
        }
        tracks.sort(Comparator.comparing(track -> !track.codec().isVideo()));
        return new Mp4Movie(List.copyOf(tracks), hasSamples);
    }

    /** Returns a track without defaults if the movie lacks {@code trackId}. */
    public Mp4Track getTrack(long trackId) {
        return tracks.stream()
                .filter(track -> track.id() == trackId)
                .findFirst()
                .orElseGet(() -> new Mp4Track(trackId, Codec.UNKNOWN, 0, 0, SampleDefaults.NONE));
    }

    /** Returns whether a count was not 0. */
    private static boolean clearCounts(Mp4Box tables, List<String> types, int countIndex) throws MalformedMp4Exception {
        boolean hadEntries = false;
        for (String type : types) {
            for (Mp4Box table : tables.findBoxes(type)) {
                hadEntries |= table.getField(countIndex) > 0;
                table.setField(countIndex, 0);
            }
        }
        return hadEntries;
    }
}
