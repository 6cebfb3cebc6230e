package io.leasefs.media;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/** Parses one container format into {@link ScanResults}, in bounded memory. No input makes it throw. */
interface ContainerParser {
    /** Consumes the remaining bytes of {@code bytes}, which continue the stream. */
    void parseBytes(ByteBuffer bytes);

    /** See {@link BoundaryScanner#resumeAtBoundary}. */
    void resumeAtBoundary(long boundary);

    ContainerFormat getFormat();

    /** See {@link BoundaryScanner#createHeader}. */
    ByteString createHeader(ByteString lastHeader);

    /** Returns whether the next bytes belong to a file that the stream carries. */
    default boolean isInsideAttachment() {
        return false;
    }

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
