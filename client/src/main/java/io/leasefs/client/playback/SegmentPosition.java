package io.leasefs.client.playback;

import io.leasefs.media.splice.Container;

/** A {@link Segment} without the path and the header of its file. */
public record SegmentPosition(
        long fileId,
        long headerOffset,
        long startOffset,
        long endOffset,
        long startMillis,
        long endMillis,
        boolean isDiscontinuity,
        long endSampleOffset) {
    Segment toSegment(String path, Container container) {
        return new Segment(
                path,
                fileId,
                container,
                headerOffset,
                startOffset,
                endOffset,
                startMillis,
                endMillis,
                isDiscontinuity,
                endSampleOffset);
    }
}
