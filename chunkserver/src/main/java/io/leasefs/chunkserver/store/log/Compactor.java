package io.leasefs.chunkserver.store.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.log.CatalogEntry.Sealed;
import io.leasefs.chunkserver.store.log.SegmentTable.Segment;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Empties the segments in which deleted replicas have left dead bytes, as late as the free space allows. One retention
 * period deletes replicas in the order in which they were written, so whole segments die and nothing is copied.
 *
 * <p>A sealed replica that outlives its neighbors moves whole to a dedicated file, and so is copied once at most. The
 * extents of the other replicas move to the end of the log. journal/full-disks.md compares this with other layouts.
 */
final class Compactor {
    private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
    private static final double MAX_LIVE_FRACTION = 0.7;
    private static final double MAX_LIVE_FRACTION_WHEN_URGENT = 0.95;

    /** The disk then has little time to spare, and most of what compaction would move is deleted before it must move. */
    private static final double MAX_LIVE_FRACTION_DURING_WRITE_BEHIND = 0.15;

    /** Unless it is urgent, the segments that qualify must hold this share of the stored bytes in dead bytes. */
    private static final double MIN_DEAD_FRACTION = 0.125;

    /** Compaction is urgent when the log holds this many dead bytes per byte that packets may still use. */
    private static final int MAX_DEAD_BYTES_PER_FREE_BYTE = 2;

    /** The same for its live bytes under random deletions, which fill the free space while compaction empties the log. */
    private static final int MAX_DYING_BYTES_PER_FREE_BYTE = 8;

    /**
     * A round empties up to the size of this many segments. It handles several at once, because it searches the whole
     * catalog for their replicas.
     */
    private static final int ROUND_SEGMENT_COUNT = 16;

    /** Whole replicas take several times their bytes in the selected segments, and must fit in half of the free space. */
    private static final int FREE_BYTES_PER_SELECTED_BYTE = 16;

    /** The two syncs of a smaller dedicated file would cost more than moving it within the log several times. */
    private static final int MIN_DEDICATED_BYTES = 1 << 20;

    /** With less free and dead space, compaction would move the open replicas that are written behind again and again. */
    private static final int MIN_JOURNAL_SEGMENT_COUNT = 24;

    private static final int MAX_EAGER_REPLICA_COUNT = 64;

    /** The segments that one round empties. */
    record Round(IntSet segments, boolean isUrgent, long availableBytes) {}

    private final OpenLog log;
    private final DedicatedFiles dedicatedFiles;
    private final WriteBehindPolicy policy;
    private final long segmentBytes;

    /** The replicas that move although their segments are not sparse. */
    private final LongLinkedOpenHashSet eagerSerialNumbers = new LongLinkedOpenHashSet();

    Compactor(OpenLog log, DedicatedFiles dedicatedFiles, WriteBehindPolicy policy, long segmentBytes) {
        this.policy = policy;
        this.log = log;
        this.dedicatedFiles = dedicatedFiles;
        this.segmentBytes = segmentBytes;
    }

    /** Returns the size from which a replica may have a dedicated file. */
    long getMinDedicatedBytes() {
        return Math.min(MIN_DEDICATED_BYTES, segmentBytes / 4);
    }

    void recordSpace(DiskSpace space) {
        SegmentTable table = log.catalog().getSegments();
        long slackBytes = space.getUnreservedBytes() + sumDeadBytes(table.listSegments(), false);
        policy.recordUsage(
                space.capacityBytes(), table.getLiveBytes(), slackBytes >= MIN_JOURNAL_SEGMENT_COUNT * segmentBytes);
    }

    /** Queues a replica for {@link #extractEagerReplicas}, and returns false if it cannot have a dedicated file now. */
    boolean addEagerReplica(long serialNumber) {
        return log.catalog().findEntry(serialNumber) instanceof Sealed entry
                && isExtractable(entry)
                && eagerSerialNumbers.add(serialNumber);
    }

    /** Moves queued replicas, instead of a round. Returns null if there is none, or too little space. */
    @Nullable
    CompletableFuture<Boolean> extractEagerReplicas(DiskSpace space) {
        var entries = new ArrayDeque<Sealed>();
        long remainingBytes = space.getUnreservedBytes() / 2;
        while (!eagerSerialNumbers.isEmpty()) {
            if (log.catalog().findEntry(eagerSerialNumbers.firstLong()) instanceof Sealed entry
                    && isExtractable(entry)) {
                remainingBytes -= entry.countOccupiedBytes();
                if (remainingBytes < 0 || entries.size() == MAX_EAGER_REPLICA_COUNT) {
                    break;
                }
                entries.add(entry);
            }
            eagerSerialNumbers.removeFirstLong();
        }
        return entries.isEmpty() ? null : extractReplicas(entries).thenApply(_ -> true);
    }

    /** Selects the sparsest segments, possibly none, as far as their live bytes fit in the free space. */
    Round planRound(DiskSpace space) {
        long availableBytes = space.availableBytes();
        SegmentTable table = log.catalog().getSegments();
        List<Segment> segments = table.listSegments();
        boolean isUrgent = isSpaceNeeded(space, segments);
        double normalLiveFraction =
                log.writeBehindSerialNumbers().isEmpty() ? MAX_LIVE_FRACTION : MAX_LIVE_FRACTION_DURING_WRITE_BEHIND;
        double maxLiveFraction = isUrgent ? MAX_LIVE_FRACTION_WHEN_URGENT : normalLiveFraction;
        List<Segment> candidates = new ArrayList<>(segments);
        candidates.removeIf(segment -> segment.liveBytes == 0 || segment.getLiveFraction(isUrgent) > maxLiveFraction);
        long storedBytes = table.getDedicatedBytes()
                + segments.stream().mapToLong(segment -> segment.sizeBytes).sum();
        var selected = new IntOpenHashSet();
        if (sumDeadBytes(candidates, isUrgent)
                >= Math.max(segmentBytes / 16.0, isUrgent ? 0 : storedBytes * MIN_DEAD_FRACTION)) {
            candidates.sort(Comparator.<Segment>comparingInt(segment -> segment.failedRoundCount)
                    .thenComparingDouble(segment -> segment.getLiveFraction(isUrgent)));
            long roundBytes = Math.min(
                    space.getUnreservedBytes() / FREE_BYTES_PER_SELECTED_BYTE, ROUND_SEGMENT_COUNT * segmentBytes);
            long selectedBytes = 0;
            for (Segment segment : candidates) {
                selectedBytes += segment.liveBytes;
                if (selectedBytes > (selected.isEmpty() ? availableBytes / 2 : roundBytes)) {
                    break;
                }
                selected.add(segment.number);
            }
        }
        return new Round(selected, isUrgent, availableBytes);
    }

    /**
     * Moves every replica out of the round's segments, none of which is still written, and returns whether one of them
     * is empty now. A failed move is skipped.
     */
    CompletableFuture<Boolean> runRound(Round round) {
        List<? extends CatalogEntry> unsealedEntries = log.catalog().listUnsealedEntries();
        return log.runInBackground(() -> Stream.concat(
                                unsealedEntries.stream(),
                                log.catalog().listSealedReplicas().stream().map(SealedLogReplica::createEntry))
                        .filter(entry -> Arrays.stream(entry.computeFootprint())
                                .anyMatch(usage -> round.segments().contains(Addresses.getSegment(usage))))
                        .sorted(Comparator.comparingLong(CatalogEntry::serialNumber))
                        .toList())
                .thenCompose(entries -> moveReplicas(entries, round))
                .thenApply(_ -> recordOutcome(round));
    }

    private boolean isSpaceNeeded(DiskSpace space, List<Segment> segments) {
        long liveBytes =
                segments.stream().mapToLong(segment -> segment.liveBytes).sum();
        return sumDeadBytes(segments, true) > MAX_DEAD_BYTES_PER_FREE_BYTE * space.getUnreservedBytes()
                || (policy.hasRandomDeletions()
                        && liveBytes > MAX_DYING_BYTES_PER_FREE_BYTE * space.getUnreservedBytes());
    }

    private CompletableFuture<Void> moveReplicas(List<CatalogEntry> entries, Round round) {
        var extractedEntries = new ArrayDeque<Sealed>();
        var otherSerialNumbers = new ArrayDeque<Long>();
        long remainingBytes = round.availableBytes() / 2;
        for (CatalogEntry entry : entries) {
            long replicaBytes = entry.countOccupiedBytes();
            if (entry instanceof Sealed sealed && isExtractable(sealed) && replicaBytes <= remainingBytes) {
                extractedEntries.add(sealed);

                remainingBytes -= replicaBytes;
            } else {
                otherSerialNumbers.add(entry.serialNumber());
            }
        }
        return extractReplicas(extractedEntries).thenCompose(_ -> moveGroups(otherSerialNumbers, round.segments()));
    }

    /** Only the defragmenter moves replicas concurrently, and a dedicated file must be a replica's last location. */
    private boolean isExtractable(Sealed entry) {
        long replicaBytes = entry.countOccupiedBytes();
        return replicaBytes >= getMinDedicatedBytes()
                && replicaBytes <= Integer.MAX_VALUE
                && !entry.hasDedicatedFile()
                && !entry.isCorrupt()
                && !log.writeBehindSerialNumbers().contains(entry.serialNumber())
                && !Defragmenter.isFragmented(entry)
                && dedicatedFiles.canCreateFile(entry.serialNumber());
    }

    private CompletableFuture<Void> extractReplicas(ArrayDeque<Sealed> entries) {
        long maxReplicaBytes =
                entries.stream().mapToLong(Sealed::countOccupiedBytes).max().orElse(0);
        return extractReplicas(entries, ReplicaExtractor.allocateBuffer(maxReplicaBytes));
    }

    private CompletableFuture<Void> extractReplicas(ArrayDeque<Sealed> entries, ByteBuffer buffer) {
        if (entries.isEmpty()) {
            return completedFuture(null);
        }
        return new ReplicaExtractor(log, dedicatedFiles, entries.remove(), buffer)
                .extractReplica()
                .exceptionally(error -> {
                    LOG.warn(
                            "Cannot move a replica to its dedicated file on disk {}: {}",
                            log.attachedDisk().disk().getName(),
                            DiskTasks.unwrapIoException(error).toString());
                    return null;
                })
                .thenCompose(_ -> extractReplicas(entries, buffer));
    }

    private CompletableFuture<Void> moveGroups(ArrayDeque<Long> serialNumbers, IntSet segments) {
        List<CatalogEntry> entries = new ArrayList<>();
        while (entries.size() < GroupMover.MAX_REPLICA_COUNT && !serialNumbers.isEmpty()) {
            CatalogEntry entry = log.catalog().findEntry(serialNumbers.remove());
            if (entry != null) {
                entries.add(entry);
            }
        }
        if (entries.isEmpty()) {
            return completedFuture(null);
        }
        return new GroupMover(
                        log,
                        entries,
                        extents -> index -> segments.contains(Addresses.getSegment(extents.getAddress(index))),
                        (_, _) -> completedFuture(true))
                .moveReplicas()
                .thenCompose(
                        result -> result.isDiskFull() ? completedFuture(null) : moveGroups(serialNumbers, segments));
    }

    /** A segment with an unreadable replica would otherwise stay the sparsest, and be selected for every round. */
    private boolean recordOutcome(Round round) {
        boolean hasEmptiedSegment = false;
        for (int number : round.segments().toIntArray()) {
            Segment segment = log.catalog().getSegments().findSegment(number);
            if (segment == null || segment.liveBytes == 0) {
                hasEmptiedSegment = true;
            } else {
                segment.failedRoundCount++;
            }
        }
        return hasEmptiedSegment;
    }

    /** Until space is needed, the padding of small appends is left to the defragmenter, which yields to flushes. */
    private static long sumDeadBytes(List<Segment> segments, boolean countsPadding) {
        return segments.stream()
                .mapToLong(segment -> segment.getDeadBytes(countsPadding))
                .sum();
    }
}
