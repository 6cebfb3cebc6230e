package io.leasefs.client.write;

import java.util.Locale;

/** The consecutive parts of a flush's wait. */
public enum FlushPhase {
    /** In the client, behind its event loop, its memory limit or an earlier flush. */
    QUEUE,
    /** Waiting for the leader to choose or log a chunk, because the stream has none to use. */
    LEADER,
    /** Waiting for chunk servers to create such a chunk, or for the next attempt. */
    CREATION,
    /** Waiting for a pipeline that then broke, or lost against a hedge. */
    HEDGE_DELAY,
    /** The flush point is not sent yet, because of a full window or a full chunk. */
    WINDOW,
    /** To the head and back, which includes the client's own event loop. */
    NETWORK,
    /** From a member to the next one and back. */
    FORWARDING,
    /** A member's event loop was late. */
    SERVER_LOOP,
    /** The write and sync of the member that finished last. */
    SYNC;

    /** Returns the name in logs and reports. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
