package io.leasefs.media.splice;

/**
 * A stored frame of any track.
 *
 * @param offset the file offset of its first packet, its block or its fragment
 * @param timeMillis its decoding time, or in Matroska its presentation time
 * @param isPrimary it belongs to the first video track, or the container has no video
 * @param lacksReference its header proves that frames are missing between the previous primary frame and it
 * @param sampleOffset its own file offset if other frames of its track precede it in its MP4 fragment, and otherwise 0
 */
public record Frame(
        long offset,
        long timeMillis,
        boolean isPrimary,
        boolean isKeyFrame,
        boolean lacksReference,
        long sampleOffset) {
    public Frame(long offset, long timeMillis, boolean isPrimary, boolean isKeyFrame, boolean lacksReference) {
        this(offset, timeMillis, isPrimary, isKeyFrame, lacksReference, 0);
    }
}
