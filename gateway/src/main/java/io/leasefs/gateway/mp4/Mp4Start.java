package io.leasefs.gateway.mp4;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import io.leasefs.gateway.mp4.Mp4Boxes.UnindexableException;
import io.leasefs.gateway.mp4.Mp4Index.Fragment;
import io.leasefs.gateway.mp4.Mp4Track.Samples;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.TreeMap;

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
        Mp4Track track = index.getTracks().getFirst();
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
        } catch (UnindexableException _) {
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
            throws IOException, UnindexableException {
        List<Mp4Track> tracks = index.getTracks();
        ByteBuffer keyBox = readBox(keySamples.fragmentOffset(), file);
        Mp4Track keyTrack = tracks.getFirst();
        ByteBuffer keyFragment = Mp4Boxes.getChild(keyBox, "moof");
        long keyTime = keyTrack.removeLeadingSamples(
                keyFragment, (double) keyTrack.findKeyFrameTime(keyFragment, keyTrack.convertToTrackTime(seconds)));
        if (keyTime == keySamples.startTime()) {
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
        var boxes = new TreeMap<Long, ByteBuffer>();
        boxes.put(keySamples.fragmentOffset(), keyBox);
        for (long offset : offsets) {
            if (!boxes.containsKey(offset)
                    && boxes.values().stream().mapToInt(ByteBuffer::limit).sum() < MAX_TRIMMED_BYTES) {
                boxes.put(offset, readBox(offset, file));
            }
        }
        var trimmedBoxes = ImmutableSortedMap.<Long, ByteString>naturalOrder();
        for (var box : boxes.entrySet()) {
            for (Mp4Track track : tracks.subList(1, tracks.size())) {
                track.removeLeadingSamples(
                        Mp4Boxes.getChild(box.getValue(), "moof"),
                        (keySeconds - track.shiftSeconds()) * track.timescale());
            }
            trimmedBoxes.put(box.getKey(), ByteString.copyFrom(box.getValue()));
        }
        return trimmedBoxes.buildOrThrow();
    }

    private static ByteBuffer readBox(long offset, Mp4Indexer.FileReader file)
            throws IOException, UnindexableException {
        ByteBuffer headerBytes = ByteBuffer.allocate(Mp4Boxes.MAX_HEADER_BYTES);
        file.readBytes(offset, headerBytes);
        // The scan has checked the size of this box.
        ByteBuffer box = ByteBuffer.allocate(
                (int) Mp4Boxes.parseHeader(headerBytes.flip()).boxBytes());
        file.readBytes(offset, box);
        return box.flip();
    }

    private static long getOffset(Fragment fragment) {
        return fragment.samples().getFirst().fragmentOffset();
    }

    private static double toSeconds(Mp4Index index, Samples samples, long time) {
        Mp4Track track = index.getTracks().stream()
                .filter(candidate -> candidate.id() == samples.trackId())
                .findFirst()
                .orElseThrow();
        return (double) time / track.timescale() + track.shiftSeconds();
    }
}
