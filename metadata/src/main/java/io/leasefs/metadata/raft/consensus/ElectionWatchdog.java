package io.leasefs.metadata.raft.consensus;

import io.leasefs.metadata.raft.RaftSettings;

/**
 * Bounds the time until a follower acts on its leader's silence. JRaft's election timer is periodic and is not reset by
 * a heartbeat, so by itself it fires up to a whole period after the election timeout. Confined to one thread.
 */
final class ElectionWatchdog {
    static final long POLL_INTERVAL_MILLIS = 20;

    /** The margin lets the timeouts of the other followers pass too. Until then they refuse a pre-vote. */
    static final long SILENCE_TIMEOUT_MILLIS = RaftSettings.ELECTION_TIMEOUT_MILLIS + 50;

    private final Runnable timeoutHandler;
    private long handledContactMillis = Long.MIN_VALUE;

    ElectionWatchdog(Runnable timeoutHandler) {
        this.timeoutHandler = timeoutHandler;
    }

    /** Runs the handler once per silence. Retries are left to JRaft's timer, whose periods are random. */
    void checkSilence(long lastContactMillis, long nowMillis) {
        if (nowMillis - lastContactMillis >= SILENCE_TIMEOUT_MILLIS && lastContactMillis != handledContactMillis) {
            handledContactMillis = lastContactMillis;
            timeoutHandler.run();
        }
    }
}
