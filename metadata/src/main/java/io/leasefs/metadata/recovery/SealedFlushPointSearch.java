package io.leasefs.metadata.recovery;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.report.ChunkReplicas;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.TrackedReplica;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.PipelineIds;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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
    private final List<FenceResult> answers = new ArrayList<>();

    private final List<Long> probeOffsets = new ArrayList<>();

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
        // An answer about a pipeline belongs to the fence of an unknown replica with this chunk id.
        if (query == null
                || query.getChunkIndex() != answer.getChunkIndex()
                || !answer.getIsPresent()
                || answer.getPipelineId() != PipelineIds.MATCH_BY_VERSION) {
            return;
        }
        answers.add(answer.toBuilder().clearIsContinuous().build());
        Progress extent = new ChunkEvidence(answer.getChunkIndex(), answers, false).selectExtent();
        if (extent.getEndOffset() < endOffset) {
            return;
        }
        // Only a server of an earlier release exceeds the query's limit. The chunk's end is then the best estimate,
        // because a recovery cuts at a flush point.
        flushPoint = Math.min(extent.getFlushPoint(), endOffset);
        endOffset = file.extents().getStartOffset(answer.getChunkIndex());
        query = null;
        answers.clear();
        probeOffsets.clear();
    }

    void advanceSearch() {
        if (isFinished()) {
            return;
        }
        if (query == null || !query.expectsAnswer(ANSWER_TIMEOUT_NANOS)) {
            int chunkIndex = getChunkIndex();
            new ChunkEvidence(chunkIndex, answers, false)
                    .findProbeOffset(probeOffsets)
                    .ifPresent(probeOffsets::add);
            answers.clear();
            query = ChunkRecovery.createSealedQuery(
                    scope,
                    new ChunkId(file.id(), chunkIndex),
                    file.extents().getVersion(chunkIndex),
                    listHolders(chunkIndex));
            // A replica is longer than its chunk if a recovery has cut the chunk, or a restore has kept all packets.
            query.limitFlushPoint(endOffset);
            query.addProbeOffsets(probeOffsets);
        }
        query.fenceMembers();
    }

    /** Includes the holders of corrupt replicas, whose intact packets may cover the chunk together. */
    private List<ReportStream> listHolders(int chunkIndex) {
        ChunkReplicas replicas = scope.replicas().getReplicas(new ChunkId(file.id(), chunkIndex));
        return Stream.concat(
                        replicas.sealedHolders().stream(),
                        replicas.trackedReplicas().stream()
                                .filter(replica -> replica.getState() == ReplicaState.CORRUPT)
                                .map(TrackedReplica::stream))
                .distinct()
                .toList();
    }
}
