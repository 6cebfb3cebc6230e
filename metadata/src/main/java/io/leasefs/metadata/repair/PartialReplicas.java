package io.leasefs.metadata.repair;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.SealedExtents;
import io.leasefs.metadata.report.ReplicaIndex;
import io.leasefs.metadata.report.TrackedReplica;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaState;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The replicas that hold some bytes of a sealed chunk without being current: its own stale and corrupt replicas, and those
 * of other chunks to which the same writer sent the same bytes. They serve reads and repair, and are kept until the chunk
 * has three current replicas.
 */
public final class PartialReplicas {
    /** Bounds a copy command and a chunk list. Three overlapping chunks have this many replicas. */
    private static final int MAX_SOURCE_COUNT = 3 * Protocols.REPLICA_COUNT;

    private PartialReplicas() {}

    /** Returns the partial replicas of a nonempty sealed chunk, those on responsive servers first. */
    public static List<TrackedReplica> listSources(ReplicaIndex replicas, FileInode file, int chunkIndex) {
        List<TrackedReplica> sources = Stream.concat(
                        replicas.listChunksWithTrackedData(file.id()).stream(),
                        Stream.of(new ChunkId(file.id(), chunkIndex)))
                .distinct()
                .filter(chunkId ->
                        chunkId.chunkIndex() < file.chunkCount() && file.findOpenChunk(chunkId.chunkIndex()) == null)
                .flatMap(chunkId -> replicas.getReplicas(chunkId).trackedReplicas().stream())
                .filter(replica -> isSource(replica, file.extents(), chunkIndex))
                .sorted(Comparator.comparing(
                                (TrackedReplica replica) -> !replica.stream().isResponsive())
                        .thenComparing(replica -> replica.report().getIsDamaged() || replica.isUnverified())
                        .thenComparingInt(replica -> Math.abs(replica.report().getChunkIndex() - chunkIndex)))
                .toList();
        return limitSources(
                sources,
                source -> source.stream().isResponsive()
                                && !source.report().getIsDamaged()
                                && source.getState() != ReplicaState.CORRUPT
                        ? source.report().getDurable()
                        : Progress.getDefaultInstance(),
                file.extents().getStartOffset(chunkIndex));
    }

    /**
     * Returns at most {@link #MAX_SOURCE_COUNT} of {@code sources}. The limit never drops those whose intact extents together
     * reach furthest from {@code startOffset}, because many short sources would otherwise hide the only long one.
     */
    static <T> List<T> limitSources(List<T> sources, Function<T, Progress> getIntactExtent, long startOffset) {
        if (sources.size() <= MAX_SOURCE_COUNT) {
            return sources;
        }
        Set<T> selected = new LinkedHashSet<>();
        for (long offset = startOffset; ; ) {
            long coveredOffset = offset;
            Optional<T> longest = sources.stream()
                    .filter(source -> getIntactExtent.apply(source).getStartOffset() <= coveredOffset
                            && getIntactExtent.apply(source).getEndOffset() > coveredOffset)
                    .max(Comparator.comparingLong(
                            source -> getIntactExtent.apply(source).getEndOffset()));
            if (longest.isEmpty()) {
                break;
            }
            selected.add(longest.get());
            offset = getIntactExtent.apply(longest.get()).getEndOffset();
        }
        selected.addAll(sources);
        return selected.stream().limit(MAX_SOURCE_COUNT).toList();
    }

    /** Returns the indexes of the other sealed chunks of which {@code replica} may hold bytes. */
    static IntStream streamOverlappedChunks(TrackedReplica replica, SealedExtents extents) {
        Progress extent = replica.getPossibleExtent();
        return IntStream.range(extents.findChunk(extent.getStartOffset()), extents.getCount())
                .takeWhile(index -> extents.getStartOffset(index) < extent.getEndOffset())
                .filter(index -> index != replica.report().getChunkIndex() && isSource(replica, extents, index));
    }

    /** Returns the end of the longest prefix of {@code [startOffset, ...)} that {@code sources} may hold together. */
    public static long findCoveredEnd(List<TrackedReplica> sources, long startOffset) {
        long coveredOffset = startOffset;
        for (Progress extent : sources.stream()
                .map(TrackedReplica::getPossibleExtent)
                .sorted(Comparator.comparingLong(Progress::getStartOffset))
                .toList()) {
            if (extent.getStartOffset() <= coveredOffset) {
                coveredOffset = Math.max(coveredOffset, extent.getEndOffset());
            }
        }
        return coveredOffset;
    }

    static boolean isSource(TrackedReplica replica, SealedExtents extents, int chunkIndex) {
        Progress extent = replica.getPossibleExtent();
        if (replica.getState() == ReplicaState.SEALED) {
            // It has the whole chunk if it is from before a cut.
            return replica.report().getChunkIndex() == chunkIndex
                    && !extents.isEmpty(chunkIndex)
                    && extents.streamVersions(chunkIndex).skip(1).anyMatch(version -> version == replica.getVersion());
        }
        return !extents.isEmpty(chunkIndex)
                && extent.getStartOffset() < extents.getEndOffset(chunkIndex)
                && extent.getEndOffset() > extents.getStartOffset(chunkIndex)
                && extents.streamVersions(chunkIndex)
                        .anyMatch(version -> hasSameWriter(replica, chunkIndex, ChunkVersion.of(version)));
    }

    /**
     * Within one lease epoch the byte at an offset never changes, but a later writer may put other bytes where a recovery
     * cut the file. A replica with the epoch before the chunk's version has missed the fence, or is from a writer that
     * closed the file and left no such bytes. If a fence gave it that epoch, it is from an earlier recovery.
     */
    private static boolean hasSameWriter(TrackedReplica replica, int chunkIndex, ChunkVersion version) {
        if (replica.getChunkVersion().isOfOtherHistory(version)) {
            return false;
        }
        return replica.report().getChunkIndex() == chunkIndex
                || (replica.getState() != ReplicaState.CORRUPT
                        && (replica.getChunkVersion().equals(version)
                                || (replica.getChunkVersion().equals(version.getRecoveredEpoch())
                                        && replica.report().getHasWriterVersion())));
    }
}
