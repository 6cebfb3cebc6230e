package io.leasefs.media;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * An offset at which a file can start. A file that consists of {@code header} and the stream from {@code offset} on is
 * playable.
 *
 * @param isStreamStart whether another stream begins here with its own header, and so cannot share a file with the
 *     bytes before it. {@code header} is then empty.
 * @param previousEndOffset the boundary at which the previous file ends. It is below {@code offset} if the previous stream
 *     was cut inside a fragment or cluster, and above it if the key frame lies inside an MP4 fragment,
 *     or if frames after it play only in the previous file.
 * @param previousEndReplacement removes the frames of the next file from the previous one, and is valid only with a split
 */
public record EntryPoint(
        long offset,
        ByteString header,
        boolean isStreamStart,
        long previousEndOffset,
        @Nullable Replacement previousEndReplacement) {
    /** Bytes that take the place of as many bytes of the stream. */
    public record Replacement(long offset, ByteString bytes) {}

    public EntryPoint(long offset, ByteString header, boolean isStreamStart) {
        this(offset, header, isStreamStart, offset, null);
    }

    /** Returns this entry point with all offsets increased by {@code distance}. */
    public EntryPoint shiftOffsets(long distance) {
        return new EntryPoint(
                offset + distance,
                header,
                isStreamStart,
                previousEndOffset + distance,
                previousEndReplacement == null
                        ? null
                        : new Replacement(previousEndReplacement.offset + distance, previousEndReplacement.bytes));
    }

    /** Returns the first boundary at which a file can end if the next one starts here. */
    public long getFlushOffset() {
        return Math.max(offset, previousEndOffset);
    }
}
