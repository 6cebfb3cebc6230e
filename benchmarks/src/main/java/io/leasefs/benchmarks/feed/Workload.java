package io.leasefs.benchmarks.feed;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * What the feeds do. Times count from the end of the warm-up.
 *
 * @param flushSizeBytes the size of every flush, or empty for the mix of bit rates
 * @param rateScale multiplies the bit rates of the mix
 * @param drainTimeout how long outstanding calls may take after {@code duration}
 * @param writesPerFlush the number of evenly spaced writes per flush interval, of which the last one flushes
 * @param generatorIndex this process runs the feeds whose index modulo {@code generatorCount} is this value
 */
public record Workload(
        int feedCount,
        OptionalLong flushSizeBytes,
        double rateScale,
        Duration flushInterval,
        Duration warmUpTime,
        Duration duration,
        boolean prefill,
        List<RollOver> rollOvers,
        int followerCount,
        int clientCount,
        int threadCount,
        Duration drainTimeout,
        int writesPerFlush,
        int generatorIndex,
        int generatorCount) {
    private static final long MAX_FLUSH_SIZE_BYTES = 1 << 30;

    private record RateTier(double megabitsPerSecond, int percent) {}

    /** The mean is 8.1 Mbit/s, and the fastest 8% of the feeds write 43% of the bytes. */
    private static final List<RateTier> RATE_MIX = List.of(
            new RateTier(0.3, 8),
            new RateTier(1, 12),
            new RateTier(2, 18),
            new RateTier(4, 22),
            new RateTier(8, 22),
            new RateTier(15, 10),
            new RateTier(25, 4),
            new RateTier(50, 3),
            new RateTier(100, 1));

    public Workload {
        checkArgument(feedCount >= 0, "--feeds must not be negative, got %s", feedCount);
        checkArgument(clientCount > 0, "--clients must be positive, got %s", clientCount);
        checkArgument(threadCount > 0, "--threads must be positive, got %s", threadCount);
        checkArgument(writesPerFlush > 0, "--writes-per-flush must be positive, got %s", writesPerFlush);
        checkArgument(
                generatorIndex >= 0 && generatorIndex < generatorCount,
                "--generator-index must be at least 0, and below --generators, got %s",
                generatorIndex);
        checkArgument(rateScale > 0, "--rate-scale must be positive, got %s", rateScale);
        checkArgument(flushInterval.isPositive(), "--flush-interval must be positive");
        checkArgument(duration.compareTo(flushInterval) >= 0, "--duration must be at least --flush-interval");
        checkArgument(
                followerCount >= 0 && followerCount <= feedCount,
                "--followers must be between 0 and --feeds, got %s",
                followerCount);
        long largestFlushBytes = flushSizeBytes.orElse(computeFlushSize(RATE_MIX.getLast(), rateScale, flushInterval));
        checkArgument(
                largestFlushBytes > 0 && largestFlushBytes <= MAX_FLUSH_SIZE_BYTES,
                "a flush must have between 1 byte and 1GiB, got %s bytes",
                largestFlushBytes);
        checkArgument(
                rollOvers.stream().allMatch(rollOver -> rollOver.time().compareTo(duration) < 0),
                "--roll-over must be earlier than --duration");
        rollOvers = rollOvers.stream()
                .distinct()
                .sorted(Comparator.comparing(RollOver::time))
                .toList();
    }

    /** Returns the indexes of the feeds that this process runs. */
    int[] listFeedIndexes() {
        return IntStream.range(0, feedCount)
                .filter(index -> index % generatorCount == generatorIndex)
                .toArray();
    }

    /** Returns the size of each flush of a feed. The mix is assigned by quantile, so every run has the same one. */
    int getFlushSizeBytes(int feedIndex) {
        double percentile = 100 * (feedIndex + 0.5) / feedCount;
        int tierIndex = 0;
        while (percentile >= RATE_MIX.get(tierIndex).percent()) {
            percentile -= RATE_MIX.get(tierIndex++).percent();
        }
        return (int) flushSizeBytes.orElse(computeFlushSize(RATE_MIX.get(tierIndex), rateScale, flushInterval));
    }

    private static long computeFlushSize(RateTier tier, double rateScale, Duration flushInterval) {
        return Math.max(1, Math.round(tier.megabitsPerSecond() * 1e6 / 8 * rateScale * flushInterval.toNanos() / 1e9));
    }

    /** Returns when a feed's first flush is due. Multiples of an irrational number spread the phases evenly. */
    long getFirstDueNanos(int feedIndex) {
        return (long) ((feedIndex * (1 + Math.sqrt(5)) / 2) % 1 * flushInterval.toNanos()) - warmUpTime.toNanos();
    }

    /**
     * Returns how many bytes a feed writes before the warm-up. In the steady state the feeds are spread uniformly over
     * their chunks. One that would not reach a chunk boundary from its offset does not reach it from 0 either, and is
     * not prefilled.
     */
    int getPrefillBytes(int feedIndex, long chunkSizeBytes) {
        long offset = (long) ((feedIndex * Math.sqrt(2)) % 1 * chunkSizeBytes);
        long flushCount = Math.ceilDiv(warmUpTime.plus(duration).toNanos(), flushInterval.toNanos());
        boolean reachesBoundary = offset + flushCount * getFlushSizeBytes(feedIndex) >= chunkSizeBytes;
        return prefill && reachesBoundary ? Math.toIntExact(offset) : 0;
    }

    /** Returns whether a reader follows this feed. The followed feeds are spread over all bit rates. */
    boolean isFollowed(int feedIndex) {
        return (long) feedIndex * followerCount % feedCount < followerCount;
    }
}
