package io.leasefs.chunkserver.store.log;

import com.google.common.collect.EvictingQueue;
import io.leasefs.chunkserver.store.CompactionMode;

/**
 * Decides whether new replicas are {@linkplain WriteBehind written behind}. That costs one write per byte. Compaction
 * costs a read and a write, but only for the bytes that outlive their neighbors, and those are few if a retention period
 * deletes them. The policy therefore writes behind while the lifetime of most recent bytes is unknown.
 *
 * <p>A deletion is an <em>expiry</em> if a recent one had nearly the same age. Other deletions show an unknown lifetime.
 * Above 30% of live bytes on the disk, every lifetime counts as unknown: past expiries do not rule out random deletions,
 * and under those, compaction could not empty a larger log as fast as feeds use space. Neither rule depends on the layout,
 * so the decision does not reinforce itself. journal/write-behind.md has the measurements. Confined to the store's loop.
 */
final class WriteBehindPolicy {
    /** Covers several retention periods. About one random deletion in six then passes for an expiry. */
    private static final int RECENT_AGE_COUNT = 16;

    /** The ages of two expiries differ by at most this share, which the free space of a full disk absorbs. */
    private static final double MAX_AGE_DEVIATION = 0.02;

    /** The sums decay over this share of the capacity in writes. That is 30 hours of 24 TB, so daily deletions count. */
    private static final double WINDOW_CAPACITY_FRACTION = 0.05;

    /** The share of expiries follows this share of the capacity in deletions. A full disk has little time to react. */
    private static final double EXPIRY_WINDOW_CAPACITY_FRACTION = 0.005;

    private static final double MIN_SAMPLE_CAPACITY_FRACTION = 0.002;
    private static final double MAX_UNPROVEN_CAPACITY_FRACTION = 0.3;

    /** The two shares differ, because each change leaves segments with both kinds of replicas, which need compaction. */
    private static final double START_UNKNOWN_FRACTION = 0.6;

    private static final double STOP_UNKNOWN_FRACTION = 0.4;

    private final CompactionMode mode;
    private final EvictingQueue<Long> recentAges = EvictingQueue.create(RECENT_AGE_COUNT);
    private long capacityBytes;
    private boolean hasJournalSpace;
    private long newBytes;
    private double writtenBytes;
    private double deletedBytes;
    private double expiredWeight;
    private double deletedWeight;
    private boolean isLifetimeUnknown;

    WriteBehindPolicy(CompactionMode mode) {
        this.mode = mode;
    }

    boolean isActive() {
        return (isLifetimeUnknown || mode == CompactionMode.EAGER) && hasJournalSpace;
    }

    /** Returns whether most recent deletions were no expiries. They leave dead bytes in every segment. */
    boolean hasRandomDeletions() {
        return expiredWeight < deletedWeight / 2 && deletedBytes > capacityBytes * MIN_SAMPLE_CAPACITY_FRACTION;
    }

    /** {@code age} is the number of replicas that were created after the deleted one. */
    void recordDeletion(long age, long byteCount) {
        deletedBytes += byteCount;
        boolean isExpiry = recentAges.stream().anyMatch(other -> Math.abs(other - age) <= age * MAX_AGE_DEVIATION);
        double weight =
                capacityBytes == 0 ? 0 : Math.min(1, byteCount / (capacityBytes * EXPIRY_WINDOW_CAPACITY_FRACTION));
        expiredWeight += ((isExpiry ? 1 : 0) - expiredWeight) * weight;
        deletedWeight += (1 - deletedWeight) * weight;
        recentAges.add(age);
    }

    void recordAppend(long byteCount) {
        newBytes += byteCount;
    }

    /** Decides anew. {@code hasSpace} says whether the disk can hold the open replicas twice, and their segments. */
    void recordUsage(long newCapacityBytes, long liveBytes, boolean hasSpace) {
        capacityBytes = newCapacityBytes;
        hasJournalSpace = hasSpace;
        double decayFactor = Math.exp(-newBytes / (1 + capacityBytes * WINDOW_CAPACITY_FRACTION));
        writtenBytes = (writtenBytes + newBytes) * decayFactor;
        newBytes = 0;
        deletedBytes *= decayFactor;
        double expiredBytes = deletedWeight == 0 ? deletedBytes : deletedBytes * expiredWeight / deletedWeight;
        double unknownBytes =
                liveBytes > capacityBytes * MAX_UNPROVEN_CAPACITY_FRACTION ? writtenBytes : deletedBytes - expiredBytes;
        isLifetimeUnknown = writtenBytes > capacityBytes * MIN_SAMPLE_CAPACITY_FRACTION
                && unknownBytes > writtenBytes * (isLifetimeUnknown ? STOP_UNKNOWN_FRACTION : START_UNKNOWN_FRACTION);
    }
}
