package io.leasefs.media.scan;

import com.google.protobuf.ByteString;

/**
 * All that a scanner needs to resume at {@code offset}.
 *
 * @param header the header of a file that starts at {@code offset}, or the last known header, or empty
 * @param streamStartOffset the offset to which absolute offsets in the container refer, or -1 if it is unknown
 */
public record ScanPosition(long offset, State state, ByteString header, long streamStartOffset) {
    public enum State {
        /** No byte, or only text, precedes the position. */
        START,
        /** A boundary after which units continue the current file. */
        IN_FILE,
        /** A boundary after which units are undecodable up to the next key frame. */
        AWAITING_KEY_FRAME,
        /** Parsing resumes at the next header or unit, and a file at the next key frame. */
        SEARCHING
    }

    public static ScanPosition createStart(long offset) {
        return new ScanPosition(offset, State.START, ByteString.EMPTY, offset);
    }

    /** Returns the position after a gap in the input that ends at {@code nextOffset}. */
    public ScanPosition skipTo(long nextOffset) {
        return state == State.START
                ? createStart(nextOffset)
                : new ScanPosition(nextOffset, State.SEARCHING, header, -1);
    }
}
