package io.leasefs.media.scan;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * A position at which a file can start: {@link #header}, followed by the input from {@link #offset} on, is playable. It is reported
 * when the spans have reached {@code previousEndOffset}, and only if a complete unit follows {@code offset}.
 *
 * @param isRequired whether a file must start here, as at the start of every run of header and unit spans
 * @param previousEndOffset the boundary at which the previous file ends. It exceeds {@code offset} if the key frame lies inside an MP4
 *     fragment, or if frames after it play only in the previous file.
 * @param previousEndReplacement removes the frames of the next file from the previous one, and is valid only with a split
 * @param lacksVideo whether the file starts with audio instead of a key frame, because the video that the header lists is silent
 */
public record EntryPoint(
        ScanPosition position,
        boolean isRequired,
        long previousEndOffset,
        @Nullable Replacement previousEndReplacement,
        boolean lacksVideo)
        implements ScanEvent {
    public EntryPoint(
            ScanPosition position,
            boolean isRequired,
            long previousEndOffset,
            @Nullable Replacement previousEndReplacement) {
        this(position, isRequired, previousEndOffset, previousEndReplacement, false);
    }

    public long offset() {
        return position.offset();
    }

    /** Is empty if the stream's own header starts at {@link #offset}. */
    public ByteString header() {
        return position.header();
    }
}
