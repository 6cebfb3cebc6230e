package io.leasefs.media.splice;

import com.google.protobuf.ByteString;
import io.leasefs.media.codec.BrokenLinkMarker;
import io.leasefs.media.codec.Codec;
import io.leasefs.media.codec.FrameNumbers;
import io.leasefs.media.codec.ParameterSets;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The tracks of an MP4 or Matroska header by id, and what a stream with that header needs to carry the frames of another. */
public record TrackFormats(Map<Long, Format> formatsById) {
    public static final String H264 = "H.264";
    public static final String H265 = "H.265";

    /** {@code codec} is equal for two tracks if a decoder of one can continue with the other, given its {@code parameterSets} */
    public record Format(String codec, ParameterSets parameterSets) {}

    /** Tracks that only one header has are no conflict. The frames of those that this one lacks are omitted. */
    public @Nullable String findConflict(TrackFormats next) {
        for (Map.Entry<Long, Format> entry : formatsById.entrySet()) {
            Format format = entry.getValue();
            Format nextFormat = next.formatsById.getOrDefault(entry.getKey(), format);
            if (!format.codec.equals(nextFormat.codec)
                    || format.parameterSets.lengthBytes() != nextFormat.parameterSets.lengthBytes()) {
                return "track %d changes from %s to %s".formatted(entry.getKey(), format.codec, nextFormat.codec);
            }
        }
        return null;
    }

    public boolean hasOtherParameterSets(TrackFormats next) {
        return next.formatsById.keySet().stream()
                .anyMatch(id -> !getNalUnits(id).equals(next.getNalUnits(id)));
    }

    /** See {@link BrokenLinkMarker}. It has no effect on another codec than H.265. */
    public void markBrokenLink(long trackId, ByteBuffer sample) {
        Format format = formatsById.get(trackId);
        if (format != null && format.codec.equals(H265)) {
            BrokenLinkMarker.markSample(sample, format.parameterSets.lengthBytes());
        }
    }

    /** Returns a function that tells for the start of each frame of a track whether frames are missing before it. */
    public Predicate<ByteBuffer> createLossDetector(long trackId) {
        Format format = formatsById.get(trackId);
        if (format == null || format.parameterSets.lengthBytes() == 0) {
            return sample -> false;
        }
        var numbers = new FrameNumbers(format.codec.equals(H265) ? Codec.HEVC : Codec.H264);
        numbers.addSample(format.parameterSets.nalUnits().asReadOnlyByteBuffer(), format.parameterSets.lengthBytes());
        return sample -> numbers.addSample(sample, format.parameterSets.lengthBytes());
    }

    public ByteString getNalUnits(long trackId) {
        Format format = formatsById.get(trackId);
        return format == null ? ByteString.EMPTY : format.parameterSets.nalUnits();
    }
}
