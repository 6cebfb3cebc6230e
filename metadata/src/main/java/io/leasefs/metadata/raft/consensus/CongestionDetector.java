package io.leasefs.metadata.raft.consensus;

import io.leasefs.metadata.log.ClientLoad;
import io.leasefs.metadata.raft.RaftSettings;

/**
 * Tells a leader that its clients may be filling its link. Raft's packets are then lost like all others, and TCP delays them
 * for seconds. That load would follow a successor, so the leader is not replaced for it.
 *
 * <p>Congestion starts with a burst of the clients, which every election also causes, and lasts for as long as a quorum
 * responds late. Confined to one thread.
 */
final class CongestionDetector {
    /** A heartbeat follows the previous response after 30 ms. */
    static final long LATE_RESPONSE_MILLIS = 100;

    /** Congestion ends after this time without a burst or a late response. */
    static final long HOLD_MILLIS = 3000;

    /** For this time after a burst, a late response is attributed to the load. Writers postpone their reserves into it. */
    static final long BURST_EFFECT_MILLIS = 60_000;

    /** Below the 10 s after which a connection between members is replaced. */
    static final int MAX_TIMEOUT_MILLIS = 8000;

    /** The time that a link needs for a burst grows with the number of its senders. */
    private static final int TIMEOUT_MILLIS_PER_CONNECTION = 2;

    private long term = -1;
    private long burstCount;
    private long burstEndMillis = Long.MIN_VALUE;
    private long congestionEndMillis = Long.MIN_VALUE;

    /** Returns the timeout of a congested leader with {@code load}, or 0 if it has too few clients to be congested by them. */
    static int computeTimeoutMillis(ClientLoad load) {
        long timeoutMillis = (long) TIMEOUT_MILLIS_PER_CONNECTION * load.connectionCount();
        return timeoutMillis > RaftSettings.QUORUM_TIMEOUT_MILLIS
                ? (int) Math.min(timeoutMillis, MAX_TIMEOUT_MILLIS)
                : 0;
    }

    /**
     * Returns the timeout that replaces Raft's shorter ones, or 0 without congestion.
     *
     * @param responseAgeMillis the age of the latest request that a quorum has answered
     */
    int checkLoad(long leaderTerm, ClientLoad load, long responseAgeMillis, long nowMillis) {
        int timeoutMillis = computeTimeoutMillis(load);
        boolean isBurst = timeoutMillis > 0 && (leaderTerm != term || load.burstCount() != burstCount);
        term = leaderTerm;
        burstCount = load.burstCount();
        if (isBurst) {
            burstEndMillis = nowMillis + BURST_EFFECT_MILLIS;
        }
        if (isBurst
                || (responseAgeMillis >= LATE_RESPONSE_MILLIS
                        && nowMillis < Math.max(burstEndMillis, congestionEndMillis))) {
            congestionEndMillis = nowMillis + HOLD_MILLIS;
        }
        return nowMillis < congestionEndMillis ? timeoutMillis : 0;
    }

    /** Returns whether the load explains a slow link. */
    boolean isAfterBurst(long nowMillis) {
        return nowMillis < burstEndMillis;
    }
}
