package io.leasefs.chunkserver.store.journal;

import io.leasefs.chunkserver.store.StreamShare;
import io.leasefs.protocol.wire.FeedLoad;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Admits the feeds of one disk, oldest first, until their rates reach the measured rate of destaging. The others are stored as bulk. It
 * performs no I/O and reads no clock. journal/feed-shares.md has the measurements behind the constants.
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

    /** The samples omit the syncs of short files and of the directory, and bulk must not starve. */
    private static final double USABLE_FRACTION = 0.8;

    /** While the journal is fuller than bulk can make it, the estimate is too high. Its space must then last the admitted feeds this long. */
    private static final int MIN_SPACE_SECONDS = 4;

    private static final int SAMPLE_COUNT = 32;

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
    private final double[] sampledRates = new double[SAMPLE_COUNT];
    private int sampleCount;
    private long shortStepBytes;
    private long shortStepNanos;
    private long lastStepEndNanos;
    private long updateNanos;
    private @Nullable Long lastFeedNanoTime;
    private long excessStartNanos;
    private long demandBytesPerSecond;
    private long excessBytesPerSecond;
    private long deficitBytes;

    /** The rate that new feeds may add before the next update. */
    private double spareBytesPerSecond = Double.POSITIVE_INFINITY;

    /** The start of the oldest feed that is not admitted, while there is an excess. */
    private long cutoffNanos;

    FeedAdmission(long nowNanos) {
        lastStepEndNanos = nowNanos;
        updateNanos = nowNanos;
    }

    boolean hasFeeds() {
        return !activeFeeds.isEmpty()
                || (lastFeedNanoTime != null && updateNanos - lastFeedNanoTime < FEED_MEMORY_NANOS);
    }

    /**
     * Records a step of the destager. A short one counts only if it is a feed's, because the seeks of small files say nothing about
     * the capacity for feeds.
     *
     * @param sampleBytes the size of a long step, up to which short ones are summed
     */
    void recordStep(long byteCount, long sampleBytes, boolean isFeed, long submitNanos, long nowNanos) {
        long durationNanos = Math.min(nowNanos - submitNanos, nowNanos - lastStepEndNanos);
        lastStepEndNanos = nowNanos;
        if (byteCount >= sampleBytes) {
            addSample(byteCount, durationNanos);
        } else if (isFeed) {
            shortStepBytes += byteCount;
            shortStepNanos += durationNanos;
            if (shortStepBytes >= sampleBytes) {
                addSample(shortStepBytes, shortStepNanos);
                shortStepBytes = 0;
                shortStepNanos = 0;
            }
        }
    }

    /** Records that {@code share} has a record in the queue. Its stream may have become a feed since that arrived. */
    void recordWaiting(StreamShare share) {
        if (share.isFeed()) {
            spareBytesPerSecond -= activeFeeds.containsKey(share) ? 0 : share.getBytesPerSecond();
            activeFeeds.computeIfAbsent(share, _ -> new Activity()).isQueued = true;
            share.setAdmitted(excessBytesPerSecond == 0 || share.getStartNanos() - cutoffNanos < 0);
        }
    }

    void recordDeparture(StreamShare share, long byteCount, long nowNanos) {
        Activity activity = activeFeeds.get(share);
        if (activity != null) {
            activity.isQueued = false;
            activity.lastNanos = nowNanos;
            deficitBytes -= byteCount;
        }
    }

    /** @param freeBytes the space that the journal has for packets */
    void updateAdmission(long freeBytes, boolean isSpaceScarce, long nowNanos) {
        long intervalNanos = nowNanos - updateNanos;
        boolean isUrgent = isSpaceScarce || (spareBytesPerSecond < 0 && excessBytesPerSecond == 0);
        if (intervalNanos < (isUrgent ? MIN_UPDATE_INTERVAL_NANOS : UPDATE_INTERVAL_NANOS)) {
            return;
        }
        updateNanos = nowNanos;
        activeFeeds.keySet().removeIf(share -> !share.isFeed());
        activeFeeds.values().removeIf(activity -> !activity.isQueued && nowNanos - activity.lastNanos > IDLE_NANOS);
        demandBytesPerSecond = activeFeeds.keySet().stream()
                .mapToLong(StreamShare::getBytesPerSecond)
                .sum();
        lastFeedNanoTime = activeFeeds.isEmpty() ? lastFeedNanoTime : Long.valueOf(nowNanos);
        boolean hadExcess = excessBytesPerSecond > 0;
        double capacity = estimateCapacity();
        if (isSpaceScarce) {
            capacity = Math.min(capacity, (double) freeBytes / MIN_SPACE_SECONDS);
        }
        spareBytesPerSecond = capacity - demandBytesPerSecond;
        excessBytesPerSecond = 0;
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
                .build();
    }

    private void addSample(long byteCount, long durationNanos) {
        System.arraycopy(sampledRates, 0, sampledRates, 1, SAMPLE_COUNT - 1);
        sampledRates[0] = byteCount * 1e9 / Math.max(1, durationNanos);
        sampleCount = Math.min(sampleCount + 1, SAMPLE_COUNT);
    }

    /** Takes the upper quartile, because a step may also have waited for a read or a flush. */
    private double estimateCapacity() {
        if (sampleCount < 4) {
            return Double.POSITIVE_INFINITY;
        }
        double[] rates = Arrays.copyOf(sampledRates, sampleCount);
        Arrays.sort(rates);
        return USABLE_FRACTION * rates[sampleCount * 3 / 4];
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
