package io.leasefs.client.playback;

import io.leasefs.media.scan.ContainerFormat;

/**
 * A group of pictures, as a byte range of a stored file.
 *
 * @param headerBytes the length of the start of the file that a player needs before it
 * @param isDiscontinuity its timestamps may not continue those of the previous segment
 */
public record Segment(
        String path,
        long fileId,
        ContainerFormat format,
        int headerBytes,
        long startOffset,
        long endOffset,
        long startMillis,
        long endMillis,
        boolean isDiscontinuity) {
    public Segment withDiscontinuity() {
        return new Segment(path, fileId, format, headerBytes, startOffset, endOffset, startMillis, endMillis, true);
    }
}
