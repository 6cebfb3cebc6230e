package io.leasefs.metadata.recovery;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.Lease;
import io.leasefs.metadata.namespace.Namespace;
import io.leasefs.metadata.repair.CopyScheduler;
import io.leasefs.metadata.replica.ScanScheduler;
import io.leasefs.metadata.report.FlushTracker;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.work.PacedWork;
import io.leasefs.metadata.work.WorkQueue;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.FenceResults;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.StuckRecovery;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Drives the recovery of every file whose lease the log has revoked. A file advances when an answer or a copy arrives,
 * and on the lease clock otherwise. The files of one step share their fence messages and their log entry.
 */
public final class RecoveryManager implements StuckFiles {
    private static final int MAX_FILES_PER_STEP = 16;
    private static final int MAX_POLLED_FILES_PER_TICK = 2048;
    private static final int MAX_ALERT_COUNT = 20;

    private final LeaderScope scope;
    private final BooleanSupplier isViewComplete;
    private final CopyScheduler copies;
    private final FlushTracker flushes;
    private final PacedWork polls;
    private final Long2ObjectLinkedOpenHashMap<FileRecovery> recoveries = new Long2ObjectLinkedOpenHashMap<>();
    private final WorkQueue<Long> readyFileIds;
    private final ScanScheduler scans;
    private long startedCount;
    private boolean isClosed;

    /** Resumes the recoveries that earlier leaders left unfinished. */
    public RecoveryManager(
            LeaderScope scope,
            BooleanSupplier isViewComplete,
            CopyScheduler copies,
            ScanScheduler scans,
            FlushTracker flushes) {
        this.scope = scope;
        this.isViewComplete = isViewComplete;
        this.copies = copies;
        this.flushes = flushes;
        this.scans = scans;
        polls = new PacedWork(scope.loop(), this::pollFiles);
        readyFileIds = new WorkQueue<>(scope.loop(), MAX_FILES_PER_STEP, this::advanceRecovery);
        for (long fileId : scope.state().getOpenFiles().listFileIds(Lease.NO_SESSION_ID)) {
            onFileChanged(fileId, scope.state().getNamespace().findFile(fileId));
        }
    }

    public void close() {
        isClosed = true;
        readyFileIds.close();
    }

    /** Follows a committed change. {@code file} is null if the file is deleted. */
    public void onFileChanged(long fileId, @Nullable FileInode file) {
        FileRecovery recovery = recoveries.get(fileId);
        if (file != null && file.needsLeaseRecovery()) {
            if (recovery == null || recovery.getEpoch() != file.epoch()) {
                recoveries.put(fileId, new FileRecovery(scope, file, scans, flushes));
                startedCount++;
                readyFileIds.addItem(fileId);
            }
        } else if (recovery != null) {
            recoveries.remove(fileId);
        }
    }

    public void onFenceResults(ReportStream stream, FenceResults results) {
        for (FenceResult result : results.getResultsList()) {
            FileRecovery recovery = recoveries.get(result.getFileId());
            if (recovery != null) {
                recovery.recordAnswer(stream, result);
                readyFileIds.addItem(result.getFileId());
            }
        }
    }

    public void onReplicaRemoved(ReportStream stream, ChunkId chunkId) {
        FileRecovery recovery = recoveries.get(chunkId.fileId());
        ChunkRecovery chunk = recovery == null ? null : recovery.findChunk(chunkId.chunkIndex());
        if (chunk != null) {
            chunk.dropAnswer(stream);
        }
    }

    public void runPeriodicWork() {
        polls.handleItems(Math.min(recoveries.size(), MAX_POLLED_FILES_PER_TICK));
    }

    private boolean pollFiles(int maxCount) {
        for (int count = Math.min(recoveries.size(), maxCount); count > 0; count--) {
            long fileId = recoveries.firstLongKey();
            recoveries.getAndMoveToLast(fileId);
            readyFileIds.addItem(fileId);
        }
        return !isClosed;
    }

    @Override
    public void acceptDataLoss(FileInode file, long minLength, Consumer<MetadataResponse> callback)
            throws LeaseFsException {
        FileRecovery recovery = recoveries.get(file.id());
        String path = describeFile(file.id());
        if (recovery == null || !recovery.isWaiting()) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT,
                    "%s is not %sin lease recovery",
                    path,
                    recovery == null ? "" : "stuck ");
        }
        recovery.acceptLoss(path, minLength, isViewComplete.getAsBoolean(), callback);
    }

    @Override
    public LongStream streamStuckFileIds() {
        return recoveries
                .keySet()
                .longStream()
                .filter(fileId -> recoveries.get(fileId).isWaiting());
    }

    @Override
    public StuckRecovery previewDataLoss(long fileId) {
        return recoveries.get(fileId).previewDataLoss(describeFile(fileId), isViewComplete.getAsBoolean());
    }

    public void describeRecoveries(ClusterStatus.Builder status) {
        status.getStorageBuilder()
                .setRecoveringFileCount(recoveries.size())
                .setStartedRecoveryCount(startedCount)
                .setStuckRecoveryCount(streamStuckFileIds().count());
        recoveries.long2ObjectEntrySet().stream()
                .filter(entry -> entry.getValue().isWaiting())
                .limit(MAX_ALERT_COUNT)
                .forEach(entry -> status.addAlerts(entry.getValue().describeWait(describeFile(entry.getLongKey()))));
    }

    private String describeFile(long fileId) {
        Namespace namespace = scope.state().getNamespace();
        return namespace.describeInode(namespace.getInode(fileId));
    }

    private void advanceRecovery(long fileId) {
        FileRecovery recovery = recoveries.get(fileId);
        if (recovery != null) {
            recovery.advanceRecovery(isViewComplete.getAsBoolean() ? copies : null, () -> readyFileIds.addItem(fileId));
        }
    }
}
