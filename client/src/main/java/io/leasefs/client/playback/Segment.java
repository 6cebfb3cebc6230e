package io.leasefs.client.playback;

import io.leasefs.media.scan.ContainerFormat;
import io.leasefs.media.splice.Container;

/**
 * A group of pictures, as a byte range of a stored file.
 *
 * @param container the header of its stream, which starts at {@code headerOffset}
 * @param isDiscontinuity its timestamps may not continue those of the previous segment
 * @param endSampleOffset usually 0. Otherwise the segment is one MP4 fragment, in which another recorder takes over at the frame with this
 *     file offset. {@link Container#cutFragment} removes the frames from there on.
 */
public record Segment(
        String path,
        long fileId,
        Container container,
        long headerOffset,
        long startOffset,
        long endOffset,
        long startMillis,
        long endMillis,
        boolean isDiscontinuity,
        long endSampleOffset) {
    public ContainerFormat getFormat() {
        return container.getFormat();
    }

    /** Returns the length of the header that a player needs before this segment. */
    public int getHeaderBytes() {
        return container.getHeaderBytes();
    }

    public Segment withDiscontinuity() {
        return new Segment(
                path,
                fileId,
                container,
                headerOffset,
                startOffset,
                endOffset,
                startMillis,
                endMillis,
                true,
                endSampleOffset);
    }

    public SegmentPosition getPosition() {
        return new SegmentPosition(
                fileId, headerOffset, startOffset, endOffset, startMillis, endMillis, isDiscontinuity, endSampleOffset);
    }
}
