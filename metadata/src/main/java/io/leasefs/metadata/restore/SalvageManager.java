package io.leasefs.metadata.restore;

import static io.leasefs.metadata.alert.Alerts.createAlert;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.Lease;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.recovery.StuckFiles;
import io.leasefs.metadata.repair.CopyScheduler;
import io.leasefs.metadata.replica.ScanScheduler;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.LocationSweeper;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.work.PacedWork;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.SalvageStatus;
import io.leasefs.protocol.wire.SealedChunk;
import io.leasefs.protocol.wire.StorageStatus;
import io.leasefs.protocol.wire.StuckRecovery;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the bytes of lost logs into files. It is level-triggered: a file id is pending from the report of a lost replica until the
 * log is known to account for that replica's bytes. So a new leader resumes a salvage, and a server or disk that returns later starts one.
 */
public final class SalvageManager implements StuckFiles {
    private static final int MAX_STEPS_PER_TICK = 1024;

    /** Bounds the memory of the scans. The files that are open do not count. */
    private static final int MAX_CLOSED_FILE_COUNT = 1024;

    private static final int MAX_ALERT_COUNT = 20;

    /** A chunk server that joined after the backup is unknown until it reconnects, which it tries every second or heartbeat interval. */
    private static final long SETTLING_DELAY_NANOS = 2_000_000_000L;

    private final SalvageScope salvage;
    private final LeaderScope scope;
    private final BooleanSupplier isViewComplete;
    private final LocationSweeper sweeper;
    private final PacedWork steps;
    private final Long2ObjectLinkedOpenHashMap<FileSalvage> salvagesByFileId = new Long2ObjectLinkedOpenHashMap<>();
    private final LongLinkedOpenHashSet queuedFileIds = new LongLinkedOpenHashSet();

    /** The file ids that were finished without a skipped holder. A server that resumes does not report its replicas again. */
    private final SetMultimap<Long, Long> deferredFileIdsByStorageId = LinkedHashMultimap.create();

    private final LostParts lostParts;
    private final long startNanos;
    private int openFileCount;
    private long lastBusyNanos;
    private long lastIdleNanos;
    private boolean isEditInFlight;

    public SalvageManager(
            LeaderScope scope,
            BooleanSupplier isViewComplete,
            LocationSweeper sweeper,
            ScanScheduler scans,
            CopyScheduler copies) {
        this.scope = scope;
        this.isViewComplete = isViewComplete;
        this.sweeper = sweeper;
        salvage = new SalvageScope(scope, scans, copies, new LostReplicaIndex(scope), new AbsentServers(scope));
        steps = new PacedWork(scope.loop(), this::advanceSalvages);
        lostParts = new LostParts(scope);
        startNanos = scope.getNanos();
        lastBusyNanos = startNanos;
        lastIdleNanos = startNanos;
        if (scope.term().getGeneration() > 0) {
            for (long fileId : scope.state().getOpenFiles().listFileIds(Lease.NO_SESSION_ID)) {
                onFileChanged(null, scope.state().getNamespace().findFile(fileId));
            }
            scope.replicas()
                    .iterateTrackedChunks(version -> ChunkVersion.of(version).getGeneration()
                            < scope.term().getGeneration())
                    .forEachRemaining(this::onReplicaReported);
        }
    }

    public void close() {
        steps.cancelItems();
    }

    /** Returns false only if the log accounts for the bytes of every reported lost replica. */
    public boolean isPending() {
        return salvage.needsSurvey() || hasPendingFiles();
    }

    /** Follows a committed change. {@code before} is null for a new file, and {@code after} for a deleted one. */
    public void onFileChanged(@Nullable FileInode before, @Nullable FileInode after) {
        boolean wasSalvaging = before != null && before.isSalvaging();
        boolean isSalvaging = after != null && after.isSalvaging();
        if (wasSalvaging != isSalvaging) {
            FileInode file = requireNonNull(isSalvaging ? after : before);
            openFileCount += isSalvaging ? 1 : -1;
            getSalvage(getSourceFileId(file)).updateTarget(file.id(), isSalvaging);
        }
    }

    public void onReplicaReported(ChunkId chunkId) {
        if (scope.term().getGeneration() > 0
                && salvage.lostReplicas().updateChunk(chunkId)
                && !salvagesByFileId.containsKey(chunkId.fileId())) {
            queuedFileIds.add(chunkId.fileId());
        }
    }

    public void runPeriodicWork() {
        for (long storageId : streamResumedStorageIds().toList()) {
            queuedFileIds.addAll(deferredFileIdsByStorageId.removeAll(storageId));
        }
        while (!queuedFileIds.isEmpty() && salvagesByFileId.size() < openFileCount + MAX_CLOSED_FILE_COUNT) {
            getSalvage(queuedFileIds.firstLong());
        }
        steps.handleItems(Math.min(salvagesByFileId.size(), MAX_STEPS_PER_TICK));
        if (!isPending()) {
            lastIdleNanos = scope.getNanos();
            if (lostParts.hasUnvisitedUploads()
                    && mayCopy()
                    && salvage.absentServers().listNames().isEmpty()) {
                lostParts.visitUploads();
            }
        }
        boolean hasSalvageState = !scope.state().getSalvagedRanges().isEmpty()
                || scope.state().getMaintenance().getDeletesUnknownReplicas();
        boolean needsEdit = salvage.needsSurvey() || (hasSalvageState && !mayHaveLostReplicas());
        if (!needsEdit
                || hasPendingFiles()
                || !mayCopy()
                || sweeper.isSweepPending()
                || !salvage.absentServers().listNames().isEmpty()) {
            lastBusyNanos = scope.getNanos();
        } else if (scope.getNanos() - lastBusyNanos >= getSettlingDelayNanos() && !isEditInFlight) {
            int generation = scope.term().getGeneration();
            isEditInFlight = true;
            scope.proposeEdit(
                    salvage.needsSurvey()
                            ? Edit.newBuilder().setSetSurveyedGeneration(generation)
                            : Edit.newBuilder().setClearSalvagedRangesGeneration(generation),
                    _ -> {
                        isEditInFlight = false;
                        lastBusyNanos = scope.getNanos();
                    });
        }
    }

    /** The bytes that only the absent servers hold are salvaged when those return, into further files. */
    public void skipAbsentServers(Consumer<MetadataResponse> callback) {
        Edit.Builder edit =
                Edit.newBuilder().setSetSurveyedGeneration(scope.term().getGeneration());
        if (scope.state().getLogFormatVersion() >= LogFormat.VERSION_9) {
            edit.addAllSkippedServerNames(salvage.absentServers().listNames());
        }
        scope.proposeEdit(edit, callback);
    }

    /** Locates the bytes of {@code file} whose chunks are open in this log, and sealed in a lost one. */
    public List<SealedChunk> listLostSealedChunks(FileInode file) {
        FileSalvage fileSalvage = file.isSalvaging() ? salvagesByFileId.get(file.id()) : null;
        return fileSalvage == null ? List.of() : fileSalvage.listLostSealedChunks(file);
    }

    @Override
    public LongStream streamStuckFileIds() {
        return salvagesByFileId.values().stream()
                .filter(FileSalvage::isStuck)
                .mapToLong(file -> requireNonNull(file.findTarget()).id());
    }

    @Override
    public StuckRecovery previewDataLoss(long fileId) {
        FileInode file = requireNonNull(scope.state().getNamespace().findFile(fileId));
        return getSalvage(getSourceFileId(file)).previewDataLoss(file);
    }

    @Override
    public void acceptDataLoss(FileInode file, long minLength, Consumer<MetadataResponse> callback)
            throws LeaseFsException {
        FileSalvage fileSalvage = getSalvage(getSourceFileId(file));
        if (!fileSalvage.isBlocked() || !file.equals(fileSalvage.findTarget())) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT,
                    "%s is not stuck in its salvage. %s",
                    salvage.describeFile(file),
                    fileSalvage.getWait().cause());
        }
        fileSalvage.acceptLoss(file, minLength, callback);
    }

    /** Adds the open files to the counts of lease recoveries that {@code status} already has. */
    public void describeSalvage(ClusterStatus.Builder status) {
        if (!isPending()) {
            return;
        }
        SalvageWait wait = findMainWait();
        int pendingCount = salvagesByFileId.size() + queuedFileIds.size();
        StorageStatus.Builder storage = status.getStorageBuilder();
        storage.setRecoveringFileCount(storage.getRecoveringFileCount() + openFileCount)
                .setStuckRecoveryCount(
                        storage.getStuckRecoveryCount() + streamStuckFileIds().count())
                .setSalvage(SalvageStatus.newBuilder()
                        .setPendingFileCount(pendingCount)
                        .setCause(wait.cause()));
        // Each new leader examines the lost replicas again, which needs no alert if it is brief.
        if (salvage.needsSurvey() || scope.getNanos() - lastIdleNanos > 2 * getSettlingDelayNanos()) {
            status.addAlerts(createAlert(
                    AlertKind.SALVAGE_PENDING,
                    "The salvage after a loss of metadata is pending, with %d files. %s"
                            .formatted(pendingCount, wait.cause()),
                    wait.remedy()));
        }
        salvagesByFileId.values().stream()
                .filter(file -> file.isStuck() && file.getWait().kind() == SalvageWait.Kind.DATA_MISSING)
                .limit(MAX_ALERT_COUNT)
                .forEach(file -> status.addAlerts(createAlert(
                        AlertKind.RECOVERY_DATA_MISSING,
                        file.getWait().cause(),
                        file.getWait().remedy())));
    }

    /** Returns the wait that most needs an operator. */
    SalvageWait findMainWait() {
        List<String> absentNames =
                salvage.needsSurvey() ? salvage.absentServers().listNames() : List.of();
        return salvagesByFileId.values().stream()
                .map(FileSalvage::getWait)
                .max(Comparator.comparing(SalvageWait::kind))
                .orElse(absentNames.isEmpty() ? SalvageWait.REPORTS : SalvageWait.forServers(absentNames));
    }

    private boolean hasPendingFiles() {
        return !salvagesByFileId.isEmpty()
                || !queuedFileIds.isEmpty()
                || streamResumedStorageIds().findAny().isPresent();
    }

    private Stream<Long> streamResumedStorageIds() {
        return deferredFileIdsByStorageId.keySet().stream()
                .filter(storageId -> scope.directory().findResponsiveStream(storageId) != null);
    }

    private boolean mayHaveLostReplicas() {
        return !salvage.lostReplicas().isEmpty()
                || scope.directory().getServers().stream()
                        .anyMatch(server -> server.getStream().getUntrackedReplicaCount() > 0);
    }

    private long getSettlingDelayNanos() {
        return SETTLING_DELAY_NANOS + scope.getAddedHeartbeatNanos();
    }

    private boolean mayCopy() {
        return isViewComplete.getAsBoolean() && scope.getNanos() - startNanos >= getSettlingDelayNanos();
    }

    private boolean advanceSalvages(int maxCount) {
        boolean mayCopy = mayCopy();
        for (int count = Math.min(salvagesByFileId.size(), maxCount); count > 0; count--) {
            long fileId = salvagesByFileId.firstLongKey();
            if (salvagesByFileId.getAndMoveToLast(fileId).advanceSalvage(mayCopy)) {
                salvagesByFileId
                        .remove(fileId)
                        .streamSilentHolders()
                        .forEach(holder -> deferredFileIdsByStorageId.put(holder.getStorageId(), fileId));
            }
        }
        return true;
    }

    private FileSalvage getSalvage(long sourceFileId) {
        queuedFileIds.remove(sourceFileId);
        return salvagesByFileId.computeIfAbsent(sourceFileId, _ -> new FileSalvage(salvage, sourceFileId));
    }

    private static long getSourceFileId(FileInode file) {
        return file.getSalvage().hasSource() ? file.getSalvage().getSource().getFileId() : file.id();
    }
}
