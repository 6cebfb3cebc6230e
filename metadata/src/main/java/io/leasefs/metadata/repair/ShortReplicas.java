package io.leasefs.metadata.repair;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.SealedExtents;
import io.leasefs.metadata.report.ChunkReplicas;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.PipelineIds;
import io.leasefs.protocol.wire.FenceReplica;
import io.leasefs.protocol.wire.FenceResults;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Compares the reported extents of sealed replicas with the log, and makes a replica that lacks bytes of its chunk mark itself
 * corrupt. Repair then replaces it.
 */
final class ShortReplicas {
    private static final int MAX_RETRIES_PER_TICK = 1024;

    private static final long FENCE_RETRY_NANOS = 3_000_000_000L;

    private record ReplicaKey(ReportStream stream, long fileId, int chunkIndex) {}

    private static final class SealedExtent {
        final ReportStream stream;
        final ReplicaReport report;
        boolean isFenced;
        long fenceNanos;

        SealedExtent(ReportStream stream, ReplicaReport report) {
            this.stream = stream;
            this.report = report;
        }
    }

    private final LeaderScope scope;

    /** The replicas of chunks that are still in recovery, and the short ones that still count. */
    private final SequencedMap<ReplicaKey, SealedExtent> pendingExtents = new LinkedHashMap<>();

    /** Has the stream of each of {@link #pendingExtents}. */
    private final Multiset<ReportStream> pendingStreams = HashMultiset.create();

    private final Map<ReportStream, Long> unansweredCheckIdsByStream = new LinkedHashMap<>();

    ShortReplicas(LeaderScope scope) {
        this.scope = scope;
    }

    void checkExtents(ReportStream stream, FenceResults results) {
        results.getSealedExtentsList().forEach(report -> checkExtent(new SealedExtent(stream, report)));
        if (results.hasExtentCheckId()) {
            unansweredCheckIdsByStream.put(stream, results.getExtentCheckId());
            stream.recordExtentPass(
                    scope.term().getGeneration(),
                    chunkId ->
                            pendingExtents.containsKey(new ReplicaKey(stream, chunkId.fileId(), chunkId.chunkIndex())));
        }
    }

    void retryChecks() {
        for (int count = Math.min(pendingExtents.size(), MAX_RETRIES_PER_TICK); count > 0; count--) {
            checkExtent(pendingExtents.firstEntry().getValue());
        }
        unansweredCheckIdsByStream
                .entrySet()
                .removeIf(entry -> !entry.getKey().isOpen() || tryAnswerCheck(entry.getKey(), entry.getValue()));
    }

    /** Omits the servers of a release before 0.3.0, because a wait for them would block their rolling upgrade. */
    int countUncheckedServers() {
        return (int) scope.directory().getServers().stream()
                .filter(server -> server.isResponsive()
                        && server.getUsage().hasCheckedGeneration()
                        && server.getCheckedGeneration() < scope.term().getGeneration())
                .count();
    }

    private boolean tryAnswerCheck(ReportStream stream, long checkId) {
        return !pendingStreams.contains(stream)
                && scope.commands().addCommand(stream, command -> command.setFinishedExtentCheckId(checkId));
    }

    /** Supersedes an earlier extent, because a copy may have replaced that replica. A server repeats an unanswered check on its next stream. */
    private void checkExtent(SealedExtent extent) {
        var key = new ReplicaKey(extent.stream, extent.report.getFileId(), extent.report.getChunkIndex());
        if (pendingExtents.remove(key) != null) {
            pendingStreams.remove(extent.stream);
        }
        if (extent.stream.isOpen() && !tryCheckExtent(extent)) {
            pendingExtents.put(key, extent);
            pendingStreams.add(extent.stream);
        }
    }

    /** Returns false if the check must be repeated. */
    private boolean tryCheckExtent(SealedExtent extent) {
        ReplicaReport report = extent.report;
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
        var chunkId = new ChunkId(file.id(), chunkIndex);
        if (extent.isFenced && !mayCountReplica(extent.stream, chunkId)) {
            return true;
        }
        if (extent.isFenced && scope.getNanos() - extent.fenceNanos < FENCE_RETRY_NANOS) {
            return false;
        }
        FenceReplica.Builder query = FenceReplica.newBuilder()
                .setPipelineId(PipelineIds.MATCH_BY_VERSION)
                .setVersion(report.getVersion())
                .setMaxFlushPoint(endOffset)
                .setRequiredExtent(
                        Progress.newBuilder().setStartOffset(startOffset).setEndOffset(endOffset));
        if (scope.commands().addFence(extent.stream, chunkId, query)) {
            extent.isFenced = true;
            extent.fenceNanos = scope.getNanos();
        }
        return false;
    }

    private boolean mayCountReplica(ReportStream stream, ChunkId chunkId) {
        ChunkReplicas replicas = scope.replicas().getReplicas(chunkId);
        return !stream.isReportComplete()
                || replicas.sealedHolders().contains(stream)
                || replicas.trackedReplicas().stream()
                        .anyMatch(replica -> replica.stream().equals(stream)
                                && !replica.isDuplicate()
                                && replica.getState() == ReplicaState.SEALED);
    }
}
