package io.leasefs.media;

import com.google.protobuf.ByteString;

/** Receives what is needed to split a stream into playable files, before the scanner's boundary passes the offset. */
public interface SplitListener {
    /** A reason why the files of a stream may not play by themselves. */
    enum Warning {
        /** Frames next to an entry point depend on both files, and the previous one does not extend over them. */
        DEPENDENT_KEY_FRAME,
        /** The header of MP4 or Matroska follows binary data, and so starts no stream. */
        EMBEDDED_STREAM,
        /** The timestamps skip frames where a restarted recorder continues the stream. */
        SKIPPED_FRAMES
    }

    void addEntryPoint(EntryPoint entryPoint);

    /** Precedes the entry point at {@code offset} if the frames after it do not play in a file with the bytes before it. */
    default void requireSplit(long offset) {}

    /**
     * Returns whether two files may overlap, so that each frame plays in one of them. An entry point is then reported before the
     * boundary passes its {@link EntryPoint#previousEndOffset}, which can be many frames after its key frame.
     */
    default boolean allowsOverlap() {
        return false;
    }

    /**
     * Returns whether {@link #addInvalidElement} counts as a sign of missing input. Text between elements is no such sign, so it is
     * then read as an element if its size is possible.
     */
    default boolean isVerifying() {
        return false;
    }

    /** Reports a frame of the first video stream, in decoding order, if the listener {@linkplain #allowsOverlap allows an overlap}. */
    default void addVideoFrame(long presentationTime) {}

    /** Reports that the last video frame is presented before the key frame that precedes it. */
    default void addLeadingFrame() {}

    default void addWarning(Warning warning, long offset) {}

    /**
     * The scanned bytes at {@code offset} hold an offset or a size that would be wrong after a split. The
     * {@code replacement} has the same size, and is correct with and without a split.
     */
    void replaceBytes(long offset, ByteString replacement);

    /** Like {@link #replaceBytes}, for bytes that are wrong only in a file that lacks the start of the stream. */
    default void replaceBytesAfterSplit(long offset, ByteString replacement) {}

    /**
     * Reports the header of a fragment, cluster or block of MP4 or Matroska.
     *
     * @param idBytes the length of the box type or element id, which determines how often other data matches it
     */
    default void addMediaElement(long offset, int idBytes) {}

    /** Reports a header of MP4 or Matroska that is invalid, or that shows that fragments are missing before it. */
    default void addInvalidElement() {}
}
