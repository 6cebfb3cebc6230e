package io.leasefs.metadata.raft.consensus;

import java.util.concurrent.TimeUnit;

/**
 * Lets only one of two members that time out together pass the pre-vote. JRaft grants both, and the split vote that
 * follows costs another election timeout. Only pre-votes are withheld, for less than a timeout, so safety is not
 * affected and no member can block elections. Any thread may call it.
 */
final class PreVoteArbiter {
    static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private long lastGrantNanos;
    private long lastCandidacyNanos;
    private String ownAddress = "";
    private LogPosition ownPosition = LogPosition.EMPTY;

    PreVoteArbiter(long nowNanos) {
        lastGrantNanos = nowNanos - WINDOW_NANOS;
        lastCandidacyNanos = nowNanos - WINDOW_NANOS;
    }

    /** Records this member's candidacy, unless it has just supported another. */
    synchronized boolean tryStartCandidacy(String address, LogPosition position, long nowNanos) {
        if (nowNanos - lastGrantNanos < WINDOW_NANOS) {
            return false;
        }
        lastCandidacyNanos = nowNanos;
        ownAddress = address;
        ownPosition = position;
        return true;
    }

    /** Records a grant, unless a concurrent candidacy of this member takes precedence: by log, then by address. */
    synchronized boolean tryGrantPreVote(String address, LogPosition position, long nowNanos) {
        if (nowNanos - lastCandidacyNanos < WINDOW_NANOS
                && (position.equals(ownPosition)
                        ? ownAddress.compareTo(address) < 0
                        : position.isBefore(ownPosition))) {
            return false;
        }
        lastGrantNanos = nowNanos;
        return true;
    }
}
