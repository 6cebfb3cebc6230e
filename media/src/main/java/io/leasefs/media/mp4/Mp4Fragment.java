package io.leasefs.media.mp4;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** A {@code moof} box. Offsets count from its start. */
public final class Mp4Fragment {
    private final List<TrackFragment> tracks = new ArrayList<>();

    /**
     * Parses {@code box}.
     *
     * @param fileOffset the offset of {@code box} in the file that its absolute offsets refer to, or -1 if unknown
     */
    public Mp4Fragment(Mp4Box box, long fileOffset, Mp4Movie movie) throws MalformedMp4Exception {
        List<Mp4Box> trackBoxes = box.findBoxes("traf");
        long fragmentOffset = trackBoxes.isEmpty()
                ? fileOffset
                : findOwnOffset(box, trackBoxes.get(0), movie).orElse(fileOffset);
        long endOffset = 0;
        for (Mp4Box trackBox : trackBoxes) {
            var track = new TrackFragment(trackBox, movie, endOffset, fragmentOffset);
            tracks.add(track);
            endOffset = track.getEndOffset();
        }
    }

    public List<TrackFragment> getTracks() {
        return tracks;
    }

    /** Returns the {@code traf} boxes that have samples of {@code trackId}. */
    public List<TrackFragment> findTracks(long trackId) {
        return tracks.stream()
                .filter(track -> track.getTrack().id() == trackId && track.getSampleCount() > 0)
                .toList();
    }

    /** Returns the end of the last sample. */
    OptionalLong getDataEndOffset() {
        return tracks.stream()
                .flatMap(track -> track.getRuns().stream())
                .filter(run -> run.getSampleCount() > 0)
                .mapToLong(TrackRun::getEndOffset)
                .max();
    }

    /** Returns whether the offset of a track's samples follows from the samples of the track before it. */
    boolean hasImplicitOffsets() {
        return tracks.stream().skip(1).anyMatch(TrackFragment::hasImplicitBase);
    }

    /** Rewrites the box in place, and returns whether that has changed it. */
    boolean removeAbsoluteOffsets() {
        boolean hasChanged = false;
        for (TrackFragment track : tracks) {
            hasChanged |= track.removeAbsoluteOffsets();
        }
        return hasChanged;
    }

    /**
     * If the first sample lies at the start of the {@code mdat} box when the base is the {@code moof} box, the absolute base is the offset of
     * that box. This also holds after a loss of bytes, which makes the offset in the input meaningless.
     */
    private static OptionalLong findOwnOffset(Mp4Box box, Mp4Box firstTrack, Mp4Movie movie)
            throws MalformedMp4Exception {
        var track = new TrackFragment(firstTrack, movie, 0, -1);
        boolean isBaseFragment = track.hasAbsoluteOffsets()
                && !track.getRuns().isEmpty()
                && track.getRuns().get(0).getStartOffset() == box.bytes().limit() + Mp4Box.HEADER_BYTES;
        return isBaseFragment ? OptionalLong.of(track.getAbsoluteBase()) : OptionalLong.empty();
    }
}
