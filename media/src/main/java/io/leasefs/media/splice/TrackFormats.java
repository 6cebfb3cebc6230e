package io.leasefs.media.splice;

import com.google.protobuf.ByteString;
import io.leasefs.media.codec.ParameterSets;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The tracks of an MP4 or Matroska header by id, and what a stream with that header needs to carry the frames of another. */
public record TrackFormats(Map<Long, Format> formatsById) {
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

    public ByteString getNalUnits(long trackId) {
        Format format = formatsById.get(trackId);
        return format == null ? ByteString.EMPTY : format.parameterSets.nalUnits();
    }
}
