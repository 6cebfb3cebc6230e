package io.leasefs.chunkserver.volume;

import io.leasefs.chunkserver.store.JournalStatus;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Picks the disks for new replicas in rotation, and skips some turns of those that are fuller or further behind than the others.
 *
 * <p>A replica is created about 30 s before its first byte, so choosing the least loaded disk would send a burst of feeds to it. The weights are
 * bounded, so that an empty disk takes only a quarter more than the others. journal/disk-selection.md has the figures.
 */
final class DiskRotation {
    /** The weight of a disk with the median available space. Smaller differences than one unit leave the rotation strict. */
    private static final int NORMAL_WEIGHT = 8;

    private static final int MIN_WEIGHT = 2;
    private static final int MAX_WEIGHT = 10;

    /** A journal stays near half full while its disk keeps up. From this fraction on, the weight falls. */
    private static final double NORMAL_JOURNAL_FRACTION = 0.625;

    private final int[] credits;
    private int lastIndex;

    DiskRotation(int diskCount) {
        this.credits = new int[diskCount];
    }

    /** Returns null if {@code filter} accepts none of {@code volumes}, which has one element per disk. */
    @Nullable
    Volume selectVolume(List<Volume> volumes, Predicate<Volume> filter) {
        long[] availableBytes = volumes.stream()
                .filter(filter)
                .mapToLong(Volume::getAvailableBytes)
                .sorted()
                .toArray();
        if (availableBytes.length == 0) {
            return null;
        }
        long medianBytes = availableBytes[(availableBytes.length - 1) / 2];
        int[] weights = volumes.stream()
                .mapToInt(volume -> filter.test(volume)
                        ? computeWeight(volume.getAvailableBytes(), medianBytes, volume.getJournalStatus())
                        : 0)
                .toArray();
        int maxWeight = Arrays.stream(weights).max().orElseThrow();
        while (true) {
            lastIndex = (lastIndex + 1) % credits.length;
            credits[lastIndex] += weights[lastIndex];
            if (weights[lastIndex] > 0 && credits[lastIndex] >= maxWeight) {
                credits[lastIndex] -= maxWeight;
                return volumes.get(lastIndex);
            }
        }
    }

    static int computeWeight(long availableBytes, long medianBytes, JournalStatus journal) {
        double spaceWeight = Math.min(MAX_WEIGHT, NORMAL_WEIGHT * (double) availableBytes / medianBytes);
        double journalFraction = (double) journal.usedBytes() / Math.max(1, journal.sizeBytes());
        double loadFactor = Math.min(1, (1 - journalFraction) / (1 - NORMAL_JOURNAL_FRACTION));
        return Math.max(MIN_WEIGHT, (int) Math.round(spaceWeight * loadFactor));
    }
}
