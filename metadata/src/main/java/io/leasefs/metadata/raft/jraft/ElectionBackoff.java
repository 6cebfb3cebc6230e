package io.leasefs.metadata.raft.jraft;

import io.leasefs.metadata.raft.RaftSettings;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The time that a member allows a ballot, as its candidate or as a voter. It doubles after each ballot that yields no
 * leader, because a ballot needs six syncs and a round trip, which may take any time. A ballot follows a successful
 * pre-vote, so an outage of a majority lengthens nothing. Any thread may call it.
 */
public final class ElectionBackoff {
    private static final int MAX_DOUBLING_COUNT = 5;

    public static final int MAX_TIMEOUT_MILLIS = (RaftSettings.ELECTION_TIMEOUT_MILLIS << MAX_DOUBLING_COUNT) * 3 / 2;

    private long ballotTerm;
    private int doublingCount;
    private int timeoutMillis = RaftSettings.ELECTION_TIMEOUT_MILLIS;

    /** Returns the timeout of the ballot in {@code term}. Each leader logs an entry, so {@code lastLogTerm} shows a success. */
    synchronized int startBallot(long term, long lastLogTerm) {
        if (term > ballotTerm) {
            doublingCount = lastLogTerm >= ballotTerm ? 0 : Math.min(doublingCount + 1, MAX_DOUBLING_COUNT);
            ballotTerm = term;
            timeoutMillis = RaftSettings.ELECTION_TIMEOUT_MILLIS << doublingCount;
            if (doublingCount > 0) {
                // JRaft's own random delay is too short to separate slow candidates.
                timeoutMillis += ThreadLocalRandom.current().nextInt(timeoutMillis / 2);
            }
        }
        return timeoutMillis;
    }
}
