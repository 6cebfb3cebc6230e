package io.leasefs.media.scan;

import com.google.protobuf.ByteString;

/**
 * The input at {@code offset} holds an offset or a size that would be wrong after a split, and {@code bytes} are correct with and without
 * one. It is reported before the header or unit span that contains it. Applying it twice has no further effect.
 *
 * @param isOnlyAfterSplit whether it applies only to a file that lacks the start of the stream
 */
public record Replacement(long offset, ByteString bytes, boolean isOnlyAfterSplit) implements ScanEvent {
    public Replacement(long offset, ByteString bytes) {
        this(offset, bytes, false);
    }
}
