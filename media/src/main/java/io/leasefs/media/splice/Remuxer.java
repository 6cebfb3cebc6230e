package io.leasefs.media.splice;

import java.io.IOException;
import java.io.InputStream;

/** Joins ranges of stored files into one stream with continuous timestamps, and decodes nothing. Not thread-safe. */
public interface Remuxer {
    /**
     * Copies the frames of {@code input}, up to its end or to bytes that belong to no container.
     *
     * @param container the header of the file, which must have no conflict with the first one
     * @param offset the file offset of the first byte of {@code input}
     */
    void copyFrames(Container container, InputStream input, long offset, Transition transition) throws IOException;

    /** Makes the next {@link #copyFrames} end before the frame at {@code sampleOffset}. Only MP4 has frames that no range can exclude. */
    default void stopBeforeSample(long sampleOffset) {}
}
