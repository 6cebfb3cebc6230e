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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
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
     * recovery. A wrong choice mixes no conflicting bytes: such a replica ends at or before the close of its lease, and a lease
     * with the next epoch starts at that close.
     *
     * @param knownEpochs the epochs that the log names as leases of the file
     */
    static SortedMap<Long, LostLease> groupByEpoch(List<Source> sources, Set<Long> knownEpochs) {
        Set<Long> epochs = new HashSet<>(knownEpochs);
        sources.forEach(source -> findEpoch(source.replica()).ifPresent(epochs::add));
        ListMultimap<Long, Source> sourcesByEpoch = LinkedListMultimap.create();
        for (Source source : sources.stream()
                .sorted(Comparator.comparingLong(source -> source.replica().getVersion()))
                .toList()) {
            long version = source.replica().getVersion();
            long recoveredEpoch = ChunkVersion.of(version).getRecoveredEpoch().value();
            long epoch = findEpoch(source.replica())
                    .orElse(!epochs.contains(version) && epochs.contains(recoveredEpoch) ? recoveredEpoch : version);
            epochs.add(epoch);
            sourcesByEpoch.put(epoch, source);
        }
        SortedMap<Long, LostLease> leasesByEpoch = new TreeMap<>();
        sourcesByEpoch
                .keySet()
                .forEach(epoch -> leasesByEpoch.put(epoch, new LostLease(List.copyOf(sourcesByEpoch.get(epoch)))));
        return leasesByEpoch;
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
                        ? source.chunkIndex() >= lastChunkIndex && !hasKnownBounds(source)
                        : source.replica().getIsSealed()
                                && IntactExtents.toRange(source.replica().getStoredExtent())
                                        .contains(endOffset))
                .mapToInt(Source::chunkIndex)
                .findFirst();
    }

    boolean hasReplica(int chunkIndex) {
        return sourcesByChunkIndex.containsKey(chunkIndex);
    }

    /** Returns the highest chunk with an intact packet, or -1. */
    int findLastChunkIndex() {
        return sources.stream()
                .filter(source -> source.replica().getIntactExtentsCount() > 0)
                .mapToInt(Source::chunkIndex)
                .max()
                .orElse(-1);
    }

    /** A power loss can tear the same unacknowledged write on all three replicas. */
    private boolean hasDamagedTail(Source source) {
        ReplicaDamage.Tail tail = source.replica().getTail();
        return tail == ReplicaDamage.Tail.DAMAGED
                || (tail != ReplicaDamage.Tail.INTACT
                        && sourcesByChunkIndex.get(source.chunkIndex()).size() < Protocols.REPLICA_COUNT);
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
