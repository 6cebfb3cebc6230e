package io.leasefs.metadata.raft.consensus;

import java.util.concurrent.TimeUnit;

/**
 * Keeps the successor of a leader with a slow link from giving way too. If its link is also slow, the clients' load is the likely
 * cause, and each failover adds to that load. Confined to one thread.
 */
final class LinkHandoverBackoff {
    private static final long MIN_DELAY_MILLIS = TimeUnit.SECONDS.toMillis(30);
    private static final long MAX_DELAY_MILLIS = TimeUnit.MINUTES.toMillis(8);
    private static final int DELAY_FACTOR = 4;

    private long delayMillis;
    private long endMillis = Long.MIN_VALUE;

    /** Records that another member has given way. */
    void recordHandover(long nowMillis) {
        boolean isRepeated = nowMillis - MAX_DELAY_MILLIS < endMillis;
        delayMillis = isRepeated ? Math.min(DELAY_FACTOR * delayMillis, MAX_DELAY_MILLIS) : MIN_DELAY_MILLIS;
        endMillis = nowMillis + delayMillis;
    }

    boolean allowsHandover(long nowMillis) {
        return nowMillis >= endMillis;
    }
}
