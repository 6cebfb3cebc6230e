package io.leasefs.media.scan;

/** A classified range of the input. Spans are not empty, and each one starts at the {@code endOffset} of the previous one. */
public record Span(Kind kind, long startOffset, long endOffset) implements ScanEvent {
    public enum Kind {
        /** A stream's own header. It is reported together with the first {@link #UNIT}. */
        HEADER("a container header"),
        /** Ends at a boundary: an offset at which a file has no partial frame. */
        UNIT("complete frames"),
        /** Text, or any input with {@link InputFormat#RAW}. A file can start and end at any offset. */
        RAW("data without a container"),
        FOREIGN("data that is not part of a supported container"),
        PARTIAL("an incomplete header, frame, fragment or cluster"),
        UNDECODABLE("frames without their header or key frame");

        private final String description;

        Kind(String description) {
            this.description = description;
        }

        /** Returns whether such bytes belong in no playable file. */
        public boolean isUnparsed() {
            return this == FOREIGN || this == PARTIAL || this == UNDECODABLE;
        }

        public String getDescription() {
            return description;
        }
    }
}
