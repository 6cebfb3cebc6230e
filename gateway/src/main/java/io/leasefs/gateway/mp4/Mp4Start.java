package io.leasefs.gateway.mp4;

import com.google.common.collect.ImmutableSortedMap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.leasefs.gateway.mp4.Mp4Index.Fragment;
import io.leasefs.gateway.mp4.Mp4Index.Samples;
import io.leasefs.media.mp4.MalformedMp4Exception;
import io.leasefs.media.mp4.Mp4Box;
import io.leasefs.media.mp4.Mp4Fragment;
import io.leasefs.media.mp4.Mp4Track;
import io.leasefs.media.mp4.Sample;
import io.leasefs.media.mp4.TrackFragment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Where a response continues after the header, so that all tracks start at one key frame of the first track.
 *
 * @param trimmedBoxes moof boxes without their samples before the key frame, by the offset of the stored box of the same size
 */
public record Mp4Start(long offset, ImmutableSortedMap<Long, ByteString> trimmedBoxes) {
    /** No further box is trimmed once the trimmed ones have this size. */
    private static final int MAX_TRIMMED_BYTES = 1 << 20;

    /** Selects the last key frame at or before {@code seconds}, or the whole file if no fragment has one. */
    public static Mp4Start findStart(Mp4Index index, double seconds, Mp4Indexer.FileReader file) throws IOException {
        Mp4Track track = index.getMovie().tracks().getFirst();
        long keyFragmentOffset = index.findOffset(seconds);
        Samples keySamples = index.listSamples(track).stream()
                .filter(samples -> samples.fragmentOffset() == keyFragmentOffset
                        && samples.hasKeyFrameUntil(track.convertToTrackTime(seconds)))
                .findFirst()
                .orElse(null);
        if (keySamples == null) {
            return new Mp4Start(index.getHeaderLength(), ImmutableSortedMap.of());
        }
        long offset = findFirstOffset(index, keySamples);
        try {
            return new Mp4Start(offset, trimFragments(index, offset, keySamples, seconds, file));
        } catch (MalformedMp4Exception _) {
            // A malformed fragment is sent as it is stored.
            return new Mp4Start(offset, ImmutableSortedMap.of());
        }
    }

    /**
     * If each track has its own moof box, those of the same interval can precede {@code keySamples}. The box of the previous
     * interval can overlap this one by a sample, so the middle of a box decides.
     */
    private static long findFirstOffset(Mp4Index index, Samples keySamples) {
        long offset = keySamples.fragmentOffset();
        double startSeconds = toSeconds(index, keySamples, keySamples.startTime());
        for (Fragment fragment : index.getFragments().reverse()) {
            if (getOffset(fragment) < offset) {
                if (fragment.samples().stream()
                        .anyMatch(samples -> samples.trackId() == keySamples.trackId()
                                || toSeconds(index, samples, (samples.startTime() + samples.endTime()) / 2)
                                        < startSeconds)) {
                    break;
                }
                offset = getOffset(fragment);
            }
        }
        return offset;
    }

    private static ImmutableSortedMap<Long, ByteString> trimFragments(
            Mp4Index index, long firstOffset, Samples keySamples, double seconds, Mp4Indexer.FileReader file)
            throws IOException, MalformedMp4Exception {
        List<Mp4Track> tracks = index.getMovie().tracks();
        Mp4Box keyBox = readBox(keySamples.fragmentOffset(), file);
        Mp4Track keyTrack = tracks.getFirst();
        long keyTime = removeLeadingSamples(
                new Mp4Fragment(keyBox, keySamples.fragmentOffset(), index.getMovie()),
                keyTrack,
                sample -> sample.getPresentationTime() <= keyTrack.convertToTrackTime(seconds));
        if (keyTime < 0 || keyTime == keySamples.startTime()) {
            return ImmutableSortedMap.of();
        }
        double keySeconds = toSeconds(index, keySamples, keyTime);
        List<Long> offsets = index.getFragments().stream()
                .filter(fragment -> getOffset(fragment) >= firstOffset
                        && fragment.samples().stream()
                                .anyMatch(samples -> toSeconds(index, samples, samples.startTime()) < keySeconds))
                .limit(tracks.size())
                .map(Mp4Start::getOffset)
                .toList();
        var boxes = new TreeMap<Long, Mp4Box>();
        boxes.put(keySamples.fragmentOffset(), keyBox);
        for (long offset : offsets) {
            if (!boxes.containsKey(offset)
                    && boxes.values().stream().mapToLong(Mp4Box::getSize).sum() < MAX_TRIMMED_BYTES) {
                boxes.put(offset, readBox(offset, file));
            }
        }
        var trimmedBoxes = ImmutableSortedMap.<Long, ByteString>naturalOrder();
        for (var box : boxes.entrySet()) {
            var fragment = new Mp4Fragment(box.getValue(), box.getKey(), index.getMovie());
            for (Mp4Track track : tracks.subList(1, tracks.size())) {
                double maxTime = (keySeconds - track.shiftSeconds()) * track.timescale();
                removeLeadingSamples(fragment, track, sample -> sample.time() <= maxTime);
            }
            trimmedBoxes.put(box.getKey(), ByteString.copyFrom(box.getValue().bytes()));
        }
        return trimmedBoxes.buildOrThrow();
    }

    /** Removes the track's samples before the last key frame that {@code isEarlyEnough}, and returns its decoding time, or else -1. */
    @CanIgnoreReturnValue
    private static long removeLeadingSamples(Mp4Fragment fragment, Mp4Track track, Predicate<Sample> isEarlyEnough)
            throws MalformedMp4Exception {
        List<TrackFragment> parts = fragment.findTracks(track.id());
        List<Sample> keyFrames = parts.isEmpty()
                ? List.of()
                : parts.getFirst().listSamples().stream()
                        .filter(Sample::isKeyFrame)
                        .filter(isEarlyEnough)
                        .toList();
        return !keyFrames.isEmpty() && parts.getFirst().tryRemoveSamplesBefore(keyFrames.getLast())
                ? keyFrames.getLast().time()
                : -1;
    }

    private static Mp4Box readBox(long offset, Mp4Indexer.FileReader file) throws IOException, MalformedMp4Exception {
        ByteBuffer header = ByteBuffer.allocate(Mp4Box.MAX_HEADER_BYTES);
        file.readBytes(offset, header);
        // The scan has checked the size of this box.
        ByteBuffer box =
                ByteBuffer.allocate((int) Mp4Box.parseHeader(header.flip()).getSize());
        file.readBytes(offset, box);
        return new Mp4Box(box.flip());
    }

    private static long getOffset(Fragment fragment) {
        return fragment.samples().getFirst().fragmentOffset();
    }

    private static double toSeconds(Mp4Index index, Samples samples, long time) {
        Mp4Track track = index.getMovie().getTrack(samples.trackId());
        return (double) time / track.timescale() + track.shiftSeconds();
    }
}
