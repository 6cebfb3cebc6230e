package io.leasefs.media.mp4;

import io.leasefs.media.codec.ParameterSets;
import io.leasefs.media.scan.ContainerFormat;
import io.leasefs.media.splice.Container;
import io.leasefs.media.splice.FrameDigest;
import io.leasefs.media.splice.FrameScanner;
import io.leasefs.media.splice.Remuxer;
import io.leasefs.media.splice.TrackFormats;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The {@code ftyp} and {@code moov} boxes of a fragmented MP4. */
public final class Mp4Container implements Container {
    private static final int VISUAL_ENTRY_BYTES = 78;
    private static final int AUDIO_ENTRY_BYTES = 28;
    private static final long SOUND_HANDLER = 0x736F756E;
    private static final int MOOF = 0x6D6F6F66;
    private static final int MFHD = 0x6D666864;

    final Mp4Movie movie;
    final TrackFormats formats;

    /** Without the samples that the {@code moov} box lists itself. */
    private final byte[] header;

    private Mp4Container(byte[] header, int movieIndex) throws MalformedMp4Exception {
        this.header = header;
        var box = new Mp4Box(ByteBuffer.wrap(header).slice(movieIndex, header.length - movieIndex));
        movie = Mp4Movie.parseMovie(box);
        if (movie.tracks().isEmpty() || movie.tracks().stream().anyMatch(track -> track.timescale() == 0)) {
            throw new MalformedMp4Exception("the moov box has no track, or one without a timescale");
        }
        var formatsById = new TreeMap<Long, TrackFormats.Format>();
        for (Mp4Box trackBox : box.findBoxes("trak")) {
            Mp4Track track = Mp4Track.parseTrack(trackBox, box);
            formatsById.put(track.id(), parseFormat(trackBox, track));
        }
        formats = new TrackFormats(formatsById);
    }

    /** Returns null unless {@code head} has the whole header of a fragmented MP4. */
    public static @Nullable Container parseHeader(ByteBuffer head) {
        try {
            for (int index = 0; ; ) {
                Mp4Box box = Mp4Box.parseHeader(head.slice(index, head.limit() - index));
                if (box.getSize() > head.limit() - index) {
                    return null;
                }
                if (box.getType().equals("moov")) {
                    byte[] header = new byte[index + (int) box.getSize()];
                    head.get(0, header);
                    return new Mp4Container(header, index);
                }
                index += (int) box.getSize();
            }
        } catch (MalformedMp4Exception error) {
            return null;
        }
    }

    @Override
    public ContainerFormat getFormat() {
        return ContainerFormat.FRAGMENTED_MP4;
    }

    @Override
    public int getHeaderBytes() {
        return header.length;
    }

    @Override
    public List<Timestamp> listTimestamps(ByteBuffer bytes) {
        long timescale = movie.tracks().get(0).timescale();
        var timestamps = new ArrayList<Timestamp>();
        findFragments(
                bytes,
                -1,
                (index, track) ->
                        timestamps.add(new Timestamp(index, (long) (track.getStartTime() * 1000.0 / timescale))));
        return timestamps;
    }

    /** Digests the first frame of each fragment, and its later key frames. */
    @Override
    public List<FrameDigest> listFrameDigests(ByteBuffer bytes, long offset) {
        var digests = new ArrayList<FrameDigest>();
        findFragments(bytes, offset, (index, track) -> {
            List<Sample> samples = track.getTrack().codec().isVideo() ? track.listSamples() : List.of();
            for (int sampleIndex = 0; sampleIndex < samples.size(); sampleIndex++) {
                Sample sample = samples.get(sampleIndex);
                if (sampleIndex == 0 || (sample.isKeyFrame() && index + sample.offset() < bytes.limit())) {
                    digests.add(FrameDigest.digestPayload(index, bytes, index + sample.offset(), sample.size())
                            .withInnerOffset(sampleIndex == 0 ? 0 : sample.offset()));
                }
            }
        });
        return digests;
    }

    @Override
    public FrameScanner createFrameScanner() {
        return new Mp4FrameScanner(this);
    }

    @Override
    public boolean cutFragment(ByteBuffer bytes, long offset, long sampleOffset) {
        try {
            Mp4Box box = Mp4Box.parseHeader(bytes);
            if (!box.getType().equals("moof") || box.getSize() > bytes.limit()) {
                return false;
            }
            var fragment = new Mp4Fragment(new Mp4Box(bytes.slice(0, (int) box.getSize())), offset, movie);
            Mp4Track primary = movie.tracks().get(0);
            OptionalDouble endSeconds = fragment.findTracks(primary.id()).stream()
                    .flatMap(part -> part.listSamples().stream())
                    .filter(sample -> offset + sample.offset() == sampleOffset)
                    .mapToDouble(sample -> (double) sample.time() / primary.timescale())
                    .findFirst();
            endSeconds.ifPresent(seconds -> fragment.getTracks()
                    .forEach(part -> part.listSamples().stream()
                            .filter(sample ->
                                    (double) sample.time() / part.getTrack().timescale() >= seconds)
                            .findFirst()
                            .ifPresent(part::removeSamplesFrom)));
            return endSeconds.isPresent();
        } catch (MalformedMp4Exception error) {
            return false;
        }
    }

    @Override
    public boolean hasOtherParameterSets(Container next) {
        return formats.hasOtherParameterSets(((Mp4Container) next).formats);
    }

    /** Passes the index of each {@code moof} box with its parts of the primary track. {@code offset} is that of {@code bytes}, or -1. */
    private void findFragments(ByteBuffer bytes, long offset, BiConsumer<Integer, TrackFragment> consumer) {
        for (int index = 0; index + 2 * Mp4Box.HEADER_BYTES <= bytes.limit(); index++) {
            if (bytes.getInt(index + 4) != MOOF || bytes.getInt(index + 12) != MFHD) {
                continue;
            }
            int boxBytes = bytes.getInt(index);
            try {
                if (boxBytes >= 2 * Mp4Box.HEADER_BYTES && boxBytes <= bytes.limit() - index) {
                    var fragment = new Mp4Fragment(
                            new Mp4Box(bytes.slice(index, boxBytes)), offset < 0 ? -1 : offset + index, movie);
                    for (TrackFragment track :
                            fragment.findTracks(movie.tracks().get(0).id())) {
                        consumer.accept(index, track);
                    }
                }
            } catch (MalformedMp4Exception error) {
                // The signature was part of a frame.
            }
        }
    }

    @Override
    public @Nullable String findConflict(Container next) {
        return formats.findConflict(((Mp4Container) next).formats);
    }

    @Override
    public Remuxer createRemuxer(OutputStream output) throws IOException {
        output.write(header);
        return new Mp4Remuxer(this, output);
    }

    private static TrackFormats.Format parseFormat(Mp4Box trackBox, Mp4Track track) throws MalformedMp4Exception {
        Mp4Box descriptions = trackBox.getBox("mdia", "minf", "stbl", "stsd");
        descriptions.checkBodyBytes(Long.BYTES);
        Mp4Box entry =
                Mp4Box.parseHeader(descriptions.getBody().position(Long.BYTES).slice());
        String type = entry.getType();
        if (trackBox.getBox("mdia", "hdlr").getField(8) == SOUND_HANDLER) {
            entry.checkBodyBytes(AUDIO_ENTRY_BYTES);
            return new TrackFormats.Format(
                    "%s with %d channels at %d Hz"
                            .formatted(type, entry.getField(16) >>> Short.SIZE, entry.getField(24) >>> Short.SIZE),
                    ParameterSets.NONE);
        }
        if (track.codec().isVideo()) {
            entry.checkBodyBytes(VISUAL_ENTRY_BYTES);
            // The last eight bytes of the fixed fields serve as the header of a box with the entry's children.
            ByteBuffer rest = entry.getBody().position(VISUAL_ENTRY_BYTES - Mp4Box.HEADER_BYTES);
            var children = new Mp4Box(
                    ByteBuffer.allocate(rest.remaining()).put(rest).putInt(0, 0).flip());
            for (String name : List.of("avcC", "hvcC")) {
                for (Mp4Box configuration : children.findBoxes(name)) {
                    boolean isH265 = name.equals("hvcC");
                    return new TrackFormats.Format(
                            isH265 ? TrackFormats.H265 : TrackFormats.H264,
                            ParameterSets.parseConfiguration(configuration.getBody(), isH265));
                }
            }
        }
        return new TrackFormats.Format(type, ParameterSets.NONE);
    }
}
