package io.leasefs.protocol;

/** The limits of the messages that concern several of a writer's chunks. */
public final class ReserveLimits {
    /** The most pipelines that one allocation returns besides the first and the standbys. */
    public static final int MAX_LATER_PIPELINES = 4;

    /** The most chunks that a head announces to followers. No edit of a writer logs more. */
    public static final int MAX_LATER_CHUNKS = 16;

    private ReserveLimits() {}
}
