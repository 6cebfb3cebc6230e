package io.leasefs.metadata.recovery;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.FenceResult;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last flush point within the sealed chunks of a file, which only their packets record. A file ends there if an
 * operator accepts the loss of every later flush point. It asks the holders of one chunk at a time, from {@code endOffset}
 * backwards.
 */
final class SealedFlushPointSearch {
    private static final long ANSWER_TIMEOUT_NANOS = 5_000_000_000L;

    private final LeaderScope scope;
    private final FileInode file;

    /** The end of the chunks that may still hold the flush point. */
    private long endOffset;

    private long flushPoint;
    private @Nullable ChunkRecovery query;

    SealedFlushPointSearch(LeaderScope scope, FileInode file, long endOffset) {
        this.scope = scope;
        this.file = file;
        this.endOffset = endOffset;
    }

    boolean isFinished() {
        return flushPoint > 0 || endOffset == 0;
    }

    /** Returns the result, or 0 while the search is unfinished. */
    long getFlushPoint() {
        return flushPoint;
    }

    int getChunkIndex() {
        return file.extents().findChunk(endOffset - 1);
    }

    void recordAnswer(FenceResult answer) {
        if (query == null || query.getChunkIndex() != answer.getChunkIndex() || !answer.getIsPresent()) {
            return;
        }
        // A recovery may have cut the chunk after its replicas were sealed. Its end is then a flush point.
        flushPoint = answer.getDurable().getEndOffset() > endOffset
                ? endOffset
                : answer.getDurable().getFlushPoint();
        endOffset = file.extents().getStartOffset(answer.getChunkIndex());
        query = null;
    }

    void advanceSearch() {
        if (isFinished()) {
            return;
        }
        if (query == null || !query.expectsAnswer(ANSWER_TIMEOUT_NANOS)) {
            int chunkIndex = getChunkIndex();
            query = ChunkRecovery.createSealedQuery(
                    scope,
                    new ChunkId(file.id(), chunkIndex),
                    file.extents().getVersion(chunkIndex),
                    scope.replicas()
                            .getReplicas(new ChunkId(file.id(), chunkIndex))
                            .sealedHolders());
        }
        query.fenceMembers();
    }
}
