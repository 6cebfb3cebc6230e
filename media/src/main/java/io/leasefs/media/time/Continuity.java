package io.leasefs.media.time;

/** What the timestamps of a frame or fragment show. */
public enum Continuity {
    CONTINUOUS,
    /** They do not continue those of the previous one. */
    JUMP,
    /** A frame of the fragment lasts through a pause. */
    INNER_PAUSE
}
