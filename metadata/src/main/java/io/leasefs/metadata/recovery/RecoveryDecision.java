package io.leasefs.metadata.recovery;

import io.leasefs.protocol.wire.ChunkSeal;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What the fence answers of one file allow. A pure function of those answers and the logged state. */
sealed interface RecoveryDecision {
    /** The chunk has no continuous answer, and a member that is not destroyed has not answered. */
    record AwaitMembers(int chunkIndex) implements RecoveryDecision {}

    /** Every member of the chunk has answered or is destroyed, and none has a replica. */
    record ReplicasLost(int chunkIndex) implements RecoveryDecision {}

    /** The extents are contiguous up to {@code coveredLength} only, which is below a known flush point. */
    record BytesMissing(long coveredLength, long flushPoint) implements RecoveryDecision {}

    /** The file can be closed at {@code length}, with these nonempty, contiguous extents for its open chunks. */
    record CloseFile(long length, List<ChunkSeal> seals) implements RecoveryDecision {}

    /**
     * Decides the final length and extents of a file.
     *
     * @param chunks the evidence for every open chunk, in index order
     * @param acceptsLoss closes the file with the longest prefix that the present answers hold
     */
    static RecoveryDecision decideRecovery(
            long sealedLength, long loggedFlushPoint, List<ChunkEvidence> chunks, boolean acceptsLoss) {
        List<Progress> extents = new ArrayList<>();
        long length = loggedFlushPoint;
        for (ChunkEvidence chunk : chunks) {
            Optional<FenceResult> answer =
                    (acceptsLoss ? new ChunkEvidence(chunk.chunkIndex(), chunk.answers(), true) : chunk).selectAnswer();
            if (answer.isEmpty() && !acceptsLoss) {
                return chunk.isComplete() ? new ReplicasLost(chunk.chunkIndex()) : new AwaitMembers(chunk.chunkIndex());
            }
            Progress extent = answer.map(FenceResult::getDurable).orElse(Progress.getDefaultInstance());
            extents.add(extent);
            length = Math.max(length, extent.getFlushPoint());
        }

        List<ChunkSeal> seals = new ArrayList<>();
        long coveredLength = sealedLength;
        for (int index = 0; index < chunks.size(); index++) {
            Progress extent = extents.get(index);
            long endOffset = Math.min(extent.getEndOffset(), length);
            if (extent.getStartOffset() <= coveredLength && coveredLength < endOffset) {
                seals.add(ChunkSeal.newBuilder()
                        .setChunkIndex(chunks.get(index).chunkIndex())
                        .setStartOffset(coveredLength)
                        .setEndOffset(endOffset)
                        .build());
                coveredLength = endOffset;
            }
        }
        if (coveredLength < length && !acceptsLoss) {
            return new BytesMissing(coveredLength, length);
        }
        return new CloseFile(Math.min(length, coveredLength), seals);
    }
}
