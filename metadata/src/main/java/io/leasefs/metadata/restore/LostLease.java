package io.leasefs.metadata.restore;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Range;
import io.leasefs.metadata.replica.ChunkScan.Source;
import io.leasefs.metadata.replica.IntactExtents;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.leasefs.protocol.wire.ScannedReplica;
import io.leasefs.protocol.wire.SealedChunk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** The scanned replicas of one lease of one file. Within a lease the byte at an offset never changes, so any of them is a source. */
final class LostLease {
    private final List<Source> sources;
    private final ListMultimap<Integer, Source> sourcesByChunkIndex;
    private final IntactExtents extents;

    LostLease(List<Source> sources) {
        this.sources = sources;
        sourcesByChunkIndex = Multimaps.index(sources, Source::chunkIndex);
        extents = new IntactExtents(sources);
    }

    /**
     * Divides the replicas of one file id among its leases.
     *
     * <p>A sealed replica with packets of version 1 shows only its version, which is the epoch of its lease or of that lease's
     * recovery. It joins the group of the previous version, unless the scans prove that it is of another lease. So a group can span
     * several leases, each of which starts at the close of the one before, but no lease spans two groups.
     *
     * @param knownEpochs the epochs that the log names as leases of the file
     */
    static SortedMap<Long, LostLease> groupByEpoch(List<Source> sources, Set<Long> knownEpochs) {
        Set<Long> epochs = new HashSet<>(knownEpochs);
        sources.forEach(source -> findEpoch(source.replica()).ifPresent(epochs::add));
        ListMultimap<Long, Source> sourcesByEpoch = LinkedListMultimap.create();
        Map<Long, Long> epochsByVersion = new HashMap<>();
        for (Source source : sources.stream()
                .sorted(Comparator.comparingLong(source -> source.replica().getVersion()))
                .toList()) {
            long version = source.replica().getVersion();
            long epoch = findEpoch(source.replica())
                    .orElseGet(() -> epochsByVersion.computeIfAbsent(
                            version, _ -> selectGroupEpoch(version, epochs, epochsByVersion, sourcesByEpoch)));
            epochs.add(epoch);
            sourcesByEpoch.put(epoch, source);
        }
        SortedMap<Long, LostLease> leasesByEpoch = new TreeMap<>();
        sourcesByEpoch
                .keySet()
                .forEach(epoch -> leasesByEpoch.put(epoch, new LostLease(List.copyOf(sourcesByEpoch.get(epoch)))));
        return leasesByEpoch;
    }

    /** Returns the group of the sealed replicas with {@code version} that record no epoch. All lower versions must have a group. */
    private static long selectGroupEpoch(
            long version,
            Set<Long> epochs,
            Map<Long, Long> epochsByVersion,
            ListMultimap<Long, Source> sourcesByEpoch) {
        long previousVersion = ChunkVersion.of(version).getRecoveredEpoch().value();
        if (epochs.contains(version)) {
            return version;
        }
        if (epochs.contains(previousVersion)) {
            return previousVersion;
        }
        Long epoch = epochsByVersion.get(previousVersion);
        return epoch != null && mayBeLeaseEpoch(previousVersion, sourcesByEpoch.get(epoch)) ? epoch : version;
    }

    /**
     * Returns whether the replicas with {@code version} start after all other bytes of {@code group}, as a lease that follows a close
     * does. Otherwise {@code version} is of a recovery, and the next lease may have written other bytes at the offsets that it cut.
     */
    private static boolean mayBeLeaseEpoch(long version, List<Source> group) {
        long startOffset = Long.MAX_VALUE;
        long earlierEndOffset = 0;
        for (Source source : group) {
            ScannedReplica replica = source.replica();
            for (Progress extent : replica.getIntactExtentsList()) {
                if (replica.getIsSealed() && replica.getVersion() == version) {
                    startOffset = Math.min(startOffset, extent.getStartOffset());
                } else {
                    earlierEndOffset = Math.max(earlierEndOffset, extent.getEndOffset());
                }
            }
        }
        return startOffset != Long.MAX_VALUE && earlierEndOffset <= startOffset;
    }

    /** Returns the epoch of the lease that wrote {@code replica}, if its packets or its header record it. */
    static OptionalLong findEpoch(ScannedReplica replica) {
        if (replica.getPacketEpoch() != 0) {
            return OptionalLong.of(replica.getPacketEpoch());
        }
        if (replica.getIsSealed()) {
            return OptionalLong.empty();
        }
        ChunkVersion version = ChunkVersion.of(replica.getVersion());
        return OptionalLong.of((replica.getIsFenced() ? version.getRecoveredEpoch() : version).value());
    }

    IntactExtents getExtents() {
        return extents;
    }

    /** Returns the replicas in which all of {@code range} is intact. */
    List<Source> listSources(Range<Long> range) {
        return sources.stream()
                .filter(source -> source.replica().getIntactExtentsList().stream()
                        .anyMatch(extent -> IntactExtents.toRange(extent).encloses(range)))
                .toList();
    }

    /** Divides gapless intact bytes into the fewest ranges of which each is intact in one replica. */
    List<Range<Long>> divideRange(long startOffset, long endOffset) {
        PeekingIterator<Progress> intactExtents = Iterators.peekingIterator(sources.stream()
                .flatMap(source -> source.replica().getIntactExtentsList().stream())
                .sorted(Comparator.comparingLong(Progress::getStartOffset))
                .iterator());
        List<Range<Long>> ranges = new ArrayList<>();
        for (long offset = startOffset;
                offset < endOffset;
                offset = ranges.getLast().upperEndpoint()) {
            long reachedOffset = offset;
            while (intactExtents.hasNext()
                    && requireNonNull(intactExtents.peek()).getStartOffset() <= offset) {
                reachedOffset = Math.max(
                        reachedOffset, requireNonNull(intactExtents.next()).getEndOffset());
            }
            checkArgument(reachedOffset > offset, "no replica has an intact packet at offset %s", offset);
            ranges.add(Range.closedOpen(offset, Math.min(reachedOffset, endOffset)));
        }
        return ranges;
    }

    /** Locates the gapless bytes from {@code startOffset} on for a reader. It finds those of unsealed replicas through their pipelines. */
    List<SealedChunk> listSealedChunks(long startOffset) {
        List<SealedChunk> chunks = new ArrayList<>();
        for (Range<Long> range : divideRange(startOffset, extents.findContiguousEnd(startOffset))) {
            List<Source> holders = listSources(range).stream()
                    .filter(source -> source.replica().getIsSealed())
                    .toList();
            if (holders.isEmpty()) {
                continue;
            }
            SealedChunk.Builder chunk = SealedChunk.newBuilder()
                    .setChunkIndex(holders.getFirst().chunkIndex())
                    .setVersion(holders.getFirst().replica().getVersion())
                    .setStartOffset(range.lowerEndpoint())
                    .setEndOffset(range.upperEndpoint());
            holders.stream()
                    .filter(source -> source.chunkIndex() == chunk.getChunkIndex()
                            && source.replica().getVersion() == chunk.getVersion())
                    .forEach(source ->
                            chunk.addLocations(source.stream().getServer().getReadEndpoint()));
            chunks.add(chunk.build());
        }
        return chunks;
    }

    /** Returns the replicas whose read errors may hide packets that no other replica supplies. */
    List<Source> listIncompleteScans() {
        return sources.stream()
                .filter(source -> source.replica().getHasReadError())
                .filter(source -> !hasKnownBounds(source)
                        || sourcesByChunkIndex.get(source.chunkIndex()).stream()
                                .anyMatch(other ->
                                        !extents.containsExtent(other.replica().getStoredExtent())))
                .toList();
    }

    /** Returns a chunk with damaged packets that may continue the gapless bytes after {@code endOffset}. */
    OptionalInt findDamagedChunk(long endOffset) {
        int lastChunkIndex = findLastChunkIndex();
        return sources.stream()
                .filter(source -> hasDamagedTail(source)
                        ? source.chunkIndex() >= lastChunkIndex
                                && !hasKnownBounds(source)
                                && !hasIntactEnd(source, endOffset)
                        : source.replica().getIsSealed()
                                && IntactExtents.toRange(source.replica().getStoredExtent())
                                        .contains(endOffset))
                .mapToInt(Source::chunkIndex)
                .findFirst();
    }

    boolean hasReplica(int chunkIndex) {
        return sourcesByChunkIndex.containsKey(chunkIndex);
    }

    /** Returns the highest chunk with an intact packet, or -1. The copies of an earlier salvage do not count, because they have new indexes. */
    int findLastChunkIndex() {
        return sources.stream()
                .filter(source -> !isSalvageCopy(source.replica()))
                .filter(source -> source.replica().getIntactExtentsCount() > 0)
                .mapToInt(Source::chunkIndex)
                .max()
                .orElse(-1);
    }

    static boolean isSalvageCopy(ScannedReplica replica) {
        return replica.getPacketEpoch() != 0
                && !ChunkVersion.of(replica.getVersion()).mayBeOfLease(ChunkVersion.of(replica.getPacketEpoch()));
    }

    /** A power loss can tear the same unacknowledged write on all three replicas. */
    private boolean hasDamagedTail(Source source) {
        ReplicaDamage.Tail tail = source.replica().getTail();
        return tail == ReplicaDamage.Tail.DAMAGED
                || (tail != ReplicaDamage.Tail.INTACT
                        && sourcesByChunkIndex.get(source.chunkIndex()).size() < Protocols.REPLICA_COUNT);
    }

    /**
     * Returns whether an unsealed replica of the unsealed chunk of {@code source} is damaged only before its last packet, which ends
     * within {@code endOffset}. A scan omits the packets of version 1 that follow damage, so those prove no end.
     */
    private boolean hasIntactEnd(Source source, long endOffset) {
        return !source.replica().getIsSealed()
                && sourcesByChunkIndex.get(source.chunkIndex()).stream()
                        .map(Source::replica)
                        .anyMatch(other -> !other.getIsSealed()
                                && other.getTail() == ReplicaDamage.Tail.INTACT
                                && !other.getHasReadError()
                                && other.getPacketEpoch() != 0
                                && other.getIntactExtentsCount() > 0
                                && other.getIntactExtentsList().getLast().getEndOffset() <= endOffset);
    }

    /** Returns whether any replica shows where the chunk of {@code source} ends. An unsealed one that ends before a sealed one may be rolled back. */
    private boolean hasKnownBounds(Source source) {
        ScannedReplica replica = source.replica();
        long minEndOffset = replica.getIsSealed() && replica.getIntactExtentsCount() > 0
                ? replica.getIntactExtentsList().getLast().getEndOffset()
                : 0;
        return sourcesByChunkIndex.get(source.chunkIndex()).stream()
                .map(Source::replica)
                .anyMatch(other -> other.hasStoredExtent()
                        && (other.getIsSealed() || other.getStoredExtent().getEndOffset() >= minEndOffset));
    }
}
