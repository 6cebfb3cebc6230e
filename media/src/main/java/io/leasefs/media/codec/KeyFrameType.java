package io.leasefs.media.codec;

/** What a decoder omits if it starts at a key frame. */
public enum KeyFrameType {
    /** Nothing: no later frame refers to an earlier one. */
    CLOSED(0),
    /** Nothing: a unit of audio stands for the key frame of a video track that has no frames. */
    SUBSTITUTE(0),
    /** The leading frames, which follow the key frame but are presented before it. All precede the next key frame. */
    OPEN(1),
    /**
     * The frames until an intra refresh has completed the picture. ffmpeg can decode the first refresh period wrongly, so this covers
     * two. It also stands for a key frame of unknown type.
     */
    GRADUAL(2);

    private final int overlapKeyFrameCount;

    KeyFrameType(int overlapKeyFrameCount) {
        this.overlapKeyFrameCount = overlapKeyFrameCount;
    }

    /** Returns the number of key frames after this one from which on all frames decode. */
    public int getOverlapKeyFrameCount() {
        return overlapKeyFrameCount;
    }
}
