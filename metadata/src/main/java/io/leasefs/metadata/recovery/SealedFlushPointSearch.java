package io.leasefs.metadata.recovery;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.replica.ChunkScan;
import io.leasefs.metadata.replica.IntactExtents;
import io.leasefs.metadata.replica.ScanScheduler;
import io.leasefs.metadata.report.ChunkReplicas;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ScanReplicas;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last flush point within the sealed chunks of a file, which only their packets record. A file ends there if an
 * operator accepts the loss of every later flush point. It scans one chunk at a time, from {@code endOffset} backwards.
 */
final class SealedFlushPointSearch {
    private static final long RESCAN_INTERVAL_NANOS = 5_000_000_000L;

    private final LeaderScope scope;
    private final ScanScheduler scheduler;
    private final FileInode file;

    /** The end of the chunks that may still hold the flush point. */
    private long endOffset;

    private long flushPoint;
    private @Nullable ChunkScan scan;

    SealedFlushPointSearch(LeaderScope scope, ScanScheduler scheduler, FileInode file, long endOffset) {
        this.scope = scope;
        this.scheduler = scheduler;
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

    void advanceSearch() {
        if (isFinished()) {
            return;
        }
        int chunkIndex = getChunkIndex();
        if (scan == null) {
            // A replica is longer than its chunk if a recovery has cut the chunk.
            ScanReplicas request = ScanReplicas.newBuilder()
                    .setFileId(file.id())
                    .setChunkIndex(chunkIndex)
                    .setMaxFlushPoint(endOffset)
                    .build();
            scan = new ChunkScan(scope, scheduler, request, this::advanceSearch);
        }
        ChunkScan chunkScan = scan;
        chunkScan.updateScans(listSealedVersions(chunkIndex));
        List<ChunkScan.Source> sources = chunkScan
                .streamSources()
                .filter(source -> source.replica().getIsSealed())
                .toList();
        var extents = new IntactExtents(sources);
        long startOffset = file.extents().getStartOffset(chunkIndex);
        if (extents.findContiguousEnd(startOffset) < endOffset) {
            sources.forEach(source -> chunkScan.requestRescan(source.stream(), RESCAN_INTERVAL_NANOS));
            return;
        }
        flushPoint = extents.findLastFlushPoint(endOffset);
        endOffset = startOffset;
        scan = null;
        advanceSearch();
    }

    /** Includes the corrupt replicas, whose intact packets may cover the chunk together, and those from before a cut. */
    private ListMultimap<ReportStream, Long> listSealedVersions(int chunkIndex) {
        long version = file.extents().getVersion(chunkIndex);
        ChunkReplicas replicas = scope.replicas().getReplicas(new ChunkId(file.id(), chunkIndex));
        ListMultimap<ReportStream, Long> versionsByHolder = LinkedListMultimap.create();
        replicas.sealedHolders().forEach(holder -> versionsByHolder.put(holder, version));
        replicas.trackedReplicas().stream()
                .filter(replica ->
                        replica.getState() == ReplicaState.CORRUPT || replica.getState() == ReplicaState.SEALED)
                .filter(replica ->
                        file.extents().streamVersions(chunkIndex).anyMatch(logged -> logged == replica.getVersion()))
                .forEach(replica -> versionsByHolder.put(replica.stream(), replica.getVersion()));
        return versionsByHolder;
    }
}
