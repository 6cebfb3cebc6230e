package io.leasefs.media.mp4;

import static io.leasefs.media.mp4.Mp4Box.VERSION_1;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides a fragment at the last key frame inside it. Both files get the whole {@code mdat} box, each with its own
 * {@code moof} box. The first file keeps the samples of all other tracks.
 *
 * @param firstBody replaces the body of the {@code moof} box in the first file. If it is empty, that box cannot be changed in
 *     place, and the first file has the second one's frames too.
 * @param secondBox lists the video from the key frame on
 */
record Mp4FragmentSplit(ByteString firstBody, ByteString secondBox, Sample keyFrame) {
    private static final int RUN_PREFIX_BYTES = 3 * Integer.BYTES;
    private static final int SAMPLE_BYTES = 4 * Integer.BYTES;

    /** Returns null unless the samples of {@code trackId} are one unencrypted {@code traf} box with a key frame after its start. */
    static @Nullable Mp4FragmentSplit splitFragment(Mp4Box box, Mp4Fragment fragment, long trackId)
            throws MalformedMp4Exception {
        List<TrackFragment> tracks = fragment.findTracks(trackId);
        if (tracks.size() != 1) {
            return null;
        }
        TrackFragment track = tracks.get(0);
        List<Sample> samples = track.listSamples();
        int keyFrameIndex = samples.size() - 1;
        while (keyFrameIndex > 0 && !samples.get(keyFrameIndex).isKeyFrame()) {
            keyFrameIndex--;
        }
        if (keyFrameIndex <= 0
                || samples.size() < track.getSampleCount()
                || track.isEncrypted()
                || samples.stream()
                        .anyMatch(sample -> sample.offset() < box.bytes().limit())) {
            return null;
        }
        Sample keyFrame = samples.get(keyFrameIndex);
        ByteString secondBox = createSecondBox(box, track, samples.subList(keyFrameIndex, samples.size()));
        if (fragment.hasImplicitOffsets()) {
            return new Mp4FragmentSplit(ByteString.EMPTY, secondBox, keyFrame);
        }
        track.removeSamplesFrom(keyFrame);
        return new Mp4FragmentSplit(ByteString.copyFrom(box.getBody()), secondBox, keyFrame);
    }

    private static ByteString createSecondBox(Mp4Box box, TrackFragment track, List<Sample> samples)
            throws MalformedMp4Exception {
        ByteString sequence = ByteString.copyFrom(box.findBoxes("mfhd").stream()
                .map(header -> ByteString.copyFrom(header.bytes().duplicate()))
                .toList());
        ByteString trackPrefix = createTrackHeader(track.getBox().getBox("tfhd"))
                .concat(track.hasStartTime() ? createDecodeTime(samples.get(0).time()) : ByteString.EMPTY);
        List<List<Sample>> runs = groupContiguousSamples(samples);
        int boxBytes = 2 * Mp4Box.HEADER_BYTES
                + sequence.size()
                + trackPrefix.size()
                + (Mp4Box.HEADER_BYTES + RUN_PREFIX_BYTES) * runs.size()
                + SAMPLE_BYTES * samples.size();
        int version = samples.stream().anyMatch(sample -> sample.timeOffset() < 0) ? VERSION_1 : 0;
        ByteString runBoxes = ByteString.copyFrom(runs.stream()
                .map(run -> createRun(run, version, boxBytes - box.bytes().limit()))
                .toList());
        return createBox("moof", sequence.concat(createBox("traf", trackPrefix.concat(runBoxes))));
    }

    static List<List<Sample>> groupContiguousSamples(List<Sample> samples) {
        var runs = new ArrayList<List<Sample>>();
        int startIndex = 0;
        for (int index = 1; index <= samples.size(); index++) {
            Sample previous = samples.get(index - 1);
            if (index == samples.size() || samples.get(index).offset() != previous.offset() + previous.size()) {
                runs.add(samples.subList(startIndex, index));
                startIndex = index;
            }
        }
        return runs;
    }

    static ByteString createRun(List<Sample> samples, int version, int offsetShift) {
        ByteBuffer run = ByteBuffer.allocate(RUN_PREFIX_BYTES + SAMPLE_BYTES * samples.size());
        run.putInt(version | TrackRun.DATA_OFFSET_PRESENT | TrackRun.SAMPLE_FIELDS)
                .putInt(samples.size())
                .putInt((int) (samples.get(0).offset() + offsetShift));
        for (Sample sample : samples) {
            run.putInt((int) sample.duration())
                    .putInt((int) sample.size())
                    .putInt(sample.flags())
                    .putInt(sample.timeOffset());
        }
        return createBox("trun", ByteString.copyFrom(run.array()));
    }

    /** Keeps the track id and the sample description. The fragment has already made the base offset relative. */
    private static ByteString createTrackHeader(Mp4Box trackHeader) {
        ByteBuffer body = trackHeader.getBody();
        int descriptionFlag = body.getInt(0) & TrackFragment.DESCRIPTION_INDEX_PRESENT;
        return createBox(
                "tfhd",
                ByteString.copyFrom(Ints.toByteArray(TrackFragment.BASE_IS_MOOF | descriptionFlag))
                        .concat(ByteString.copyFrom(
                                body.slice(Integer.BYTES, Integer.BYTES * (descriptionFlag == 0 ? 1 : 2)))));
    }

    static ByteString createDecodeTime(long time) {
        return createBox(
                "tfdt",
                ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                        .putInt(VERSION_1)
                        .putLong(time)
                        .array()));
    }

    static ByteString createBox(String type, ByteString body) {
        return ByteString.copyFrom(Ints.toByteArray(Mp4Box.HEADER_BYTES + body.size()))
                .concat(ByteString.copyFrom(type, ISO_8859_1))
                .concat(body);
    }
}
