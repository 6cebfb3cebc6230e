package io.leasefs.media.matroska;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The elements of a Matroska file that precede its clusters. */
public final class MatroskaContainer implements Container {
    private static final long DEFAULT_TICK_NANOS = 1_000_000;

    final TrackFormats formats;
    final long tickNanos;

    /** The first video track, or 0. */
    final long videoTrackNumber;

    private final ByteString header;
    private final int headerBytes;

    private MatroskaContainer(Map<Integer, ByteBuffer> bodiesById, int headerBytes) {
        this.headerBytes = headerBytes;
        long scale = 0;
        ByteString info = ByteString.EMPTY;
        for (Element.Child field :
                Element.parseChildren(bodiesById.getOrDefault(Element.INFO, ByteBuffer.allocate(0)))) {
            scale = field.id() == Element.TIMESTAMP_SCALE ? Element.readUnsigned(field.body()) : scale;
            if (field.id() != Element.DURATION && field.id() != Element.CHECKSUM) {
                info = info.concat(Element.encodeElement(field.id(), ByteString.copyFrom(field.body())));
            }
        }
        tickNanos = scale > 0 ? scale : DEFAULT_TICK_NANOS;
        ByteBuffer tracks = requireNonNull(bodiesById.get(Element.TRACKS));
        var formatsByNumber = new TreeMap<Long, TrackFormats.Format>();
        long videoNumber = 0;
        for (Element.Child entry : Element.parseChildren(tracks)) {
            var fields = new HashMap<Integer, ByteBuffer>();
            Element.parseChildren(entry.body()).forEach(field -> fields.put(field.id(), field.body()));
            IntFunction<ByteBuffer> getField = id -> fields.getOrDefault(id, ByteBuffer.allocate(0));
            long number = Element.readUnsigned(getField.apply(Element.TRACK_NUMBER));
            boolean isVideo =
                    Element.readUnsigned(getField.apply(Element.TRACK_TYPE)) == MatroskaParser.VIDEO_TRACK_TYPE;
            if (entry.id() == Element.TRACK_ENTRY) {
                videoNumber = videoNumber == 0 && isVideo ? number : videoNumber;
                formatsByNumber.put(
                        number,
                        parseFormat(
                                UTF_8.decode(getField.apply(Element.CODEC_ID))
                                        .toString()
                                        .trim(),
                                getField.apply(Element.CODEC_PRIVATE),
                                isVideo));
            }
        }
        videoTrackNumber = videoNumber;
        formats = new TrackFormats(formatsByNumber);
        header = Element.encodeElement(Element.EBML, ByteString.copyFrom(requireNonNull(bodiesById.get(Element.EBML))))
                .concat(MatroskaParser.UNSIZED_SEGMENT)
                .concat(Element.encodeElement(Element.INFO, info))
                .concat(Element.encodeElement(Element.TRACKS, ByteString.copyFrom(tracks)));
    }

    /** Returns null unless {@code head} has all elements up to the first cluster. */
    public static @Nullable Container parseHeader(ByteBuffer head) {
        var bodiesById = new HashMap<Integer, ByteBuffer>();
        int index = 0;
        for (Element element; (element = Element.parseHeader(head, index)) != null && element.id() != 0; ) {
            if (element.id() == Element.CLUSTER) {
                return bodiesById.containsKey(Element.EBML) && bodiesById.containsKey(Element.TRACKS)
                        ? new MatroskaContainer(bodiesById, index)
                        : null;
            }
            index += element.headerBytes();
            if (element.id() != Element.SEGMENT) {
                if (element.bodyBytes() < 0 || element.bodyBytes() > head.limit() - index) {
                    break;
                }
                bodiesById.putIfAbsent(element.id(), head.slice(index, (int) element.bodyBytes()));
                index += (int) element.bodyBytes();
            }
        }
        return null;
    }

    @Override
    public ContainerFormat getFormat() {
        return ContainerFormat.MATROSKA;
    }

    @Override
    public int getHeaderBytes() {
        return headerBytes;
    }

    @Override
    public List<Timestamp> listTimestamps(ByteBuffer bytes) {
        var timestamps = new ArrayList<Timestamp>();
        for (int index = 0; index + Integer.BYTES <= bytes.limit(); index++) {
            Element element = bytes.getInt(index) == Element.CLUSTER ? Element.parseHeader(bytes, index) : null;
            int fieldIndex = index;
            while (element != null
                    && (fieldIndex == index
                            ? element.id() != 0
                            : element.id() == Element.CHECKSUM && element.bodyBytes() == Integer.BYTES)) {
                fieldIndex += element.headerBytes() + (fieldIndex == index ? 0 : Integer.BYTES);
                element = Element.parseHeader(bytes, fieldIndex);
            }
            if (element != null
                    && element.id() == Element.TIMESTAMP
                    && element.bodyBytes() > 0
                    && element.bodyBytes() <= Long.BYTES
                    && fieldIndex + element.getTotalBytes() <= bytes.limit()) {
                long ticks = Element.readUnsigned(
                        bytes.slice(fieldIndex + element.headerBytes(), (int) element.bodyBytes()));
                timestamps.add(new Timestamp(index, (long) (ticks * (tickNanos / 1e6))));
            }
        }
        return timestamps;
    }

    @Override
    public List<FrameDigest> listFrameDigests(ByteBuffer bytes, long offset) {
        return digestKeyFrames(bytes, videoTrackNumber);
    }

    /** Digests the key frames of one track that are simple blocks. {@code bytes} start at an element. */
    public static List<FrameDigest> digestKeyFrames(ByteBuffer bytes, long trackNumber) {
        var digests = new ArrayList<FrameDigest>();
        int index = 0;
        for (Element element; (element = Element.parseHeader(bytes, index)) != null && element.id() != 0; ) {
            int bodyIndex = index + element.headerBytes();
            long bodyBytes =
                    element.id() == Element.SEGMENT || element.id() == Element.CLUSTER ? 0 : element.bodyBytes();
            if (bodyBytes < 0) {
                break;
            }
            ByteBuffer body = bytes.slice(bodyIndex, (int) Math.min(bodyBytes, bytes.limit() - bodyIndex));
            if (element.id() == Element.SIMPLE_BLOCK
                    && MatroskaParser.hasBlockHeader(body)
                    && Element.readVarint(body, 0) == trackNumber
                    && MatroskaParser.hasKeyFrameFlag(body)) {
                int frameIndex = Element.getVarintBytes(body, 0) + MatroskaParser.BLOCK_FIELD_BYTES;
                digests.add(FrameDigest.digestPayload(index, body, frameIndex, bodyBytes - frameIndex));
            }
            index = bodyIndex + body.limit();
        }
        return digests;
    }

    @Override
    public FrameScanner createFrameScanner() {
        return new MatroskaFrameScanner(this);
    }

    @Override
    public boolean hasOtherParameterSets(Container next) {
        return formats.hasOtherParameterSets(((MatroskaContainer) next).formats);
    }

    @Override
    public @Nullable String findConflict(Container next) {
        return formats.findConflict(((MatroskaContainer) next).formats);
    }

    @Override
    public Remuxer createRemuxer(OutputStream output) throws IOException {
        header.writeTo(output);
        return new MatroskaRemuxer(this, output);
    }

    private static TrackFormats.Format parseFormat(String codecId, ByteBuffer configuration, boolean isVideo) {
        boolean isH265 = codecId.equals("V_MPEGH/ISO/HEVC");
        if (isH265 || codecId.equals("V_MPEG4/ISO/AVC")) {
            return new TrackFormats.Format(
                    isH265 ? TrackFormats.H265 : TrackFormats.H264,
                    ParameterSets.parseConfiguration(configuration, isH265));
        }
        return new TrackFormats.Format(
                isVideo
                        ? codecId
                        : "%s with configuration %08x"
                                .formatted(
                                        codecId,
                                        Hashing.crc32c()
                                                .hashBytes(configuration)
                                                .asInt()),
                ParameterSets.NONE);
    }
}
