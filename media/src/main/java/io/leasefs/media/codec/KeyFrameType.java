package io.leasefs.media.codec;

/**
 * What a decoder omits if it starts at a key frame. It decodes all frames from the first later key frame on that is at least {@code
 * overlapKeyFrameCount} key frames and {@code overlapFrameCount} frames away.
 */
public record KeyFrameType(int overlapKeyFrameCount, int overlapFrameCount, boolean isSubstitute) {
    /** No later frame refers to an earlier one. */
    public static final KeyFrameType CLOSED = new KeyFrameType(0, 0, false);

    /** A unit of audio stands for the key frame of a video track that has no frames. */
    public static final KeyFrameType SUBSTITUTE = new KeyFrameType(0, 0, true);

    /** The leading frames follow the key frame, but are presented before it. All precede the next key frame. */
    public static final KeyFrameType OPEN = new KeyFrameType(1, 0, false);

    public static final KeyFrameType UNKNOWN = createIntraRefresh(0);

    /** The recovery count of H.264 omits frames that are no references. This allows three B-frames in a row. */
    private static final int MAX_FRAMES_PER_REFERENCE = 4;

    /** ffmpeg can decode the first refresh period wrongly, so the overlap covers at least two. */
    static KeyFrameType createIntraRefresh(int recoveryFrameCount) {
        return new KeyFrameType(2, MAX_FRAMES_PER_REFERENCE * recoveryFrameCount, false);
    }
}
