package io.leasefs.metadata.storage;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.report.ChunkHolders;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.work.PacedWork;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.StorageStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts the open chunks that lack a replica or a second zone. Repair does not see them until their writer or a recovery seals them. */
final class OpenChunkMonitor {
    private static final long MIN_PASS_INTERVAL_NANOS = 500_000_000;

    /** Keeps the passes at a few percent of the loop's time. */
    private static final long PASS_INTERVAL_NANOS_PER_FILE = 100_000;
    /** A chunk can be logged before its replicas are reported. */
    private static final long REPORT_GRACE_NANOS = 1_000_000_000;

    private record Shortage(long startNanos, int replicaCount) {}

    private final LeaderScope scope;
    private final PipelineEvictor evictor;
    private final PacedWork fileVisits;
    private Map<ChunkId, Shortage> shortages = Map.of();
    private Map<ChunkId, Shortage> nextShortages = Map.of();
    private long[] fileIds = {};
    private int visitedCount;
    private long nextPassNanos;
    private long underReplicatedCount;
    private long singleReplicaCount;

    OpenChunkMonitor(LeaderScope scope) {
        this.scope = scope;
        evictor = new PipelineEvictor(scope);
        fileVisits = new PacedWork(scope.loop(), this::visitFiles);
    }

    /** Needs a complete view. */
    void runPeriodicWork() {
        if (visitedCount == fileIds.length && scope.getNanos() >= nextPassNanos) {
            fileIds = scope.state().getOpenFiles().listAllFileIds();
            nextPassNanos =
                    scope.getNanos() + Math.max(MIN_PASS_INTERVAL_NANOS, PASS_INTERVAL_NANOS_PER_FILE * fileIds.length);
            visitedCount = 0;
            evictor.startPass();
            nextShortages = new HashMap<>();
            fileVisits.handleItems(Math.max(1, fileIds.length));
        }
    }

    void close() {
        fileVisits.cancelItems();
    }

    /** Adds the open chunks to the counts of the sealed ones. */
    void describeOpenChunks(StorageStatus.Builder storage) {
        storage.setUnderReplicatedChunkCount(storage.getUnderReplicatedChunkCount() + underReplicatedCount)
                .setSingleReplicaChunkCount(storage.getSingleReplicaChunkCount() + singleReplicaCount);
    }

    private boolean visitFiles(int fileCount) {
        for (int count = 0; count < fileCount && visitedCount < fileIds.length; count++) {
            FileInode file = scope.state().getNamespace().findFile(fileIds[visitedCount++]);
            if (file != null) {
                visitFile(file);
            }
        }
        if (visitedCount == fileIds.length) {
            shortages = nextShortages;
            underReplicatedCount = countShortages(Integer.MAX_VALUE);
            singleReplicaCount = countShortages(1);
        }
        return visitedCount < fileIds.length;
    }

    private void visitFile(FileInode file) {
        List<AddChunk> concentratedChunks =
                file.getOpenChunks().stream().filter(this::isConcentrated).toList();
        evictor.visitChunks(concentratedChunks);
        if (!concentratedChunks.isEmpty() || !scope.replicas().hasAllOpenReplicas(file)) {
            ChunkHolders.listRequiredOpenChunks(scope.replicas(), file).forEach(chunk -> visitChunk(file, chunk));
        }
    }

    private void visitChunk(FileInode file, AddChunk chunk) {
        int replicaCount = ChunkHolders.listPresumedHolders(scope.replicas(), file, chunk.getChunkIndex())
                .size();
        if (replicaCount == 0 && file.isSalvaging()) {
            // The salvage reports these bytes as missing, or names the servers that it waits for.
            return;
        }
        if (replicaCount < Protocols.REPLICA_COUNT || isConcentrated(chunk)) {
            var chunkId = new ChunkId(file.id(), chunk.getChunkIndex());
            Shortage previous = shortages.get(chunkId);
            nextShortages.put(
                    chunkId, new Shortage(previous == null ? scope.getNanos() : previous.startNanos(), replicaCount));
        }
    }

    private boolean isConcentrated(AddChunk chunk) {
        return scope.directory().getTopology().isPipelineConcentrated(chunk.getMemberStorageIdsList());
    }

    private long countShortages(int maxReplicaCount) {
        return shortages.values().stream()
                .filter(shortage -> shortage.replicaCount() <= maxReplicaCount
                        && scope.getNanos() - shortage.startNanos() >= REPORT_GRACE_NANOS)
                .count();
    }
}
