package io.leasefs.media.splice;

import io.leasefs.media.codec.FrameHeaders;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Lists the frames of a stored file from a mark on, and skips the bytes that it does not need. Not thread-safe. */
public interface FrameScanner {
    /** The count of bytes from the start of a video frame on that a scanner examines. */
    int LOOKAHEAD_BYTES = FrameHeaders.PREFIX_BYTES;

    /**
     * Passes the frames that start in {@code bytes}, as far as their headers are complete.
     *
     * @param offset the file offset of {@code bytes}, which the previous call has returned
     * @param isLast whether the scanned range ends with {@code bytes}
     * @return the offset of the next bytes, which is {@code offset} if it needs more at once, or -1 if they belong to no container
     */
    long scanFrames(ByteBuffer bytes, long offset, boolean isLast, Consumer<Frame> consumer);
}
