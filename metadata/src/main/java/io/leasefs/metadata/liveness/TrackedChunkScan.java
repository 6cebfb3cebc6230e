package io.leasefs.metadata.liveness;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.report.ChunkHolders;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.work.PacedWork;
import io.leasefs.protocol.ChunkId;
import java.util.Iterator;
import java.util.List;

/**
 * Counts the chunks that nobody could read if the servers in maintenance stopped, among those that an {@code
 * AvailabilityScan} does not see: open chunks, and sealed ones whose replicas on those servers are unsealed.
 */
final class TrackedChunkScan {
    private final LeaderScope scope;
    private final Iterator<ChunkId> chunkIds;
    private long dependentChunkCount;

    private TrackedChunkScan(LeaderScope scope) {
        this.scope = scope;
        chunkIds = scope.replicas().iterateTrackedChunks(_ -> true);
    }

    static TrackedChunkScan startScan(LeaderScope scope) {
        var scan = new TrackedChunkScan(scope);
        new PacedWork(scope.loop(), scan::visitChunks).handleItems(Integer.MAX_VALUE);
        return scan;
    }

    boolean isFinished() {
        return !chunkIds.hasNext();
    }

    long getDependentChunkCount() {
        return dependentChunkCount;
    }

    private boolean visitChunks(int chunkCount) {
        for (int count = 0; count < chunkCount && chunkIds.hasNext(); count++) {
            ChunkId chunkId = chunkIds.next();
            boolean isInTable = scope.replicas().getReplicas(chunkId).sealedHolders().stream()
                    .anyMatch(TrackedChunkScan::isStopping);
            dependentChunkCount += !isInTable && isDependent(scope, chunkId) ? 1 : 0;
        }
        return chunkIds.hasNext();
    }

    /** Returns whether a server in maintenance holds the chunk, and no other responsive one does. */
    static boolean isDependent(LeaderScope scope, ChunkId chunkId) {
        FileInode file = scope.state().getNamespace().findFile(chunkId.fileId());
        int chunkIndex = chunkId.chunkIndex();
        if (file == null
                || (file.findOpenChunk(chunkIndex) == null && file.extents().isEmpty(chunkIndex))) {
            return false;
        }
        List<ReportStream> holders = ChunkHolders.listHolders(scope.replicas(), file, chunkIndex);
        return holders.stream().anyMatch(TrackedChunkScan::isStopping)
                && holders.stream().noneMatch(holder -> holder.isResponsive() && !isStopping(holder));
    }

    private static boolean isStopping(ReportStream holder) {
        return holder.getServer().isInMaintenance();
    }
}
