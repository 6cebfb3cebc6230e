package io.leasefs.chunkserver.store.journal;

import io.leasefs.chunkserver.store.JournalStatus;
import java.util.List;

/**
 * Decides what a journal takes from the time that destaging needs. It performs no I/O and reads no clock.
 *
 * <p>Rule: the admitted feeds do not reach any retained record before destaging has released it. A ring frees a record only after all
 * older ones, so each replica has a <i>headroom</i>, the bytes that fit before its oldest record, and a <i>release time</i>, in which
 * the disk writes and syncs it and all older ones. As the ratio of the two nears the rate of the feeds, first the replica is synced, then
 * other writes wait, and then the newest feeds do. journal/journal-admission.md has the measurements behind the constants.
 */
final class SpaceForecast {
    /** The multiples of the feeds' rate at which each of the three begins. */
    private static final double SYNC_MARGIN = 2.25;

    private static final double BULK_MARGIN = 1.8;
    private static final double FEED_MARGIN = 1.25;

    /** Beyond the fill at which the disk counts as slow, a sixteenth of the journal remains for the oldest feeds, with this margin. */
    private static final double RESERVE_MARGIN = 3;

    /** A release also waits for the sync of the directory and for two of the journal's state, and each of those for the running steps. */
    private static final int TRIM_STEP_COUNT = 8;

    /** Other writes also wait while destaging is behind by this share of the journal, so that a large one has room for more feeds. */
    private static final int MAX_OVERDUE_DIVISOR = 8;

    /** Beyond that, the capacity for feeds falls by twice the share of the journal that they add, at most to this fraction. */
    private static final double MIN_SUSTAINED_FRACTION = 0.75;

    /** Each step of a replica waits for the three that run at once. */
    private static final int STEP_TIME_FACTOR = 4;

    private final long usableBytes;
    private final long reserveBytes;
    private final DestagingCosts costs;
    private double feedBytesPerSecond;
    private double maxBytesPerSecond = Double.POSITIVE_INFINITY;
    private long dueAddress;
    private long overdueBytes;
    private long overdueFeedBytes;
    private long bulkStepBytes;
    private long freeBytes;

    /** What other writes may still take until the next update, of the least headroom and of the disk's time. */
    private double spareBytes;

    private double spareSeconds;

    SpaceForecast(long sizeBytes, DestagingCosts costs) {
        this.usableBytes = JournalStatus.computeNearlyFullBytes(sizeBytes);
        this.reserveBytes = sizeBytes / 16;
        this.costs = costs;
        updateForecast(List.of(), 0, 0, 0);
    }

    /** @param retentions in the order of their addresses */
    void updateForecast(
            List<Journal.Retention> retentions, long trimAddress, long endAddress, double newFeedBytesPerSecond) {
        feedBytesPerSecond = newFeedBytesPerSecond;
        dueAddress = 0;
        overdueBytes = 0;
        overdueFeedBytes = 0;
        spareSeconds = costs.estimateWriteSeconds(usableBytes / MAX_OVERDUE_DIVISOR);
        maxBytesPerSecond = Double.POSITIVE_INFINITY;
        spareBytes = usableBytes;
        double queueSeconds = TRIM_STEP_COUNT * costs.estimateStepSeconds();
        freeBytes = trimAddress + usableBytes + reserveBytes - endAddress;
        applyLimits(freeBytes - reserveBytes, queueSeconds);
        long bulkBytes = 0;
        int bulkCount = 0;
        for (Journal.Retention retention : retentions) {
            long addedBytes = (long) (retention.bytesPerSecond() * queueSeconds);
            double ownSeconds =
                    retention.needsSync() ? costs.estimateSyncSeconds(retention.unwrittenBytes() + addedBytes) : 0;
            double releaseSeconds = queueSeconds + STEP_TIME_FACTOR * ownSeconds;
            queueSeconds += ownSeconds;
            overdueBytes += retention.overdueBytes();
            overdueFeedBytes += retention.isBulk() ? 0 : retention.overdueBytes();
            long headroomBytes = retention.address() + usableBytes - endAddress;
            if (headroomBytes < SYNC_MARGIN * feedBytesPerSecond * releaseSeconds) {
                dueAddress = retention.address() + 1;
            }
            applyLimits(headroomBytes, releaseSeconds);
            spareSeconds -= estimateOverdueSeconds(retention);
            if (retention.isBulk() && retention.unwrittenBytes() > 0) {
                bulkBytes += retention.unwrittenBytes();
                bulkCount++;
            }
        }
        bulkStepBytes = bulkBytes > usableBytes / MAX_OVERDUE_DIVISOR / 2 ? bulkBytes / bulkCount : Long.MAX_VALUE;
    }

    /** Returns the unwritten bytes from which a stream other than an admitted feed should get a step, so that the others need not wait. */
    long getBulkStepBytes() {
        return bulkStepBytes;
    }

    /** Returns the rate of feeds that destaging sustains. If it falls behind, the measured rate was too high, or feeds catch up. */
    double getSustainedBytesPerSecond() {
        double excessBytes = Math.max(0, overdueBytes - usableBytes / MAX_OVERDUE_DIVISOR);
        return Math.max(MIN_SUSTAINED_FRACTION, 1 - 2 * excessBytes / usableBytes) * costs.estimateFeedBytesPerSecond();
    }

    /** Returns a value from 0 to 1 that grows with the whole steps of feeds that wait, and is 1 while a replica is due. */
    double getBacklogPressure() {
        return dueAddress > 0 ? 1 : Math.min(1, (double) overdueFeedBytes * MAX_OVERDUE_DIVISOR / usableBytes);
    }

    /** Returns the highest rate of feeds for which the space lasts. */
    double getMaxBytesPerSecond() {
        return maxBytesPerSecond;
    }

    /** Returns about that rate after {@code addedBytes} more. */
    double getMaxBytesPerSecond(long addedBytes) {
        return addedBytes < freeBytes ? maxBytesPerSecond * (freeBytes - addedBytes) / freeBytes : 0;
    }

    /** Returns the address below which the records should be released now. */
    long getDueAddress() {
        return dueAddress;
    }

    boolean allowsBulk() {
        return spareBytes > 0 && spareSeconds > 0;
    }

    /** Records a write beyond the share of an admitted feed. {@code addsSync} if its replica retains no other packets. */
    void chargeBulk(long byteCount, boolean addsSync) {
        double seconds = addsSync ? costs.estimateSyncSeconds(byteCount) : costs.estimateWriteSeconds(byteCount);
        spareBytes -= byteCount + BULK_MARGIN * feedBytesPerSecond * seconds;
        spareSeconds -= costs.estimateWriteSeconds(byteCount);
    }

    /** The bytes that a feed collects for its next step are not overdue, nor is its seal. */
    private double estimateOverdueSeconds(Journal.Retention retention) {
        if (!retention.isBulk()) {
            return costs.estimateWriteSeconds(retention.overdueBytes());
        }
        return retention.isSealing()
                ? costs.estimateSyncSeconds(retention.unwrittenBytes())
                : costs.estimateWriteSeconds(retention.unwrittenBytes());
    }

    private void applyLimits(long headroomBytes, double releaseSeconds) {
        spareBytes = Math.min(spareBytes, headroomBytes - BULK_MARGIN * feedBytesPerSecond * releaseSeconds);
        double availableBytes = Math.max(headroomBytes / FEED_MARGIN, (headroomBytes + reserveBytes) / RESERVE_MARGIN);
        maxBytesPerSecond = Math.min(maxBytesPerSecond, availableBytes / releaseSeconds);
    }
}
