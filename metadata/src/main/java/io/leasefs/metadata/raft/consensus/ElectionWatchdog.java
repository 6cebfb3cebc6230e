package io.leasefs.metadata.raft.consensus;

import io.leasefs.metadata.raft.RaftSettings;
import java.util.function.LongConsumer;

/**
 * Decides when a follower acts on its leader's silence. JRaft's election timer is periodic and is not reset by a
 * heartbeat, so by itself it fires up to a whole period after its timeout.
 *
 * <p>The timeout is twice the longest recent gap between contacts or between checks. A group with punctual heartbeats
 * therefore fails over quickly, and a starved one tolerates longer pauses. Confined to one thread.
 */
final class ElectionWatchdog {
    static final long MIN_TIMEOUT_MILLIS = 200;

    /**
     * This timeout exceeds JRaft's own, until whose end another follower refuses a pre-vote unless its watchdog has
     * fired.
     */
    static final long MAX_TIMEOUT_MILLIS = RaftSettings.ELECTION_TIMEOUT_MILLIS + 50;

    static final long RETRY_INTERVAL_MILLIS = 40;

    /**
     * Covers the difference between the timeouts of two followers. Later attempts are left to JRaft's timer, because a
     * candidate that cannot win would otherwise hold the {@link PreVoteArbiter} forever.
     */
    static final int MAX_ATTEMPT_COUNT = 5;

    /** The timeout after a leader has yielded. It leaves time for that leader's last appends to arrive. */
    static final long YIELDED_TIMEOUT_MILLIS = 20;

    private static final double GAP_HALF_LIFE_MILLIS = 5000;

    private final LongConsumer timeoutHandler;
    private double longestGapMillis;
    private long term = -1;
    private long contactMillis;
    private long checkMillis;
    private long attemptMillis;
    private int attemptCount;
    private long yieldedUntilMillis = Long.MIN_VALUE;

    /** @param timeoutHandler receives the time of the last contact */
    ElectionWatchdog(LongConsumer timeoutHandler) {
        this.timeoutHandler = timeoutHandler;
    }

    /** Shortens the timeout for {@link #MIN_TIMEOUT_MILLIS}, unless {@code yieldedTerm} has ended. */
    void expectSilence(long yieldedTerm, long nowMillis) {
        if (yieldedTerm == term) {
            yieldedUntilMillis = nowMillis + MIN_TIMEOUT_MILLIS;
        }
    }

    void checkSilence(long currentTerm, long lastContactMillis, long nowMillis) {
        if (currentTerm != term) {
            // A new leader is busy with its clients' connections.
            term = currentTerm;
            yieldedUntilMillis = Long.MIN_VALUE;
            recordGap(MAX_TIMEOUT_MILLIS);
        } else {
            longestGapMillis *= Math.pow(0.5, (double) (nowMillis - checkMillis) / GAP_HALF_LIFE_MILLIS);
            recordGap(Math.max(nowMillis - checkMillis, lastContactMillis - contactMillis));
        }
        checkMillis = nowMillis;
        if (lastContactMillis != contactMillis) {
            contactMillis = lastContactMillis;
            attemptCount = 0;
        }
        long timeoutMillis = nowMillis < yieldedUntilMillis
                ? YIELDED_TIMEOUT_MILLIS
                : Math.clamp((long) (2 * longestGapMillis), MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
        boolean isDue = attemptCount == 0
                ? nowMillis - contactMillis >= timeoutMillis
                : nowMillis - attemptMillis >= RETRY_INTERVAL_MILLIS;
        if (isDue && attemptCount < MAX_ATTEMPT_COUNT) {
            attemptCount++;
            attemptMillis = nowMillis;
            timeoutHandler.accept(contactMillis);
        }
    }

    private void recordGap(long gapMillis) {
        longestGapMillis = Math.max(longestGapMillis, (double) Math.min(gapMillis, MAX_TIMEOUT_MILLIS));
    }
}
