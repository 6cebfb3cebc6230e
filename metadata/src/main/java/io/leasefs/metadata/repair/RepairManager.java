package io.leasefs.metadata.repair;

import static io.leasefs.metadata.alert.Alerts.createAlert;

import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.alert.Alerts;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.Namespace;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.LocationSweeper;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.work.PacedWork;
import io.leasefs.metadata.work.WorkQueue;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.RepairStatus;
import io.leasefs.protocol.wire.ReplicaState;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Decides when the {@link ChunkReconciler} looks at which chunk. An event has its chunk reconciled promptly, but no
 * event is needed: tracked chunks, queued chunks and deleted files are revisited until they are settled, and a sweep
 * finds all others. Each step on the loop is bounded.
 */
public final class RepairManager implements LocationSweeper.FindingListener {
    private static final int QUEUE_LEVEL_CAPACITY = 1 << 16;
    private static final int MAX_CHANGED_CHUNKS = 1 << 18;
    private static final int MAX_CHANGED_CHUNKS_PER_STEP = 256;

    /** A roll-over of all feeds seals six empty chunks per feed. Those beyond this number are left to the pass over the tracked chunks. */
    private static final int MAX_EMPTY_CHUNKS_PER_TICK = 512;

    private static final int MAX_DELETED_CHUNKS_PER_TICK = 4096;
    private static final int MAX_QUEUED_CHUNKS_PER_TICK = 512;
    private static final int MAX_QUEUED_CHUNKS_PER_COPY = 8;
    private static final int MAX_SAMPLED_MISSING_CHUNKS = 5;
    private static final long REPORT_GRACE_NANOS = 1_000_000_000;

    private final LeaderScope scope;
    private final BooleanSupplier isViewComplete;
    private final LocationSweeper sweeper;

    private final RepairQueue queue = new RepairQueue(QUEUE_LEVEL_CAPACITY);
    private final DeletedFileQueue deletedFiles;
    private final PendingDeletes deletes;
    private final CopyScheduler copies;
    private final ChunkReconciler reconciler;
    private final Rebalancer rebalancer;
    private final DelayedCloses delayedCloses;

    private final WorkQueue<ChunkId> changedChunks;
    private final PacedWork queueVisits;
    private final PacedWork deletedFileVisits;
    private int emptyChunkCount;
    private boolean isClosed;

    public RepairManager(
            LeaderScope scope,
            BooleanSupplier isViewComplete,
            LocationSweeper sweeper,
            CopyScheduler copies,
            PendingDeletes deletes,
            UnknownReplicaHandler unknownReplicas) {
        this.scope = scope;
        this.isViewComplete = isViewComplete;
        this.sweeper = sweeper;
        deletedFiles = new DeletedFileQueue(scope.replicas());
        this.deletes = deletes;
        this.copies = copies;
        rebalancer = new Rebalancer(scope, copies, deletes);

        var copyPlanner = new CopyPlanner(
                scope, isViewComplete, queue, deletes, copies, () -> requestQueueVisits(MAX_QUEUED_CHUNKS_PER_COPY));
        reconciler =
                new ChunkReconciler(scope, isViewComplete, queue, deletes, copyPlanner, rebalancer, unknownReplicas);
        changedChunks = new WorkQueue<>(scope.loop(), MAX_CHANGED_CHUNKS_PER_STEP, this::reconcileChunk);
        queueVisits = new PacedWork(scope.loop(), chunkCount -> {
            visitQueue(chunkCount);
            return true;
        });
        deletedFileVisits =
                new PacedWork(scope.loop(), chunkCount -> deletedFiles.visitChunks(chunkCount, this::reconcileChunk));
        delayedCloses = new DelayedCloses(scope, copyPlanner);
    }

    public void close() {
        isClosed = true;
        changedChunks.close();
        queueVisits.cancelItems();
        deletedFileVisits.cancelItems();
        delayedCloses.redirectCloses();
    }

    public boolean canDeleteReplicas() {
        return isViewComplete.getAsBoolean();
    }

    /** Passes on the response to a committed close, after a delay if {@link DelayedCloses} requires one. */
    public void answerClose(FileLease lease, MetadataResponse response, Consumer<MetadataResponse> callback) {
        if (isClosed) {
            callback.accept(response);
        } else {
            delayedCloses.answerClose(lease, response, callback);
        }
    }

    /** Reconciles a chunk for which nobody waits. */
    public void revisitChunk(ChunkId chunkId) {
        reconcileChunk(chunkId);
    }

    private void reconcileChunk(ChunkId chunkId) {
        reconciler.reconcileChunk(chunkId, false);
    }

    public void onReplicaReported(ReportStream stream, ChunkId chunkId, ReplicaState state) {
        // The index tracks the replica of a failed creation attempt as stale, although its server reports it as
        // unsealed.
        boolean isStale = state == ReplicaState.UNSEALED
                && scope.replicas().getReplicas(chunkId).trackedReplicas().stream()
                        .anyMatch(replica -> replica.stream() == stream
                                && !replica.isDuplicate()
                                && replica.getState() == ReplicaState.STALE);
        deletes.handleReport(stream, chunkId, isStale ? ReplicaState.STALE : state);
        if (scope.replicas().isFileDeleted(chunkId.fileId())) {
            deletedFiles.addFile(chunkId.fileId());
            if (state == ReplicaState.REMOVED) {
                return;
            }
        }
        if (state == ReplicaState.REMOVED) {
            delayedCloses.onReplicaRemoved(chunkId);
        }
        if ((state == ReplicaState.STALE || state == ReplicaState.REMOVED) && isSealedEmpty(chunkId) && !isClosed) {
            reconcileChunk(chunkId);
        } else {
            markChanged(chunkId);
        }
    }

    /** Treats a replica as lost whose server has disconnected before it reported the replica. */
    public void onFirstReportLost(ChunkId chunkId) {
        delayedCloses.onReplicaRemoved(chunkId);
    }

    /** Reports a chunk that the log has just sealed, cut or deleted. */
    public void onChunkChanged(ChunkId chunkId) {
        if (isSealedEmpty(chunkId)
                && scope.replicas().getReplicas(chunkId).sealedHolders().isEmpty()) {
            if (++emptyChunkCount <= MAX_EMPTY_CHUNKS_PER_TICK) {
                markChanged(chunkId);
            }
            return;
        }
        if (isViewComplete.getAsBoolean()) {
            RepairQueue.Entry entry = queue.putChunk(chunkId, RepairQueue.WATCH_LEVEL, scope.getNanos());
            if (entry != null) {
                entry.graceEndNanos = scope.getNanos() + REPORT_GRACE_NANOS;
            }
        }
        markChanged(chunkId);
    }

    @Override
    public void onSweepStart() {
        queue.resetOverflowCounts();
        deletedFiles.resetOverflow();
    }

    @Override
    public void onChunkFound(ChunkId chunkId, int missingCount) {
        // After the loss of a rack most chunks do not fit in the queue. Those are counted, and a later sweep finds them
        // again.
        if (queue.findEntry(chunkId) == null
                && (missingCount <= 0 || !queue.countOverflowIfFull(Protocols.REPLICA_COUNT - missingCount))) {
            reconcileChunk(chunkId);
        }
    }

    @Override
    public void onDeletedFileFound(long fileId) {
        if (scope.replicas().getChunkLimit(fileId) > 0) {
            deletedFiles.addFile(fileId);
        }
    }

    public void runPeriodicWork() {
        emptyChunkCount = 0;
        deletes.expireDeletes();

        if (!isViewComplete.getAsBoolean()) {
            return;
        }
        delayedCloses.advanceCloses();
        requestQueueVisits(MAX_QUEUED_CHUNKS_PER_TICK);
        rebalancer.runPeriodicWork();
        deletedFiles.startRotation();
        deletedFileVisits.handleItems(MAX_DELETED_CHUNKS_PER_TICK);
        if (queue.needsRefill() || deletedFiles.needsRefill()) {
            sweeper.requestSweep();
        }
    }

    public void describeRepair(ClusterStatus.Builder status) {
        rebalancer.describeRebalance(status);
        long missingCount = queue.countChunks(0);

        status.getStorageBuilder()
                .setMissingChunkCount(missingCount)
                .setSingleReplicaChunkCount(queue.countChunks(1))
                .setUnderReplicatedChunkCount(queue.countChunks(1)
                        + queue.countChunks(2)
                        + queue.countChunks(RepairQueue.RECOVERED_LEVEL)
                        + queue.countChunks(RepairQueue.SINGLE_DOMAIN_LEVEL)
                        + queue.countChunks(RepairQueue.DRAIN_LEVEL)
                        + queue.countChunks(RepairQueue.OFFLINE_DISK_LEVEL))
                .setPendingDeleteCount(deletes.countPendingDeletes() + deletedFiles.getFileCount())
                .setIssuedDeleteCount(deletes.getIssuedCount());
        copies.describeCopies(status.getStorageBuilder());
        RepairStatus.Builder repair = status.getStorageBuilder().getRepairBuilder();
        if (!isViewComplete.getAsBoolean()) {
            repair.setWait(RepairStatus.Wait.REPORTS);
        }
        if (repair.getControl().getIsPaused()) {
            status.addAlerts(createAlert(
                    AlertKind.REPAIR_PAUSED,
                    "An operator has paused repair. Only chunks with one replica are copied.",
                    "Run `leasefs admin repair --resume`."));
        }
        if (missingCount > 0) {
            status.addAlerts(createAlert(
                    AlertKind.CHUNKS_MISSING,
                    missingCount + " chunks have no current replica, among them chunks of "
                            + Alerts.joinNames(sampleFilesWithMissingChunks()) + ".",
                    MissingChunkRemedy.describeRemedy(scope, status.getStorage().hasSalvage())));
        }
    }

    private List<String> sampleFilesWithMissingChunks() {
        Namespace namespace = scope.state().getNamespace();
        return queue.listChunks(0, MAX_SAMPLED_MISSING_CHUNKS).stream()
                .map(chunkId -> namespace.findFile(chunkId.fileId()))
                .filter(Objects::nonNull)
                .map(namespace::describeInode)
                .distinct()
                .toList();
    }

    private void requestQueueVisits(int chunkCount) {
        if (!isClosed) {
            int maxCount = Math.min(MAX_QUEUED_CHUNKS_PER_TICK, queue.getMaxLevelSize());
            queueVisits.handleItems(Math.min(maxCount, queueVisits.getRemainingCount() + chunkCount));
        }
    }

    private void visitQueue(int maxChunksPerLevel) {
        for (int level : RepairQueue.LEVELS_BY_PRIORITY) {
            for (ChunkId chunkId : queue.rotateChunks(level, maxChunksPerLevel)) {
                reconciler.reconcileChunk(chunkId, true);
            }
        }
    }

    private boolean isSealedEmpty(ChunkId chunkId) {
        FileInode file = scope.state().getNamespace().findFile(chunkId.fileId());
        return file != null
                && file.isChunkSealed(chunkId.chunkIndex())
                && file.extents().isEmpty(chunkId.chunkIndex());
    }

    private void markChanged(ChunkId chunkId) {
        if (changedChunks.getItemCount() >= MAX_CHANGED_CHUNKS) {
            sweeper.requestSweep();
            return;
        }
        changedChunks.addItem(chunkId);
    }
}
