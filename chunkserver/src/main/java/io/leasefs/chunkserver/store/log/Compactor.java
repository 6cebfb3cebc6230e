package io.leasefs.chunkserver.store.log;

import io.leasefs.chunkserver.store.log.SegmentTable.Segment;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Empties the segments in which deleted replicas have left mostly dead bytes. Retention deletes replicas in about the
 * order in which they were written, so whole segments usually die and nothing is copied.
 */
final class Compactor {
    /** One group reads while the other writes. */
    private static final int CONCURRENT_GROUP_COUNT = 2;

    private static final double MAX_LIVE_FRACTION = 0.7;
    private static final double MAX_LIVE_FRACTION_WHEN_LOW = 0.9;

    /** Unless space is low, the segments that qualify must hold this share of the log in dead bytes. */
    private static final double MIN_DEAD_FRACTION = 0.125;

    /** A round moves up to this many segments' worth, so that a scattered replica's index is rewritten rarely. */
    private static final int ROUND_SEGMENT_COUNT = 16;

    private final OpenLog log;
    private final long segmentBytes;

    Compactor(OpenLog log, long segmentBytes) {
        this.log = log;
        this.segmentBytes = segmentBytes;
    }

    /** Returns the segments to empty, sparsest first, as far as their live bytes fit in {@code availableBytes}. */
    IntSet selectSegments(long availableBytes, boolean isSpaceLow) {
        List<Segment> segments = log.catalog().getSegments().listSegments();
        double maxLiveFraction = isSpaceLow ? MAX_LIVE_FRACTION_WHEN_LOW : MAX_LIVE_FRACTION;
        List<Segment> candidates = segments.stream()
                .filter(segment -> segment.liveBytes > 0 && segment.getLiveFraction() <= maxLiveFraction)
                .sorted(Comparator.comparingDouble(Segment::getLiveFraction))
                .toList();
        double deadBytes = candidates.stream()
                .mapToDouble(segment -> segment.sizeBytes * (1 - segment.getLiveFraction()))
                .sum();
        double logBytes =
                segments.stream().mapToLong(segment -> segment.sizeBytes).sum();
        var selected = new IntOpenHashSet();
        if (deadBytes >= Math.max(segmentBytes / 16.0, isSpaceLow ? 0 : logBytes * MIN_DEAD_FRACTION)) {
            long remainingBytes = Math.min(availableBytes / 2, ROUND_SEGMENT_COUNT * segmentBytes);
            for (Segment segment : candidates) {
                remainingBytes -= segment.liveBytes;
                if (remainingBytes >= 0) {
                    selected.add(segment.number);
                }
            }
        }
        return selected;
    }

    /** Moves every replica out of {@code segments}, none of which is still written. A failed move is skipped. */
    CompletableFuture<Void> emptySegments(IntSet segments) {
        List<CatalogEntry> entries = log.catalog().listEntries();
        return log.runInBackground(() -> new ArrayDeque<>(entries.stream()
                        .filter(entry -> Arrays.stream(entry.computeFootprint())
                                .anyMatch(usage -> segments.contains(Addresses.getSegment(usage))))
                        .map(CatalogEntry::serialNumber)
                        .sorted()
                        .toList()))
                .thenCompose(serialNumbers -> {
                    int groupSize = Math.min(
                            Math.ceilDiv(serialNumbers.size(), CONCURRENT_GROUP_COUNT), GroupMover.MAX_REPLICA_COUNT);
                    return CompletableFuture.allOf(Stream.generate(() -> moveGroups(serialNumbers, groupSize, segments))
                            .limit(CONCURRENT_GROUP_COUNT)
                            .toArray(CompletableFuture[]::new));
                });
    }

    private CompletableFuture<Void> moveGroups(ArrayDeque<Long> serialNumbers, int groupSize, IntSet segments) {
        List<CatalogEntry> entries = new ArrayList<>();
        while (entries.size() < groupSize && !serialNumbers.isEmpty()) {
            CatalogEntry entry = log.catalog().findEntry(serialNumbers.remove());
            if (entry != null) {
                entries.add(entry);
            }
        }
        if (entries.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return new GroupMover(
                        log,
                        entries,
                        extents -> index -> segments.contains(Addresses.getSegment(extents.getAddress(index))),
                        (_, _) -> CompletableFuture.completedFuture(true))
                .moveReplicas()
                .thenCompose(result -> {
                    if (result.isDiskFull()) {
                        serialNumbers.clear();
                    }
                    return moveGroups(serialNumbers, groupSize, segments);
                });
    }
}
