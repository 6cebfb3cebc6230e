package io.leasefs.client.recording;

import java.nio.ByteBuffer;

/** Parses one container format into {@link ScanResults}, in bounded memory. No input makes it throw. */
interface ContainerParser {
    /** Consumes the remaining bytes of {@code bytes}, which continue the stream. */
    void parseBytes(ByteBuffer bytes);

    /** See {@link BoundaryScanner#resumeAtBoundary}. */
    void resumeAtBoundary(long boundary);

    ContainerFormat getFormat();

    default boolean isContinuedBy(ByteBuffer bytes) {
        return true;
    }

    /** Returns the lowest offset that can still become a boundary, or any offset past the parsed bytes. */
    default long getSettledOffset() {
        return Long.MAX_VALUE;
    }

    /** Returns whether the parsed bytes end inside a packet or fragment, where no complete stream can end. */
    boolean isTruncated();
}
