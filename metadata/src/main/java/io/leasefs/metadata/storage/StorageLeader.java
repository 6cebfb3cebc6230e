package io.leasefs.metadata.storage;

import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.liveness.DomainMaintenance;
import io.leasefs.metadata.liveness.PositionAnnouncer;
import io.leasefs.metadata.liveness.ServerMonitor;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.namespace.StateSnapshot;
import io.leasefs.metadata.recovery.DelayedDeletes;
import io.leasefs.metadata.recovery.RecoveryManager;
import io.leasefs.metadata.repair.CopyScheduler;
import io.leasefs.metadata.repair.PendingDeletes;
import io.leasefs.metadata.repair.RepairManager;
import io.leasefs.metadata.replica.ScanScheduler;
import io.leasefs.metadata.report.CommandSender;
import io.leasefs.metadata.report.FlushTracker;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.LocationSweeper;
import io.leasefs.metadata.report.ReplicaIndex;
import io.leasefs.metadata.report.ReportListener;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.ServerDirectory;
import io.leasefs.metadata.restore.LogConfirmations;
import io.leasefs.metadata.restore.LostEditDetector;
import io.leasefs.metadata.restore.MetadataLossGuard;
import io.leasefs.metadata.restore.RestoreMonitor;
import io.leasefs.metadata.restore.SalvageManager;
import io.leasefs.metadata.restore.UnknownReplicas;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.LogOrders;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.CopyResult;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.FenceResults;
import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.LeaseId;
import io.leasefs.protocol.wire.LogPosition;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReportBadReplica;
import io.leasefs.protocol.wire.ScanResult;
import io.leasefs.protocol.wire.SealedChunk;
import io.leasefs.protocol.wire.VerifyReplica;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Owns the storage components of one term and generation, and routes log and report events to them. */
public final class StorageLeader implements ReportListener {

    private final LeaderContext context;
    private final LocationSweeper sweeper;
    private final LeaderScope scope;
    private final ServerMonitor monitor;
    private final CopyScheduler copies;
    private final CapacityMonitor capacity;
    private final RecordingClassifier recordings;
    private final WriteAdmission admission;
    private final ScanScheduler scans;
    private final SalvageManager salvage;
    private final UnknownReplicas unknownReplicas;
    private final RepairManager repair;
    private final RecoveryManager recoveries;
    private final DelayedDeletes delayedDeletes;
    private final MetadataLossGuard lossGuard;
    private final LostEditDetector lostEdits;
    private final RestoreMonitor restoreMonitor;
    private final AdminCommands adminCommands;
    private final Decommissions decommissions;
    private final DomainMaintenance maintenance;
    private final PeerLinkMonitor peerLinks;
    private final PositionAnnouncer announcer;
    private final OpenChunkMonitor openChunks;
    private final LogConfirmations confirmations;
    private final FlushTracker flushes;

    StorageLeader(
            LeaderContext context,
            EventLoop loop,
            MetadataSettings settings,
            MetadataState state,
            ServerDirectory directory,
            ReplicaIndex replicas,
            LocationSweeper sweeper,
            FlushTracker flushes) {
        this.context = context;
        this.sweeper = sweeper;
        this.flushes = flushes;
        LeaderTerm term = LeaderTerm.newBuilder()
                .setGeneration(state.getIdAllocator().getGeneration())
                .setTerm(context.getTerm())
                .build();
        scope = new LeaderScope(
                term,
                loop,
                state,
                directory,
                replicas,
                new CommandSender(loop, state, directory, term),
                context::getLeaseClockNanos,
                context::proposeEdit);
        monitor = new ServerMonitor(scope, settings, sweeper);
        peerLinks = new PeerLinkMonitor(scope);
        copies = new CopyScheduler(scope);
        scans = new ScanScheduler(scope);
        capacity = new CapacityMonitor(scope, copies);
        recordings = new RecordingClassifier(scope.state(), scope.getNanos());
        admission = new WriteAdmission(scope, recordings, copies.getBudget(), monitor::isViewComplete);
        var deletes = new PendingDeletes(scope);
        salvage = new SalvageManager(scope, monitor::isViewComplete, sweeper, scans, copies);
        unknownReplicas = new UnknownReplicas(scope, deletes, salvage);
        repair = new RepairManager(scope, monitor::isViewComplete, sweeper, copies, deletes, unknownReplicas);
        recoveries = new RecoveryManager(scope, monitor::isViewComplete, copies, scans, flushes);
        delayedDeletes = new DelayedDeletes(scope);
        lossGuard = new MetadataLossGuard(context::awaitReadBarrier, term.getGeneration());
        lostEdits = new LostEditDetector(scope, (description, generation) -> {
            lossGuard.recordEvidence(generation, description);
            stopWork();
        });

        confirmations = new LogConfirmations(scope);
        announcer = new PositionAnnouncer(scope);
        openChunks = new OpenChunkMonitor(scope);
        decommissions = new Decommissions(scope);
        maintenance = new DomainMaintenance(scope, monitor::isViewComplete, sweeper);
        adminCommands = new AdminCommands(
                scope,
                recoveries,
                salvage,
                unknownReplicas,
                monitor::isViewComplete,
                lossGuard,
                maintenance,
                copies.getBudget());
        restoreMonitor = new RestoreMonitor(scope, lossGuard);
        if (restoreMonitor.needsGeneration()) {
            lossGuard.recordEvidence(term.getGeneration(), "its state was restored from a backup");
            stopWork();
        }
        int generationAfterLoss = state.getMaintenance().getGenerationAfterLoss();
        if (generationAfterLoss != 0) {
            lossGuard.recordEvidence(
                    generationAfterLoss - 1, "a chunk server has seen edits that this log lacks, in an earlier term");
            stopWork();
        }
    }

    LostEditDetector getLostEdits() {
        return lostEdits;
    }

    LeaderContext getContext() {
        return context;
    }

    public AdminCommands getAdminCommands() {
        return adminCommands;
    }

    public RepairManager getRepair() {
        return repair;
    }

    public DelayedDeletes getDelayedDeletes() {
        return delayedDeletes;
    }

    /** See {@link SalvageManager#listLostSealedChunks}. */
    public List<SealedChunk> listLostSealedChunks(FileInode file) {
        return salvage.listLostSealedChunks(file);
    }

    /** See {@link ClusterSpace#repairFraction}. */
    double getRepairFraction() {
        return capacity.getRepairFraction();
    }

    int getGeneration() {
        return scope.term().getGeneration();
    }

    @Nullable
    Failure findServiceRefusal() {
        return lossGuard.findRefusal();
    }

    /**
     * Returns whether a chunk server has accepted this term, or none is registered. Until then the log may be an old copy,
     * and an expiry could discard a file that the lost edits have published, restored or put on hold.
     */
    public boolean isLogConfirmed() {
        return confirmations.hasAnyConfirmation()
                || scope.state().getChunkServers().getServers().isEmpty();
    }

    /** One server may be stale, so retention and the trash also wait for most servers, unless the absent ones are declared dead. */
    public boolean mayExpireFiles() {
        return isLogConfirmed() && (confirmations.hasMajority() || monitor.isViewComplete());
    }

    /** Returns why the log may be an old copy, whose backup could replace a complete one, or null. */
    public @Nullable String findBackupRefusal() {
        return confirmations.findBackupRefusal();
    }

    /** Includes the flush points that only heartbeats have reported, so that a restore notices if their bytes are gone. */
    public StateSnapshot takeBackupSnapshot() {
        return scope.state().takeBackupSnapshot().withFlushPoints(flushes.getCommittedFlushPoints());
    }

    /** Ends all commands and edits of this term. Idempotent. */
    void stopWork() {
        scope.commands().close();
        sweeper.setListener(null);
        repair.close();
        recoveries.close();
        salvage.close();
        delayedDeletes.close();
        openChunks.close();
    }

    /** Runs about every 100 ms of lease clock time, directly after a successful read barrier. */
    public void runPeriodicWork() {
        if (lossGuard.findRefusal() != null) {
            lossGuard.confirmLoss();
            lostEdits.tryExtendCheck();
            restoreMonitor.tryRaiseGeneration();
            restoreMonitor.tryRecordLoss();
            return;
        }
        confirmations.recordConfirmations();
        lostEdits.tryEndChecks(
                () -> scope.directory().getServers().forEach(server -> announcer.addStream(server.getStream())));
        boolean wasViewComplete = monitor.isViewComplete();
        monitor.checkServers();
        peerLinks.runPeriodicWork();
        if (monitor.isViewComplete() && !wasViewComplete) {
            sweeper.setListener(repair);
            sweeper.startPendingSweep();
        }
        if (monitor.isViewComplete()) {
            openChunks.runPeriodicWork();
        }
        announcer.runPeriodicWork();
        maintenance.runPeriodicWork();
        decommissions.notifyServers(maintenance);
        copies.runPeriodicWork();
        capacity.runPeriodicWork();
        admission.runPeriodicWork();
        scans.runPeriodicWork();
        recoveries.runPeriodicWork();
        salvage.runPeriodicWork();
        delayedDeletes.runPeriodicWork();
        repair.runPeriodicWork();
    }

    void onFileChanged(@Nullable FileInode before, @Nullable FileInode after) {
        salvage.onFileChanged(before, after);
        if (before == null) {
            return;
        }
        recoveries.onFileChanged(before.id(), after);
        if (after == null) {
            repair.onDeletedFileFound(before.id());
            return;
        }
        // The close of a file without a writer can drop its last sealed chunks.
        for (int index = before.extents().getCount() - 1;
                index >= 0 && after.extents().isEmpty(index);
                index--) {
            repair.onChunkChanged(new ChunkId(before.id(), index));
        }
    }

    /** Also sees the replicas that were reported before this term. */
    void visitTrackedChunk(ChunkId chunkId) {
        lostEdits.checkChunk(chunkId);
        if (scope.replicas().isFileDeleted(chunkId.fileId())) {
            // The visit may have moved the chunk's replicas to the location table, so no further visit follows.
            repair.onDeletedFileFound(chunkId.fileId());
        }
        repair.revisitChunk(chunkId);
    }

    void onServerChanged(long storageId) {
        monitor.resetTimeout(storageId);
        sweeper.requestSweep();
    }

    public void verifyReplica(ReportBadReplica request) {
        ReportStream stream = scope.directory().findResponsiveStream(request.getStorageId());
        if (stream != null && request.getChunkIndex() >= 0) {
            VerifyReplica.Builder verification =
                    VerifyReplica.newBuilder().setFileId(request.getFileId()).setChunkIndex(request.getChunkIndex());
            scope.commands().addCommand(stream, command -> command.addVerifications(verification));
        }
    }

    /** See {@link RecordingClassifier#classifyAllocation}. */
    public AllocatePipeline classifyAllocation(FileInode file, AllocatePipeline request) throws LeaseFsException {
        return recordings.classifyAllocation(file, request, scope.getNanos());
    }

    /** Throws if the writer would take what the running feeds need. */
    public void checkAdmission(AllocatePipeline request) throws LeaseFsException {
        admission.checkAllocation(request);
    }

    /** Sets {@code storage} and adds {@code alerts}. */
    public void describeStorage(ClusterStatus.Builder status) {
        restoreMonitor.describeRestore(status);
        monitor.describeServers(status);
        peerLinks.addAlerts(status);
        CapacityAlerts.addAlerts(status, scope.directory());
        decommissions.describeDecommissions(status);
        maintenance.describeMaintenance(status);
        recoveries.describeRecoveries(status);
        salvage.describeSalvage(status);
        repair.describeRepair(status);
        unknownReplicas.describeReplicas(status);
        openChunks.describeOpenChunks(status.getStorageBuilder());
        capacity.describeCapacity(status);
        admission.addAlerts(status);
        status.getStorageBuilder().setIsSweepPending(sweeper.isSweepPending());
    }

    @Override
    public void onStreamOpened(ReportStream stream) {
        lostEdits.checkNewStream(stream);
        announcer.addStream(stream);
    }

    @Override
    public void onStreamClosed(ReportStream stream) {
        scope.commands().removeStream(stream);
    }

    @Override
    public void onFirstReportLost(ChunkId chunkId) {
        repair.onFirstReportLost(chunkId);
    }

    @Override
    public void onHeartbeat(ReportStream stream) {
        scope.commands().answerHeartbeat(stream);
    }

    @Override
    public void onReportComplete() {
        sweeper.requestSweep();
    }

    @Override
    public void onPositionAhead(ReportStream stream, LogPosition position) {
        lossGuard.recordEvidence(
                position.getGeneration(),
                "chunk server %s has seen log index %d of generation %d, and this leader is at index %d of generation %d"
                        .formatted(
                                stream.getServer().getHello().getName(),
                                position.getIndex(),
                                position.getGeneration(),
                                scope.state().getAppliedIndex(),
                                getGeneration()));
        stopWork();
    }

    @Override
    public void onTermRejected(ReportStream stream, LeaderTerm acceptedTerm) {
        if (LogOrders.TERM_ORDER.compare(acceptedTerm, scope.term()) > 0) {
            lossGuard.recordEvidence(
                    acceptedTerm.getGeneration(),
                    "chunk server %s has accepted term %d of generation %d, and this leader has term %d of generation %d"
                            .formatted(
                                    stream.getServer().getHello().getName(),
                                    acceptedTerm.getTerm(),
                                    acceptedTerm.getGeneration(),
                                    scope.term().getTerm(),
                                    getGeneration()));
            stopWork();
        }
    }

    @Override
    public void onReplicaReported(ReportStream stream, ChunkId chunkId, ReplicaState state) {
        lostEdits.checkChunk(chunkId);
        salvage.onReplicaReported(chunkId);
        repair.onReplicaReported(stream, chunkId, state);
        if (state != ReplicaState.SEALED) {
            maintenance.onReplicaLost(chunkId);
        }
        if (state == ReplicaState.REMOVED) {
            recoveries.onReplicaRemoved(stream, chunkId);
        }
    }

    @Override
    public void onLeaseActive(LeaseId lease) {
        context.renewLease(lease);
    }

    @Override
    public void onFenceResults(ReportStream stream, FenceResults results) {

        recoveries.onFenceResults(stream, results);
        delayedDeletes.onFenceResults(results);
    }

    @Override
    public void onCopyResult(CopyResult result) {
        copies.handleResult(result);
    }

    @Override
    public void onScanResult(ScanResult result) {
        scans.handleResult(result);
    }
}
