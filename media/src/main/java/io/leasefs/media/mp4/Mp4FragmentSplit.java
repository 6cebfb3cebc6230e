package io.leasefs.media.mp4;

import static io.leasefs.media.mp4.Mp4Fragment.VERSION_1;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.leasefs.media.mp4.Mp4Fragment.Sample;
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

    /** Returns null unless the video of {@code fragment} is one unencrypted {@code traf} box with a key frame after its start. */
    static @Nullable Mp4FragmentSplit splitFragment(Mp4Box box, Mp4Fragment fragment) {
        List<Sample> samples = fragment.getVideoSamples();
        int keyFrameIndex = samples.size() - 1;
        while (keyFrameIndex > 0 && !samples.get(keyFrameIndex).isKeyFrame()) {
            keyFrameIndex--;
        }
        Mp4Box track = fragment.getVideoTrack();
        if (keyFrameIndex <= 0 || track == null || !isDivisible(box, track, samples)) {
            return null;
        }
        Sample keyFrame = samples.get(keyFrameIndex);
        ByteString secondBox = createSecondBox(box, track, samples, keyFrameIndex);
        if (fragment.hasImplicitOffsets()) {
            return new Mp4FragmentSplit(ByteString.EMPTY, secondBox, keyFrame);
        }
        limitSampleCount(track, keyFrameIndex);
        return new Mp4FragmentSplit(ByteString.copyFrom(box.getBody()), secondBox, keyFrame);
    }

    private static boolean isDivisible(Mp4Box box, Mp4Box track, List<Sample> samples) {
        return track.findBoxes("trun").stream()
                                .mapToLong(Mp4FragmentSplit::getSampleCount)
                                .sum()
                        == samples.size()
                && track.findBoxes("saiz").isEmpty()
                && track.findBoxes("senc").isEmpty()
                && samples.stream()
                        .allMatch(sample -> sample.offset() >= box.bytes().limit());
    }

    private static void limitSampleCount(Mp4Box track, int maxSampleCount) {
        int remainingCount = maxSampleCount;
        for (Mp4Box run : track.findBoxes("trun")) {
            int sampleCount = (int) Math.min(remainingCount, getSampleCount(run));
            run.getBody().putInt(Integer.BYTES, sampleCount);
            remainingCount -= sampleCount;
        }
    }

    private static long getSampleCount(Mp4Box run) {
        return Integer.toUnsignedLong(run.getBody().getInt(Integer.BYTES));
    }

    private static ByteString createSecondBox(Mp4Box box, Mp4Box track, List<Sample> samples, int keyFrameIndex) {
        ByteString sequence = ByteString.copyFrom(box.findBoxes("mfhd").stream()
                .map(header -> ByteString.copyFrom(header.bytes().duplicate()))
                .toList());
        long skippedDuration = samples.subList(0, keyFrameIndex).stream()
                .mapToLong(Sample::duration)
                .sum();
        ByteString trackPrefix = createTrackHeader(track).concat(createDecodeTime(track, skippedDuration));
        List<Sample> listedSamples = samples.subList(keyFrameIndex, samples.size());
        List<List<Sample>> runs = groupContiguousSamples(listedSamples);
        int boxBytes = 2 * Mp4Box.HEADER_BYTES
                + sequence.size()
                + trackPrefix.size()
                + (Mp4Box.HEADER_BYTES + RUN_PREFIX_BYTES) * runs.size()
                + SAMPLE_BYTES * listedSamples.size();
        int version = track.findBoxes("trun").stream()
                .mapToInt(run -> run.getBody().getInt(0) & VERSION_1)
                .max()
                .orElse(0);
        ByteString runBoxes = ByteString.copyFrom(runs.stream()
                .map(run -> createRun(run, version, boxBytes - box.bytes().limit()))
                .toList());
        return createBox("moof", sequence.concat(createBox("traf", trackPrefix.concat(runBoxes))));
    }

    private static List<List<Sample>> groupContiguousSamples(List<Sample> samples) {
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

    private static ByteString createRun(List<Sample> samples, int version, int offsetShift) {
        ByteBuffer run = ByteBuffer.allocate(RUN_PREFIX_BYTES + SAMPLE_BYTES * samples.size());
        run.putInt(version | Mp4Fragment.DATA_OFFSET_PRESENT | Mp4Fragment.SAMPLE_FIELDS)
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
    private static ByteString createTrackHeader(Mp4Box track) {
        ByteBuffer body = track.findBoxes("tfhd").get(0).getBody();
        int descriptionFlag = body.getInt(0) & Mp4Fragment.DESCRIPTION_INDEX_PRESENT;
        return createBox(
                "tfhd",
                ByteString.copyFrom(Ints.toByteArray(Mp4Fragment.BASE_IS_MOOF | descriptionFlag))
                        .concat(ByteString.copyFrom(
                                body.slice(Integer.BYTES, Integer.BYTES * (descriptionFlag == 0 ? 1 : 2)))));
    }

    private static ByteString createDecodeTime(Mp4Box track, long skippedDuration) {
        if (track.findBoxes("tfdt").isEmpty()) {
            return ByteString.EMPTY;
        }
        long time = Mp4Fragment.readDecodeTime(track);
        return createBox(
                "tfdt",
                ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                        .putInt(VERSION_1)
                        .putLong(time + skippedDuration)
                        .array()));
    }

    private static ByteString createBox(String type, ByteString body) {
        return ByteString.copyFrom(Ints.toByteArray(Mp4Box.HEADER_BYTES + body.size()))
                .concat(ByteString.copyFrom(type, ISO_8859_1))
                .concat(body);
    }
}
