package io.leasefs.chunkserver.store.journal;

import io.leasefs.chunkserver.store.StreamShare;
import io.leasefs.protocol.wire.FeedLoad;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Admits the feeds of one disk, oldest first, until their rates reach the measured rate of destaging, or the limit of the
 * {@link SpaceForecast}. The others are stored as bulk. It performs no I/O and reads no clock. journal/feed-shares.md has the measurements behind the constants.
 *
 * <p>A wrong estimate only reorders writes. The disk counts as overloaded only if the feeds also keep falling behind.
 */
final class FeedAdmission {
    private static final long UPDATE_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

    private static final long MIN_UPDATE_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();

    /** A feed without a record for this long has left the disk. */
    private static final long IDLE_NANOS = Duration.ofMillis(2500).toNanos();

    /** A disk whose last feed has moved on will soon get another, which must find room in the journal. */
    private static final long FEED_MEMORY_NANOS = Duration.ofMinutes(1).toNanos();

    /**
     * After an excess, the admitted rate follows this fraction of the forecast's limit, which swings with each sync and seal. At the limit itself, each
     * swing would stop many feeds, whose hedges and catching up then add to the load.
     */
    private static final double STEADY_FRACTION = 0.8;

    /** The time constants with which it follows. */
    private static final double DECREASE_NANOS = Duration.ofSeconds(2).toNanos();

    private static final double INCREASE_NANOS = Duration.ofSeconds(8).toNanos();

    /** A cold process or a busy host is slow for less than this. */
    private static final long MIN_OVERLOAD_NANOS = Duration.ofSeconds(10).toNanos();

    /** The feeds of an overloaded disk lack this many seconds of their bytes. */
    private static final int OVERLOAD_DEFICIT_SECONDS = 2;

    /** A feed has one record in the queue at a time. */
    private static final class Activity {
        boolean isQueued;
        long lastNanos;
    }

    private final Map<StreamShare, Activity> activeFeeds = new LinkedHashMap<>();
    private final DestagingCosts costs;
    private final SpaceForecast forecast;
    private long updateNanos;
    private @Nullable Long lastFeedNanoTime;
    private long excessStartNanos;
    private long demandBytesPerSecond;
    private long excessBytesPerSecond;
    private long deficitBytes;
    private double previousCapacity = Double.POSITIVE_INFINITY;
    private double steadyBytesPerSecond;

    /** Whether a larger journal would have admitted more at the last update. */
    private boolean isLimitedBySpace;

    /** The rate of the feeds that have arrived since the last update. */
    private long addedBytesPerSecond;

    /** The start of the oldest feed that is not admitted, while there is an excess. */
    private long cutoffNanos;

    FeedAdmission(DestagingCosts costs, SpaceForecast forecast, long nowNanos) {
        this.costs = costs;
        this.forecast = forecast;
        updateNanos = nowNanos;
    }

    boolean hasFeeds() {
        return !activeFeeds.isEmpty()
                || (lastFeedNanoTime != null && updateNanos - lastFeedNanoTime < FEED_MEMORY_NANOS);
    }

    boolean exceedsSustainedRate() {
        return demandBytesPerSecond > forecast.getSustainedBytesPerSecond();
    }

    /** Returns the rate of the feeds that a journal of any size would admit. */
    double getSustainedBytesPerSecond() {
        return Math.min((double) demandBytesPerSecond, costs.estimateFeedBytesPerSecond());
    }

    /** Records that {@code share} has a record in the queue. Its stream may have become a feed since that arrived. */
    void recordWaiting(StreamShare share) {
        if (share.isFeed()) {
            addedBytesPerSecond += activeFeeds.containsKey(share) ? 0 : share.getBytesPerSecond();
            activeFeeds.computeIfAbsent(share, _ -> new Activity()).isQueued = true;
            share.setAdmitted(excessBytesPerSecond == 0 || share.getStartNanos() - cutoffNanos < 0);
        }
    }

    /** Returns whether the space still lasts the feed and all older ones after {@code addedBytes}. A feed's bursts exceed its rate. */
    boolean allowsBurst(StreamShare share, long addedBytes) {
        double capacity = forecast.getMaxBytesPerSecond(addedBytes);
        if (capacity >= demandBytesPerSecond - excessBytesPerSecond + addedBytesPerSecond) {
            return true;
        }
        long olderRate = activeFeeds.keySet().stream()
                .filter(feed -> feed.getStartNanos() - share.getStartNanos() < 0)
                .mapToLong(StreamShare::getBytesPerSecond)
                .sum();
        return olderRate == 0 || olderRate + share.getBytesPerSecond() <= capacity;
    }

    void recordDeparture(StreamShare share, long byteCount, long nowNanos) {
        Activity activity = activeFeeds.get(share);
        if (activity != null) {
            activity.isQueued = false;
            activity.lastNanos = nowNanos;
            deficitBytes -= byteCount;
        }
    }

    void updateAdmission(long nowNanos) {
        long intervalNanos = nowNanos - updateNanos;
        double capacity = Math.min(forecast.getSustainedBytesPerSecond(), forecast.getMaxBytesPerSecond());
        boolean isCapacityExceeded =
                capacity < Math.min(previousCapacity, (double) (demandBytesPerSecond - excessBytesPerSecond));
        boolean isUrgent = demandBytesPerSecond + addedBytesPerSecond > capacity && excessBytesPerSecond == 0;
        if (!isCapacityExceeded && intervalNanos < (isUrgent ? MIN_UPDATE_INTERVAL_NANOS : UPDATE_INTERVAL_NANOS)) {
            return;
        }
        updateNanos = nowNanos;
        previousCapacity = capacity;
        activeFeeds.keySet().removeIf(share -> !share.isFeed());
        activeFeeds.values().removeIf(activity -> !activity.isQueued && nowNanos - activity.lastNanos > IDLE_NANOS);
        demandBytesPerSecond = activeFeeds.keySet().stream()
                .mapToLong(StreamShare::getBytesPerSecond)
                .sum();
        lastFeedNanoTime = activeFeeds.isEmpty() ? lastFeedNanoTime : Long.valueOf(nowNanos);
        boolean hadExcess = excessBytesPerSecond > 0;
        updateSteadyRate(hadExcess, capacity, intervalNanos);
        capacity = Math.min(capacity, steadyBytesPerSecond);
        addedBytesPerSecond = 0;
        excessBytesPerSecond = 0;
        isLimitedBySpace = capacity < Math.min((double) demandBytesPerSecond, forecast.getSustainedBytesPerSecond());
        if (demandBytesPerSecond > capacity) {
            admitOldestFeeds(capacity, nowNanos);
        } else if (hadExcess) {
            activeFeeds.keySet().forEach(share -> share.setAdmitted(true));
        }
        if (!hadExcess || excessBytesPerSecond == 0) {
            excessStartNanos = nowNanos;
            deficitBytes = 0;
        } else {
            // A pause of this process is no evidence of an overload.
            long countedNanos = Math.min(intervalNanos, 5 * UPDATE_INTERVAL_NANOS);
            excessStartNanos += intervalNanos - countedNanos;
            long limitBytes = 2 * OVERLOAD_DEFICIT_SECONDS * demandBytesPerSecond;
            deficitBytes = Math.clamp(
                    deficitBytes + (long) (countedNanos / 1e9 * demandBytesPerSecond),
                    -demandBytesPerSecond,
                    limitBytes);
        }
    }

    FeedLoad describeLoad() {
        boolean isOverloaded = updateNanos - excessStartNanos >= MIN_OVERLOAD_NANOS
                && deficitBytes > OVERLOAD_DEFICIT_SECONDS * demandBytesPerSecond;
        return FeedLoad.newBuilder()
                .setBytesPerSecond(demandBytesPerSecond)
                .setExcessBytesPerSecond(excessBytesPerSecond)
                .setOverloadedDiskCount(isOverloaded ? 1 : 0)
                .setHasSmallJournal(isOverloaded && isLimitedBySpace)
                .setIsDestagingBehind(costs.isBehind(updateNanos))
                .build();
    }

    private void updateSteadyRate(boolean hadExcess, double capacity, long intervalNanos) {
        double rate = Math.max(capacity, steadyBytesPerSecond);
        if (hadExcess) {
            double targetRate = Math.clamp(
                    STEADY_FRACTION * forecast.getMaxBytesPerSecond(), 0, forecast.getSustainedBytesPerSecond());
            double change = targetRate - steadyBytesPerSecond;
            rate = steadyBytesPerSecond
                    + change * Math.min(1, intervalNanos / (change < 0 ? DECREASE_NANOS : INCREASE_NANOS));
        }
        steadyBytesPerSecond = Math.min(rate, (double) demandBytesPerSecond);
    }

    /** The oldest feed is admitted whatever its rate. */
    private void admitOldestFeeds(double capacity, long nowNanos) {
        long totalRate = 0;
        for (StreamShare share : activeFeeds.keySet().stream()
                .sorted(Comparator.comparingLong(feed -> feed.getStartNanos() - nowNanos))
                .toList()) {
            boolean isAdmitted = totalRate == 0 || totalRate + share.getBytesPerSecond() <= capacity;
            totalRate += share.getBytesPerSecond();
            share.setAdmitted(isAdmitted);
            if (!isAdmitted) {
                cutoffNanos = excessBytesPerSecond == 0 ? share.getStartNanos() : cutoffNanos;
                excessBytesPerSecond += share.getBytesPerSecond();
            }
        }
    }
}
