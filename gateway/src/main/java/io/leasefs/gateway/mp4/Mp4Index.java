package io.leasefs.gateway.mp4;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import io.leasefs.media.mp4.Mp4Movie;
import io.leasefs.media.mp4.Mp4Track;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;

/** The complete fragments in a prefix of a fragmented MP4 file. */
public final class Mp4Index {
    private static final int MAX_REFERENCE_COUNT = 0xFFFF;
    private static final long MAX_REFERENCE_DURATION = 0xFFFF_FFFFL;
    private static final int SIDX_HEADER_BYTES = 40;
    private static final int REFERENCE_BYTES = 12;
    private static final int VERSION_1 = 1 << 24;
    private static final int STARTS_WITH_KEY_FRAME = 0x9000_0000;

    static final long NO_KEY_FRAME = Long.MAX_VALUE;

    record Fragment(long endOffset, List<Samples> samples) {}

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

    private final Mp4Movie movie;
    private final long headerLength;
    private final ByteString emptiedMovie;
    private final ImmutableList<Fragment> fragments;

    Mp4Index(Mp4Movie movie, long headerLength, ByteString emptiedMovie, ImmutableList<Fragment> fragments) {
        this.emptiedMovie = emptiedMovie;
        this.movie = movie;
        this.headerLength = headerLength;
        this.fragments = fragments;
    }

    /** Returns the offset after the moov box. */
    public long getHeaderLength() {
        return headerLength;
    }

    /** Returns whether the moov box lists samples. Their offsets are absolute, so no box may be inserted before them. */
    public boolean hasSamplesInHeader() {
        return !emptiedMovie.isEmpty();
    }

    /** Returns the bytes that replace the end of the header if its samples are omitted. They are empty without samples. */
    public ByteString getEmptiedMovie() {
        return emptiedMovie;
    }

    /** Returns the offset after the last fragment. */
    public long getEndOffset() {
        return fragments.isEmpty() ? headerLength : fragments.getLast().endOffset();
    }

    /** Returns the offset of the last fragment that has a key frame that is presented at or before {@code seconds}. */
    public long findOffset(double seconds) {
        Mp4Track track = movie.tracks().getFirst();
        return listSamples(track).stream()
                .filter(samples -> samples.hasKeyFrameUntil(track.convertToTrackTime(seconds)))
                .mapToLong(Samples::fragmentOffset)
                .reduce(headerLength, Math::max);
    }

    /** Returns the time, as a player shows it, of the first key frame in the last fragment that has one. */
    public OptionalDouble findLastKeyFrameSeconds() {
        Mp4Track track = movie.tracks().getFirst();
        return listSamples(track).stream()
                .filter(samples -> samples.firstKeyFrameTime() != NO_KEY_FRAME)
                .mapToDouble(samples -> (double) samples.firstKeyFrameTime() / track.timescale() + track.shiftSeconds())
                .max();
    }

    /**
     * Returns sidx boxes for insertion after the moov box, which cover the file up to {@link #getEndOffset}. They list every
     * fragment of every track, because ffmpeg's demuxer, which Chromium uses too, skips unlisted ones after a seek.
     */
    public ByteBuffer encodeSegmentIndex() {
        ByteBuffer boxes = ByteBuffer.allocate(movie.tracks().stream()
                .map(this::listSamples)
                .mapToInt(allSamples -> SIDX_HEADER_BYTES
                                * countReferencesByFirstIndex(allSamples).size()
                        + REFERENCE_BYTES * allSamples.size())
                .sum());
        movie.tracks().forEach(track -> encodeTrack(track, boxes));
        return boxes.flip();
    }

    Mp4Movie getMovie() {
        return movie;
    }

    ImmutableList<Fragment> getFragments() {
        return fragments;
    }

    Mp4Index truncateTo(long length) {
        return new Mp4Index(
                movie,
                headerLength,
                emptiedMovie,
                fragments.stream()
                        .takeWhile(fragment -> fragment.endOffset() <= length)
                        .collect(ImmutableList.toImmutableList()));
    }

    private void encodeTrack(Mp4Track track, ByteBuffer boxes) {
        List<Samples> allSamples = listSamples(track);
        int count = allSamples.size();
        long[] times = listSeekTimes(allSamples);
        Map<Integer, Integer> referenceCountsByFirstIndex = countReferencesByFirstIndex(allSamples);
        for (int index = 0; index < count; index++) {
            Samples samples = allSamples.get(index);
            Integer referenceCount = referenceCountsByFirstIndex.get(index);
            if (referenceCount != null) {
                int boxBytes = SIDX_HEADER_BYTES + REFERENCE_BYTES * referenceCount;
                long firstOffset = boxes.remaining() - boxBytes + samples.fragmentOffset() - headerLength;
                boxes.putInt(boxBytes)
                        .put("sidx".getBytes(ISO_8859_1))
                        .putInt(VERSION_1)
                        .putInt((int) track.id())
                        .putInt((int) track.timescale())
                        .putLong(times[index])
                        .putLong(firstOffset)
                        .putInt(referenceCount);
            }
            long endOffset = index + 1 < count ? allSamples.get(index + 1).fragmentOffset() : getEndOffset();
            boxes.putInt(Math.clamp(endOffset - samples.fragmentOffset(), 0, Integer.MAX_VALUE))
                    .putInt((int) Math.clamp(times[index + 1] - times[index], 0, MAX_REFERENCE_DURATION))
                    .putInt(samples.startsWithKeyFrame() ? STARTS_WITH_KEY_FRAME : 0);
        }
    }

    /**
     * Divides the references of one track into boxes. A box also ends at a size or duration that exceeds its field, because a
     * reader sums those fields to locate the later fragments.
     */
    private static Map<Integer, Integer> countReferencesByFirstIndex(List<Samples> allSamples) {
        long[] times = listSeekTimes(allSamples);
        var countsByFirstIndex = new HashMap<Integer, Integer>();
        int firstIndex = 0;
        for (int index = 1; index <= allSamples.size(); index++) {
            if (index == allSamples.size()
                    || index - firstIndex == MAX_REFERENCE_COUNT
                    || allSamples.get(index).fragmentOffset()
                                    - allSamples.get(index - 1).fragmentOffset()
                            > Integer.MAX_VALUE
                    || times[index] - times[index - 1] > MAX_REFERENCE_DURATION) {
                countsByFirstIndex.put(firstIndex, index - firstIndex);
                firstIndex = index;
            }
        }
        return countsByFirstIndex;
    }

    /**
     * The duration of a fragment that starts with a key frame extends to the next fragment with a key frame, so that a
     * seek never selects a fragment without one.
     */
    private static long[] listSeekTimes(List<Samples> allSamples) {
        long[] times = new long[allSamples.size() + 1];
        times[allSamples.size()] =
                allSamples.isEmpty() ? 0 : allSamples.getLast().endTime();
        for (int index = allSamples.size() - 1; index >= 0; index--) {
            Samples samples = allSamples.get(index);
            times[index] = samples.startsWithKeyFrame() ? samples.startTime() : times[index + 1];
        }
        return times;
    }

    List<Samples> listSamples(Mp4Track track) {
        return fragments.stream()
                .flatMap(fragment -> fragment.samples().stream())
                .filter(samples -> samples.trackId() == track.id())
                .toList();
    }
}
