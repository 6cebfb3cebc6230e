package io.leasefs.metadata.repair;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.SealedExtents;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.PipelineIds;
import io.leasefs.protocol.wire.FenceReplica;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaReport;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Compares the reported extents of sealed replicas with the log, and makes a replica that lacks bytes of its chunk mark itself
 * corrupt. Repair then replaces it.
 */
final class ShortReplicas {
    private static final int MAX_RETRIES_PER_TICK = 1024;

    private record SealedExtent(ReportStream stream, ReplicaReport report) {}

    private final LeaderScope scope;

    /** The replicas of chunks that are still in recovery, and those whose stream refused the command. */
    private final Queue<SealedExtent> pendingExtents = new ArrayDeque<>();

    ShortReplicas(LeaderScope scope) {
        this.scope = scope;
    }

    void checkExtents(ReportStream stream, List<ReplicaReport> reports) {
        reports.forEach(report -> checkExtent(new SealedExtent(stream, report)));
    }

    void retryChecks() {
        for (int count = Math.min(pendingExtents.size(), MAX_RETRIES_PER_TICK); count > 0; count--) {
            checkExtent(pendingExtents.remove());
        }
    }

    /** A server reports every extent again on its next stream. */
    private void checkExtent(SealedExtent extent) {
        if (extent.stream().isOpen() && !tryCheckExtent(extent.stream(), extent.report())) {
            pendingExtents.add(extent);
        }
    }

    /** Returns false if the check must be repeated. */
    private boolean tryCheckExtent(ReportStream stream, ReplicaReport report) {
        FileInode file = scope.state().getNamespace().findFile(report.getFileId());
        int chunkIndex = report.getChunkIndex();
        if (file == null || chunkIndex < 0) {
            return true;
        }
        if (file.findOpenChunk(chunkIndex) != null) {
            return !file.isRestored();
        }
        SealedExtents extents = file.extents();
        if (extents.isEmpty(chunkIndex) || extents.getVersion(chunkIndex) != report.getVersion()) {
            return true;
        }
        long startOffset = extents.getStartOffset(chunkIndex);
        long endOffset = extents.getEndOffset(chunkIndex);
        if (report.getDurable().getStartOffset() <= startOffset
                && report.getDurable().getEndOffset() >= endOffset) {
            return true;
        }
        FenceReplica.Builder query = FenceReplica.newBuilder()
                .setPipelineId(PipelineIds.MATCH_BY_VERSION)
                .setVersion(report.getVersion())
                .setMaxFlushPoint(endOffset)
                .setRequiredExtent(
                        Progress.newBuilder().setStartOffset(startOffset).setEndOffset(endOffset));
        return scope.commands().addFence(stream, new ChunkId(file.id(), chunkIndex), query);
    }
}
