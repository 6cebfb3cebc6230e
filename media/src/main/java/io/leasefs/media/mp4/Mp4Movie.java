package io.leasefs.media.mp4;

import com.google.protobuf.ByteString;
import io.leasefs.media.codec.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the fragments of an MP4 depend on in its {@code moov} box.
 *
 * @param videoCodec that of the first video track
 * @param emptyMovie the box without the samples that it lists itself, for the header of another file
 */
record Mp4Movie(
        Map<Integer, SampleDefaults> defaultsByTrackId,
        List<Long> videoTrackIds,
        Codec videoCodec,
        ByteString emptyMovie) {
    record SampleDefaults(long duration, long size, int flags) {}

    static final Mp4Movie UNKNOWN = new Mp4Movie(Map.of(), List.of(), Codec.OTHER_VIDEO, ByteString.EMPTY);

    private static final int VIDEO_HANDLER = 0x76696465;

    /** In each of these boxes, the entry count follows the version and the flags. */
    private static final List<String> SAMPLE_TABLES = List.of("stts", "ctts", "stsc", "stss", "stco", "co64");

    /** @throws IndexOutOfBoundsException if a box is too short for its fields */
    static Mp4Movie parseMovie(Mp4Box movie, boolean isHeaderNeeded) {
        var defaultsByTrackId = new HashMap<Integer, SampleDefaults>();
        for (Mp4Box trackExtends : movie.findBoxes("mvex", "trex")) {
            ByteBuffer body = trackExtends.getBody();
            defaultsByTrackId.put(
                    body.getInt(4),
                    new SampleDefaults(
                            Integer.toUnsignedLong(body.getInt(12)),
                            Integer.toUnsignedLong(body.getInt(16)),
                            body.getInt(20)));
        }
        var videoTrackIds = new ArrayList<Long>();
        Codec videoCodec = Codec.OTHER_VIDEO;
        for (Mp4Box track : movie.findBoxes("trak")) {
            boolean isVideo = track.findBoxes("mdia", "hdlr").stream()
                    .anyMatch(handler -> handler.getBody().getInt(8) == VIDEO_HANDLER);
            for (Mp4Box trackHeader : track.findBoxes("tkhd")) {
                ByteBuffer body = trackHeader.getBody();
                if (isVideo) {
                    videoCodec = videoTrackIds.isEmpty() ? findVideoCodec(track) : videoCodec;
                    videoTrackIds.add((long) body.getInt(body.get(0) == 0 ? 12 : 20));
                }
            }
            track.findBoxes("mdia", "minf", "stbl").forEach(Mp4Movie::removeSamples);
        }
        return new Mp4Movie(
                defaultsByTrackId,
                videoTrackIds,
                videoCodec,
                isHeaderNeeded ? ByteString.copyFrom(movie.bytes().duplicate()) : ByteString.EMPTY);
    }

    /** Returns the first video track, or 0. */
    long getVideoTrackId() {
        return videoTrackIds.isEmpty() ? 0 : videoTrackIds.get(0);
    }

    private static Codec findVideoCodec(Mp4Box track) {
        for (Mp4Box descriptions : track.findBoxes("mdia", "minf", "stbl", "stsd")) {
            // The first entry follows the version, the flags and the entry count.
            return Codec.fromVideoTrackName(
                    new Mp4Box(descriptions.getBody().slice(Long.BYTES, Mp4Box.HEADER_BYTES)).getType());
        }
        return Codec.OTHER_VIDEO;
    }

    private static void removeSamples(Mp4Box sampleTable) {
        for (String type : SAMPLE_TABLES) {
            sampleTable.findBoxes(type).forEach(box -> box.getBody().putInt(4, 0));
        }
        for (String type : List.of("stsz", "stz2", "sbgp")) {
            sampleTable.findBoxes(type).forEach(box -> box.getBody().putInt(8, 0));
        }
    }
}
