package io.leasefs.media.mp4;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteStreams;
import com.google.common.io.CountingInputStream;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.leasefs.media.splice.Container;
import io.leasefs.media.splice.Remuxer;
import io.leasefs.media.splice.TimestampShift;
import io.leasefs.media.splice.Transition;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Gives each fragment a new {@code moof} box for the first header, and streams its {@code mdat} box. */
final class Mp4Remuxer implements Remuxer {
    private static final int MAX_FRAGMENT_BOX_BYTES = 16 << 20;
    private static final int MAX_MARKED_BYTES = 64 << 20;
    private static final double MICROS_PER_SECOND = 1e6;

    /** The samples of one {@code traf} box that are kept. It is not empty. */
    private record TrackSamples(Mp4Track track, List<Sample> samples) {}

    private final Mp4Container first;
    private final OutputStream output;
    private final TimestampShift shift = new TimestampShift(0);
    private final byte[] buffer = new byte[64 << 10];
    private Mp4Container current;
    private boolean repeatsParameterSets;
    private boolean isAwaitingKeyFrame;
    private int sequenceNumber;
    private long nextStopOffset = Long.MAX_VALUE;

    /** The key frame of the current fragment, if frames are missing before it. */
    private @Nullable TrackSamples brokenLink;

    Mp4Remuxer(Mp4Container first, OutputStream output) {
        this.first = first;
        this.current = first;
        this.output = output;
    }

    @Override
    public void stopBeforeSample(long sampleOffset) {
        nextStopOffset = sampleOffset;
    }

    @Override
    public void copyFrames(Container container, InputStream input, long offset, Transition transition)
            throws IOException {
        current = (Mp4Container) container;
        repeatsParameterSets |= first.hasOtherParameterSets(current);
        if (transition != Transition.CONTINUATION) {
            shift.interruptTracks(transition);
            isAwaitingKeyFrame = true;
        }
        long stopPosition = nextStopOffset - offset;
        nextStopOffset = Long.MAX_VALUE;
        var source = new CountingInputStream(input);
        Mp4Fragment fragment = null;
        long fragmentPosition = 0;
        try {
            while (source.getCount() <= stopPosition) {
                long position = source.getCount();
                byte[] header = source.readNBytes(Mp4Box.HEADER_BYTES);
                if (header.length < Mp4Box.HEADER_BYTES) {
                    return;
                }
                if (Ints.fromByteArray(header) == 1) {
                    header = Bytes.concat(header, source.readNBytes(Long.BYTES));
                }
                var box = new Mp4Box(ByteBuffer.wrap(header));
                long bodyBytes = box.hasHeader() ? box.getSize() - header.length : -1;
                if (box.getType().equals("mdat") && fragment != null) {
                    long bodyOffset = source.getCount() - fragmentPosition;
                    copyFragment(
                            fragment,
                            stopPosition - fragmentPosition,
                            source,
                            bodyOffset,
                            bodyBytes < 0 ? fragment.getDataEndOffset().orElse(bodyOffset) - bodyOffset : bodyBytes);
                    fragment = null;
                } else if (bodyBytes < 0) {
                    return;
                } else if (box.getType().equals("moof") && bodyBytes <= MAX_FRAGMENT_BOX_BYTES) {
                    byte[] bytes = Bytes.concat(header, source.readNBytes((int) bodyBytes));
                    if (bytes.length < box.getSize()) {
                        return;
                    }
                    fragment = new Mp4Fragment(new Mp4Box(ByteBuffer.wrap(bytes)), offset + position, current.movie);
                    fragmentPosition = position;
                } else {
                    ByteStreams.exhaust(ByteStreams.limit(source, bodyBytes));
                }
            }
        } catch (MalformedMp4Exception error) {
            throw new IOException(
                    "the MP4 fragment at offset %d cannot be copied: %s"
                            .formatted(offset + fragmentPosition, error.getMessage()),
                    error);
        }
    }

    /** {@code bodyOffset} is the distance from the start of the {@code moof} box to the next byte of {@code source}. */
    private void copyFragment(
            Mp4Fragment fragment, long stopOffset, InputStream source, long bodyOffset, long bodyBytes)
            throws IOException, MalformedMp4Exception {
        brokenLink = null;
        List<TrackSamples> tracks = selectSamples(fragment, stopOffset);
        TrackSamples link = brokenLink;
        var insertionsByOffset = new TreeMap<Long, ByteString>();
        if (link != null) {
            insertionsByOffset.put(link.samples.get(0).offset(), ByteString.EMPTY);
        }
        for (TrackSamples part : tracks) {
            ByteString nalUnits =
                    repeatsParameterSets ? current.formats.getNalUnits(part.track.id()) : ByteString.EMPTY;
            for (Sample sample : part.samples) {
                if (sample.offset() < bodyOffset
                        || sample.offset() + sample.size() > bodyOffset + bodyBytes
                        || bodyBytes > Integer.MAX_VALUE / 2) {
                    throw new MalformedMp4Exception("its samples are not in the next mdat box");
                }
                if (sample.isKeyFrame() && !nalUnits.isEmpty()) {
                    insertionsByOffset.put(sample.offset(), nalUnits);
                }
            }
            shift.adjustShift(
                    part.track.id(), convertToMicros(part.samples.get(0).time(), part.track));
        }
        if (tracks.isEmpty()) {
            ByteStreams.exhaust(ByteStreams.limit(source, Math.max(0, bodyBytes)));
            return;
        }
        List<TrackSamples> newTracks = tracks.stream()
                .map(part -> convertSamples(part, insertionsByOffset))
                .toList();
        sequenceNumber++;
        // The size of the box does not depend on the offsets in it.
        int offsetShift = createFragmentBox(newTracks, 0).size() + Mp4Box.HEADER_BYTES - (int) bodyOffset;
        createFragmentBox(newTracks, offsetShift).writeTo(output);
        int insertedBytes =
                insertionsByOffset.values().stream().mapToInt(ByteString::size).sum();
        output.write(Ints.toByteArray(Mp4Box.HEADER_BYTES + (int) bodyBytes + insertedBytes));
        output.write("mdat".getBytes(UTF_8));
        long copiedOffset = bodyOffset;
        for (Map.Entry<Long, ByteString> insertion : insertionsByOffset.entrySet()) {
            copyBytes(source, insertion.getKey() - copiedOffset);
            insertion.getValue().writeTo(output);
            copiedOffset = insertion.getKey();
            if (link != null && copiedOffset == link.samples.get(0).offset()) {
                byte[] frame =
                        source.readNBytes((int) Math.min(link.samples.get(0).size(), MAX_MARKED_BYTES));
                current.formats.markBrokenLink(link.track.id(), ByteBuffer.wrap(frame));
                output.write(frame);
                copiedOffset += frame.length;
            }
        }
        copyBytes(source, bodyOffset + bodyBytes - copiedOffset);
    }

    /** Omits the video frame at {@code stopOffset} of the fragment, and all later samples. */
    private List<TrackSamples> selectSamples(Mp4Fragment fragment, long stopOffset) throws MalformedMp4Exception {
        Mp4Track primary = current.movie.tracks().get(0);
        long stopMicros = fragment.findTracks(primary.id()).stream()
                .flatMap(part -> part.listSamples().stream())
                .filter(sample -> sample.offset() == stopOffset)
                .mapToLong(sample -> convertToMicros(sample.time(), primary))
                .findFirst()
                .orElse(Long.MAX_VALUE);
        var tracks = new ArrayList<TrackSamples>();
        for (TrackFragment part : fragment.getTracks()) {
            Mp4Track track = part.getTrack();
            List<Sample> samples = part.listSamples();
            if (part.isEncrypted() || samples.size() < part.getSampleCount()) {
                throw new MalformedMp4Exception("it is encrypted, or has too many samples");
            }
            samples = samples.stream()
                    .takeWhile(sample -> convertToMicros(sample.time(), track) < stopMicros)
                    .toList();
            if (isAwaitingKeyFrame && track.equals(primary)) {
                samples = samples.stream()
                        .dropWhile(sample -> !sample.isKeyFrame())
                        .toList();
                isAwaitingKeyFrame = samples.isEmpty();
            }
            if (!samples.isEmpty()
                    && track.timescale() > 0
                    && first.formats.formatsById().containsKey(track.id())) {
                tracks.add(new TrackSamples(track, samples));
            }
        }
        if (isAwaitingKeyFrame) {
            return List.of();
        }
        return tracks.stream()
                .map(this::omitRefusedSamples)
                .filter(part -> !part.samples.isEmpty())
                .toList();
    }

    /** The sample before an omitted one lasts through it. */
    private TrackSamples omitRefusedSamples(TrackSamples part) {
        var samples = new ArrayList<Sample>();
        for (Sample sample : part.samples) {
            long presentationTime = convertToMicros(sample.getPresentationTime(), part.track);
            if (shift.acceptFrame(part.track.id(), convertToMicros(sample.time(), part.track), presentationTime)) {
                samples.add(sample);
                if (shift.followsMissingFrames(part.track.id(), presentationTime)) {
                    brokenLink = new TrackSamples(part.track, List.of(sample));
                }
            } else if (!samples.isEmpty()) {
                samples.add(samples.remove(samples.size() - 1).extendDuration(sample.duration()));
            }
        }
        return new TrackSamples(part.track, samples);
    }

    /** Applies the shift, the timescale of the first header and the insertions. */
    private TrackSamples convertSamples(TrackSamples part, NavigableMap<Long, ByteString> insertionsByOffset) {
        Mp4Track track = first.movie.getTrack(part.track.id());
        double scale = (double) track.timescale() / part.track.timescale();
        Sample firstSample = part.samples.get(0);
        long startTime = Math.max(
                0,
                Math.round((convertToMicros(firstSample.time(), part.track) + shift.getShift(track.id()))
                        / MICROS_PER_SECOND
                        * track.timescale()));
        Sample lastSample = part.samples.get(part.samples.size() - 1);
        shift.recordFrame(
                track.id(),
                convertToMicros(lastSample.time(), part.track),
                convertToMicros(lastSample.duration(), part.track));
        var samples = new ArrayList<Sample>();
        long insertedBytes = 0;
        long countedOffset = 0;
        for (Sample sample : part.samples) {
            if (sample.offset() < countedOffset) {
                insertedBytes = 0;
                countedOffset = 0;
            }
            for (ByteString insertion :
                    insertionsByOffset.subMap(countedOffset, sample.offset()).values()) {
                insertedBytes += insertion.size();
            }
            countedOffset = sample.offset();
            long time = Math.round((sample.time() - firstSample.time()) * scale);
            samples.add(new Sample(
                    0,
                    samples.size(),
                    sample.offset() + insertedBytes,
                    sample.size()
                            + insertionsByOffset
                                    .getOrDefault(sample.offset(), ByteString.EMPTY)
                                    .size(),
                    startTime + time,
                    Math.round((sample.time() + sample.duration() - firstSample.time()) * scale) - time,
                    sample.flags(),
                    (int) Math.round(sample.timeOffset() * scale)));
        }
        return new TrackSamples(track, samples);
    }

    private ByteString createFragmentBox(List<TrackSamples> tracks, int offsetShift) {
        ByteString body = Mp4FragmentSplit.createBox("mfhd", ByteString.copyFrom(Longs.toByteArray(sequenceNumber)));
        for (TrackSamples part : tracks) {
            ByteString header = ByteString.copyFrom(
                    Longs.toByteArray((long) TrackFragment.BASE_IS_MOOF << Integer.SIZE | part.track.id()));
            ByteString trackBody = Mp4FragmentSplit.createBox("tfhd", header)
                    .concat(Mp4FragmentSplit.createDecodeTime(
                            part.samples.get(0).time()));
            int version = part.samples.stream().anyMatch(sample -> sample.timeOffset() < 0) ? Mp4Box.VERSION_1 : 0;
            for (List<Sample> run : Mp4FragmentSplit.groupContiguousSamples(part.samples)) {
                trackBody = trackBody.concat(Mp4FragmentSplit.createRun(run, version, offsetShift));
            }
            body = body.concat(Mp4FragmentSplit.createBox("traf", trackBody));
        }
        return Mp4FragmentSplit.createBox("moof", body);
    }

    /** Zeros complete a fragment that an encoder has cut, because its size has been written. */
    private void copyBytes(InputStream source, long byteCount) throws IOException {
        for (long remainingBytes = byteCount; remainingBytes > 0; remainingBytes -= buffer.length) {
            int partBytes = (int) Math.min(remainingBytes, buffer.length);
            Arrays.fill(buffer, source.readNBytes(buffer, 0, partBytes), partBytes, (byte) 0);
            output.write(buffer, 0, partBytes);
        }
    }

    private static long convertToMicros(long time, Mp4Track track) {
        return Math.round((double) time / track.timescale() * MICROS_PER_SECOND);
    }
}
