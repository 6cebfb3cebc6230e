package io.leasefs.metadata.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.replica.ChunkScan;
import io.leasefs.metadata.replica.IntactExtents;
import io.leasefs.metadata.wire.LeaseRange;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.wire.AddChunk;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How a file that is being salvaged would close with the replicas that are scanned now.
 *
 * @param source the bytes to copy
 * @param originOffset the source's offset of the file's offset 0
 * @param keptLength the length of the sealed chunks that stay in the file
 * @param knownFlushPoint the greatest length that is known to have been flushed
 * @param loss describes the acknowledged bytes that may be missing, if only an operator may give them up
 */
record SalvagePlan(
        LostLease lease,
        LeaseRange source,
        long originOffset,
        long keptLength,
        long knownFlushPoint,
        @Nullable String loss) {
    long getLength() {
        return source.getEndOffset() - originOffset;
    }

    /** Plans a file under {@code /salvaged}. It gets as much of its source as is still intact. */
    static SalvagePlan planNewFile(FileInode file, List<ChunkScan.Source> sources, Set<Long> knownEpochs) {
        LeaseRange source = file.getSalvage().getSource();
        LostLease lease = selectLease(sources, knownEpochs, source.getEpoch());
        long endOffset = Math.min(source.getEndOffset(), lease.getExtents().findContiguousEnd(source.getStartOffset()));
        return new SalvagePlan(
                lease,
                source.toBuilder().setEndOffset(endOffset).build(),
                source.getStartOffset(),
                0,
                source.getEndOffset() - source.getStartOffset(),
                null);
    }

    /**
     * Plans a file that was open in the restored state, up to the last flush point in the gapless bytes of that lease.
     *
     * @param scanStartOffset the start of the first sealed chunk that {@code sources} cover
     * @return null if that flush point lies before {@code scanStartOffset}, which only a loss can cause
     */
    static @Nullable SalvagePlan planRestoredFile(
            FileInode file,
            String path,
            List<ChunkScan.Source> sources,
            Set<Long> knownEpochs,
            long scanStartOffset,
            Predicate<AddChunk> isPipelineDestroyed) {
        long epoch = findInterruptedEpoch(file, sources);
        LostLease lease = selectLease(sources, knownEpochs, epoch);
        IntactExtents extents = lease.getExtents();
        long endOffset = extents.findContiguousEnd(findKeptLength(file, file.flushPoint()));
        long length = Math.max(file.flushPoint(), extents.findLastFlushPoint(endOffset));
        if (endOffset < file.flushPoint()) {
            endOffset = extents.findContiguousEnd(scanStartOffset);
            length = extents.findLastFlushPoint(endOffset);
            if (length <= scanStartOffset && isLeaseStart(file, scanStartOffset, epoch)) {
                length = scanStartOffset;
            } else if (length < scanStartOffset) {
                return null;
            }
        }
        long keptLength = findKeptLength(file, Math.min(length, file.flushPoint()));
        LeaseRange source = LeaseRange.newBuilder()
                .setFileId(file.id())
                .setEpoch(epoch)
                .setStartOffset(keptLength)
                .setEndOffset(length)
                .build();
        long knownFlushPoint = Math.max(file.flushPoint(), extents.findLastFlushPoint(Long.MAX_VALUE));
        String loss = knownFlushPoint > endOffset
                ? "The replicas of %s hold %d bytes, but %d bytes were flushed."
                        .formatted(path, endOffset, knownFlushPoint)
                : describeUnreadableEnd(file, path, lease, endOffset, isPipelineDestroyed);
        return new SalvagePlan(lease, source, 0, keptLength, knownFlushPoint, loss);
    }

    /**
     * Returns the end of the last sealed chunk at or before {@code flushPoint}. A recovery in the lost log may have cut a later
     * chunk, and repair may have left shorter replicas of it with the same version.
     */
    static long findKeptLength(FileInode file, long flushPoint) {
        return file.extents().getStartOffset(file.extents().findChunk(flushPoint));
    }

    private static @Nullable String describeUnreadableEnd(
            FileInode file, String path, LostLease lease, long endOffset, Predicate<AddChunk> isPipelineDestroyed) {
        OptionalInt damagedChunkIndex = lease.findDamagedChunk(endOffset);
        if (damagedChunkIndex.isPresent()) {
            return "Every remaining replica of chunk %d of %s is damaged, and flushed bytes may follow offset %d."
                    .formatted(damagedChunkIndex.getAsInt(), path, endOffset);
        }
        int lastChunkIndex = lease.findLastChunkIndex();
        return file.getOpenChunks().stream()
                .filter(chunk -> chunk.getChunkIndex() > lastChunkIndex
                        && !lease.hasReplica(chunk.getChunkIndex())
                        && isPipelineDestroyed.test(chunk))
                .map(chunk -> "No pipeline member has a replica of open chunk %d of %s."
                        .formatted(chunk.getChunkIndex(), path))
                .findFirst()
                .orElse(null);
    }

    /** The restored state has the epoch of the lease, or that of its recovery. Only in the latter case can its chunks have a lower one. */
    private static long findInterruptedEpoch(FileInode file, List<ChunkScan.Source> sources) {
        ChunkVersion epoch = ChunkVersion.of(requireNonNull(file.lease()).interruptedEpoch());
        long recoveredEpoch = epoch.getRecoveredEpoch().value();
        // An earlier salvage may have copied the bytes of a closed lease to the index of an open chunk. Those end at or
        // before this offset.
        long closedEndOffset = Math.min(file.flushPoint(), file.extents().getLength());
        boolean wasRecovering = sources.stream()
                .filter(source -> file.findOpenChunk(source.chunkIndex()) != null
                        || file.extents().getEndOffset(source.chunkIndex()) > file.flushPoint())
                .map(ChunkScan.Source::replica)
                .filter(replica -> !LostLease.isSalvageCopy(replica)
                        || replica.getIntactExtentsList().stream()
                                .anyMatch(extent -> extent.getEndOffset() > closedEndOffset))
                .anyMatch(replica -> replica.getIntactExtentsCount() > 0
                        && LostLease.findEpoch(replica).orElse(replica.getVersion()) == recoveredEpoch);
        return wasRecovering ? recoveredEpoch : epoch.value();
    }

    /** A lease starts at a close, which is a flush point. */
    private static boolean isLeaseStart(FileInode file, long offset, long epoch) {
        return offset == 0
                || !ChunkVersion.of(file.extents().getVersion(file.extents().findChunk(offset - 1)))
                        .mayBeOfLease(ChunkVersion.of(epoch));
    }

    static LostLease selectLease(List<ChunkScan.Source> sources, Set<Long> knownEpochs, long epoch) {
        return LostLease.groupByEpoch(sources, Sets.union(knownEpochs, Set.of(epoch)))
                .getOrDefault(epoch, new LostLease(List.of()));
    }
}
