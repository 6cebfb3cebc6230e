package io.leasefs.media.splice;

/** How the frames of a range of a file follow those of the previous range. */
public enum Transition {
    /** One muxer has written both, so the range need not start with a key frame. */
    CONTINUATION,
    /** It starts at the next frame of the same video, a key frame, with the timestamps and the interleaving of another muxer. */
    HANDOVER,
    /** Frames can be missing before its first key frame. */
    RESTART
}
