package io.leasefs.metadata.raft.consensus;

/**
 * Tells a leader that its disk is slower than those of a majority. An entry commits once any majority has synced it, so
 * a committed entry that the leader has not synced is such evidence, and disks that are all slow produce none. The
 * leader must hand over before its queue of unsynced entries is full. Confined to one thread.
 */
final class SlowDiskDetector {
    static final long MAX_LAG_MILLIS = 500;

    private long awaitedIndex;
    private long awaitedSinceMillis;

    /** Returns whether an entry has been committed, but not synced locally, for {@link #MAX_LAG_MILLIS}. */
    boolean checkLag(long commitIndex, long syncedIndex, long nowMillis) {
        if (syncedIndex >= awaitedIndex) {
            awaitedIndex = commitIndex;
            awaitedSinceMillis = nowMillis;
        }
        return nowMillis - awaitedSinceMillis >= MAX_LAG_MILLIS;
    }
}
