package io.leasefs.media.parser;

import com.google.protobuf.ByteString;
import io.leasefs.media.scan.ContainerFormat;
import java.nio.ByteBuffer;

/** Parses one container format for a {@link ParserListener}, in bounded memory. No input makes it throw. */
public interface ContainerParser {
    ContainerFormat getFormat();

    /**
     * Continues at a packet or element. Bytes may be missing before it.
     *
     * @param isStreamStart whether a file can start with the bytes at {@code offset}, because they begin a header
     */
    void startParsing(long offset, boolean isStreamStart);

    /** Continues at a boundary, after the header of a file has been parsed. */
    void resumeAtBoundary(long offset, long streamStartOffset);

    /**
     * Consumes the remaining bytes of {@code bytes}, except for an incomplete packet or element header at their end.
     *
     * @return false if the bytes at the buffer's new position are invalid
     */
    boolean parseBytes(ByteBuffer bytes);

    /**
     * Reports the last boundary before an interruption.
     *
     * @param isComplete whether the stream is known to end after a frame
     */
    void endParsing(boolean isComplete);

    /**
     * Tests whether the signature of a stream's start is part of the current stream.
     *
     * @param bytes has that signature at {@code index}, which is the input's {@code offset}
     */
    Match containsSignature(ContainerFormat signatureFormat, ByteBuffer bytes, int index, long offset);

    /** Returns the header of a file that starts at the last boundary, or as much of it as is known. */
    ByteString createHeader();

    /** Returns the offset to which absolute offsets refer, or -1. */
    default long getStreamStartOffset() {
        return -1;
    }

    /** Returns the lowest offset that can still become a boundary, or any offset past the consumed bytes. */
    default long getSettledOffset() {
        return Long.MAX_VALUE;
    }

    /** Returns whether no complete stream can end with the consumed bytes and {@code unconsumedBytes} more. */
    boolean isTruncated(int unconsumedBytes);

    /** Returns whether the last frames lack a sign of their end. A complete stream can lack it too. */
    default boolean mayEndInsideFrame() {
        return false;
    }

    /** Reports a boundary even if a frame may be partial there, if the format has such offsets. */
    default void forceBoundary() {}
}
