package io.leasefs.client.recording;

import com.google.protobuf.ByteString;

/** Receives what is needed to split a stream into playable files, before the scanner's boundary passes the offset. */
public interface SplitListener {
    void addEntryPoint(EntryPoint entryPoint);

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
