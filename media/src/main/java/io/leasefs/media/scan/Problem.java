package io.leasefs.media.scan;

/** A reason why the input from {@code offset} on does not play. {@code message} is for the user, and names the remedy. */
public record Problem(Kind kind, long offset, String message) implements ScanEvent {
    public enum Kind {
        /** Neither a supported container nor text. */
        UNSUPPORTED_FORMAT,
        /** Bytes inside or after a container that are not part of it. */
        FOREIGN_BYTES,
        TEXT_BEFORE_CONTAINER,
        MISSING_HEADER,
        /** The container is valid, but no player can identify or decode its video. */
        UNPLAYABLE_VIDEO,
        /** Other video follows, which plays only in a file of its own. */
        REPLACED_VIDEO,
        /** The container does not state the codec of a stream other than video. */
        UNIDENTIFIED_STREAM
    }
}
