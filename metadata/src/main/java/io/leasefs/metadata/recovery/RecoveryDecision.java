package io.leasefs.metadata.recovery;

import io.leasefs.protocol.wire.ChunkSeal;
import io.leasefs.protocol.wire.Progress;
import java.util.ArrayList;
import java.util.List;

/**
 * The next step of a file's recovery, given the answers to its fences. A pure function of those answers and the logged
 * state.
 */
sealed interface RecoveryDecision {
    /** The chunk has no continuous answer, and a member that is not destroyed has not answered. */
    record AwaitMembers(int chunkIndex) implements RecoveryDecision {}

    /** Every member of the chunk has answered or is destroyed, and none has a replica. */
    record ReplicasLost(int chunkIndex) implements RecoveryDecision {}

    /** Every remaining replica of the chunk is damaged, and packets after {@code intactEndOffset} may have been committed. */
    record EndDamaged(int chunkIndex, long intactEndOffset) implements RecoveryDecision {}

    /** The extents are contiguous up to {@code coveredLength} only, which is below a known flush point. */
    record BytesMissing(long coveredLength, long flushPoint) implements RecoveryDecision {}

    /** The file can be closed at {@code length}, with these nonempty, contiguous extents for its open chunks. */
    record CloseFile(long length, List<ChunkSeal> seals) implements RecoveryDecision {}

    /**
     * Decides the final length and extents of a file.
     *
     * @param chunks the evidence for every open chunk, in index order
     * @param acceptsLoss closes the file at the greatest known flush point up to which the present answers hold every byte. If
     * that is below {@code sealedLength}, the sealed chunks may hold a greater one.
     */
    static RecoveryDecision decideRecovery(
            long sealedLength, long loggedFlushPoint, List<ChunkEvidence> chunks, boolean acceptsLoss) {
        List<Progress> extents = new ArrayList<>();
        long length = loggedFlushPoint;
        for (ChunkEvidence chunk : chunks) {
            Progress extent = chunk.selectExtent();
            if (!acceptsLoss && !chunk.permitsClose()) {
                if (!chunk.isComplete()) {
                    return new AwaitMembers(chunk.chunkIndex());
                }
                return chunk.hasReplica()
                        ? new EndDamaged(chunk.chunkIndex(), extent.getEndOffset())
                        : new ReplicasLost(chunk.chunkIndex());
            }
            extents.add(extent);
            length = Math.max(
                    length,
                    acceptsLoss
                            ? extent.getFlushPoint()
                            : Math.max(chunk.selectFlushPoint(), chunk.findAcknowledgedFlushPoint()));
        }
        long coveredLength = sealedLength;
        // Extents follow the order of the chunks, so a chunk that starts beyond all earlier ones cannot get an extent.
        List<ChunkEvidence> contiguousChunks = new ArrayList<>();
        for (int index = 0; index < chunks.size(); index++) {
            if (extents.get(index).getStartOffset() <= coveredLength) {
                coveredLength = Math.max(coveredLength, extents.get(index).getEndOffset());
                contiguousChunks.add(chunks.get(index));
            }
        }
        if (coveredLength < length && !acceptsLoss) {
            return new BytesMissing(coveredLength, length);
        }
        if (coveredLength < length) {
            length = loggedFlushPoint <= coveredLength ? loggedFlushPoint : 0;
            for (Progress extent : extents) {
                length = extent.getFlushPoint() <= coveredLength ? Math.max(length, extent.getFlushPoint()) : length;
            }
        }
        return new CloseFile(length, assignExtents(sealedLength, length, contiguousChunks));
    }

    /**
     * Divides {@code [sealedLength, length)} among overlapping chunks. Only a head knew which copy of a byte was committed,
     * so repair keeps all copies until the chosen one has three replicas. It relies on the order of preference: a byte
     * goes to the last chunk that holds it, unless all three members of an earlier one are known to hold it.
     */
    private static List<ChunkSeal> assignExtents(long sealedLength, long length, List<ChunkEvidence> chunks) {
        List<Progress> extents =
                chunks.stream().map(ChunkEvidence::selectExtent).toList();
        List<ChunkSeal> seals = new ArrayList<>();
        long endOffset = length;
        for (int index = chunks.size() - 1; index >= 0; index--) {
            Progress extent = extents.get(index);
            if (extent.getEndOffset() < endOffset) {
                continue;
            }
            long startOffset = Math.max(sealedLength, extent.getStartOffset());
            for (int earlierIndex = 0; earlierIndex < index; earlierIndex++) {
                if (extents.get(earlierIndex).getStartOffset() <= startOffset) {
                    startOffset = Math.max(startOffset, chunks.get(earlierIndex).findFullyReplicatedEnd());
                }
            }
            if (startOffset < endOffset) {
                seals.addFirst(ChunkSeal.newBuilder()
                        .setChunkIndex(chunks.get(index).chunkIndex())
                        .setStartOffset(startOffset)
                        .setEndOffset(endOffset)
                        .build());
                endOffset = startOffset;
            }
        }
        return seals;
    }
}
