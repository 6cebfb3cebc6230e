package io.leasefs.metadata.restore;

import static io.leasefs.metadata.alert.Alerts.joinNames;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.SealedExtents;
import io.leasefs.metadata.recovery.StuckFiles;
import io.leasefs.metadata.replica.ChunkScan;
import io.leasefs.metadata.report.ChunkHolders;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.wire.AcceptSalvageLoss;
import io.leasefs.metadata.wire.CreateSalvagedFile;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.LeaseRange;
import io.leasefs.metadata.wire.SalvageRecord;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.SealedChunk;
import io.leasefs.protocol.wire.StuckRecovery;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The salvage of the lost replicas of one file id. It completes the file that was open at the restore, and then moves each further
 * gapless range of bytes to a file of its own. It changes no replica that it reads, so any leader can repeat any step.
 */
final class FileSalvage {
    private static final long STUCK_DELAY_NANOS = 2_000_000_000L;
    private static final long EDIT_RETRY_DELAY_NANOS = 1_000_000_000L;

    private final SalvageScope salvage;
    private final LeaderScope scope;
    private final long sourceFileId;
    private final SalvageScans scans;

    /** The open files that get these bytes. They are filled in id order. */
    private final NavigableSet<Long> targetFileIds = new TreeSet<>();

    /** Is below the kept length only in the search for the last flush point before a loss. */
    private long searchStartOffset = Long.MAX_VALUE;

    private @Nullable SalvageCopy copy;
    private SalvageWait wait = SalvageWait.REPORTS;
    private long lastProgressNanos;
    private long nextStepNanos;

    FileSalvage(SalvageScope salvage, long sourceFileId) {
        this.salvage = salvage;
        this.scope = salvage.leader();
        this.sourceFileId = sourceFileId;
        scans = new SalvageScans(salvage, sourceFileId);
        lastProgressNanos = scope.getNanos();
    }

    /** Follows a committed change of a file that gets, or has got, these bytes. */
    void updateTarget(long fileId, boolean isSalvaging) {
        if (isSalvaging ? targetFileIds.add(fileId) : targetFileIds.remove(fileId)) {
            copy = null;
            searchStartOffset = Long.MAX_VALUE;
            scans.requireFullScans();
            setWait(SalvageWait.COPIES);
        }
    }

    @Nullable
    FileInode findTarget() {
        return targetFileIds.isEmpty() ? null : scope.state().getNamespace().findFile(targetFileIds.first());
    }

    SalvageWait getWait() {
        return wait;
    }

    /** Returns whether the first target waits for space, a server or bytes that are missing. */
    boolean isBlocked() {
        return !targetFileIds.isEmpty() && wait.kind().compareTo(SalvageWait.Kind.NO_SPACE) >= 0;
    }

    boolean isStuck() {
        return isBlocked() && scope.getNanos() - lastProgressNanos >= STUCK_DELAY_NANOS;
    }

    /**
     * Takes the next step, and returns true once the log accounts for every intact byte.
     *
     * @param mayCopy false until the view is complete
     */
    boolean advanceSalvage(boolean mayCopy) {
        if (scope.getNanos() < nextStepNanos) {
            return false;
        }
        FileInode target = findTarget();
        scans.updateScans(getScanStartOffset(target));
        if (!mayCopy) {
            setWait(describeIncompleteView());
        } else if (hasLostFinalization()) {
            proposeEdit(Edit.newBuilder().setRaiseClusterVersion(ClusterVersions.VERSION_1), () -> {});
        } else if (target == null) {
            return !createNextTarget();
        } else if (copy == null) {
            startCopy(target);
        } else {
            advanceCopy(target, copy);
        }
        return false;
    }

    Stream<ReportStream> streamSilentHolders() {
        return scans.streamUnansweredHolders(false);
    }

    /** Returns the bytes after the sealed length of the restored {@code file} that a lost log has sealed, as far as the scans show them. */
    List<SealedChunk> listLostSealedChunks(FileInode file) {
        SalvagePlan plan = file.getSalvage().hasSource() ? null : createPlan(file);
        return plan == null
                ? List.of()
                : plan.lease().listSealedChunks(file.extents().getLength());
    }

    /** Returns what {@link #acceptLoss} would keep of {@code target}. */
    StuckRecovery previewDataLoss(FileInode target) {
        scans.updateScans(getScanStartOffset(target));
        SalvagePlan plan = createPlan(target);
        return StuckRecovery.newBuilder()
                .setFileId(target.id())
                .setPath(salvage.describeFile(target))
                .setAvailableLength(plan == null ? 0 : plan.getLength())
                .setKnownFlushPoint(plan == null ? target.flushPoint() : plan.knownFlushPoint())
                .setCause(wait.cause())
                .setRefusal(findRefusal(plan))
                .setNeedsCopy(true)
                .build();
    }

    void acceptLoss(FileInode target, long minLength, Consumer<MetadataResponse> callback) throws LeaseFsException {
        StuckRecovery preview = previewDataLoss(target);
        StuckFiles.checkAcceptable(preview, minLength);
        AcceptSalvageLoss.Builder acceptance = AcceptSalvageLoss.newBuilder()
                .setFileId(target.id())
                .setEpoch(target.epoch())
                .setLength(preview.getAvailableLength());
        scope.proposeEdit(Edit.newBuilder().setAcceptSalvageLoss(acceptance), response -> {
            if (!response.hasFailure()) {
                copy = null;
                setWait(SalvageWait.COPIES);
            }
            callback.accept(response);
        });
    }

    private SalvageWait describeIncompleteView() {
        List<String> awaitedNames = salvage.absentServers().listAwaitedNames();
        if (!awaitedNames.isEmpty()) {
            return SalvageWait.forServers(awaitedNames);
        }
        List<String> silentNames = salvage.absentServers().listNames();
        return silentNames.isEmpty() ? SalvageWait.REPORTS : SalvageWait.forView(silentNames);
    }

    /** Only a finalized cluster writes packets that name their lease, and a client of release 0.3.0 cannot read them. */
    private boolean hasLostFinalization() {
        return scope.state().getClusterVersion() < ClusterVersions.VERSION_1
                && scans.listSources().stream()
                        .anyMatch(source -> source.replica().getPacketEpoch() != 0);
    }

    /** Returns an empty string if no further scan and no server that is not declared dead can add to {@code plan}. */
    private String findRefusal(@Nullable SalvagePlan plan) {
        List<String> scanningNames = scans.listUnansweredNames(true);
        if (!scanningNames.isEmpty()) {
            return "These chunk servers are connected, and have not answered a scan yet: %s."
                    .formatted(joinNames(scanningNames));
        }
        List<String> absentNames = salvage.absentServers().listUndeclaredNames();
        if (!absentNames.isEmpty()) {
            return ("These silent chunk servers or their offline disks or journals may hold more: %s. Restore them, or run "
                            + "`leasefs admin declare-dead` first. To give up an offline journal, restart its server with `--format`.")
                    .formatted(joinNames(absentNames));
        }
        if (plan == null) {
            return "The holders of its sealed chunks have not answered with the last flush point yet.";
        }
        return listUnfinishedScans(plan.lease()).stream()
                .map(source ->
                        "Chunk server %s may find more packets among the unreadable blocks of chunk %d. It has finished %d of %d scans."
                                .formatted(
                                        getServerName(source),
                                        source.chunkIndex(),
                                        source.scanCount(),
                                        ChunkScan.REQUIRED_SCAN_COUNT))
                .findFirst()
                .orElse("");
    }

    /** Reserves the chunks of {@code target}, once the scans show how long it is. */
    private void startCopy(FileInode target) {
        List<String> scanningNames = scans.listUnansweredNames(true);
        if (!scanningNames.isEmpty()) {
            setWait(SalvageWait.forScans(scanningNames));
            return;
        }
        SalvagePlan plan = createPlan(target);
        if (plan == null) {
            searchStartOffset = SalvagePlan.findKeptLength(target, getScanStartOffset(target) - 1);
            return;
        }
        SalvageWait obstacle = findObstacle(target, plan);
        if (obstacle != null) {
            setWait(obstacle);
            return;
        }
        // A copy under the index of a lost chunk would displace that chunk's replica.
        int firstChunkIndex = Math.max(target.chunkCount(), target.id() == sourceFileId ? scans.getChunkLimit() : 0);
        var reservedCopy = new SalvageCopy(salvage, target, plan, firstChunkIndex);
        proposeEdit(Edit.newBuilder().setReserveSalvageChunks(reservedCopy.createReservation(target)), () -> {
            FileInode currentTarget = findTarget();
            copy = currentTarget != null && currentTarget.id() == target.id() ? reservedCopy : null;
        });
    }

    private @Nullable SalvageWait findObstacle(FileInode target, SalvagePlan plan) {
        SalvageRecord record = target.getSalvage();
        plan.lease().listIncompleteScans().forEach(scans::requestRescan);
        boolean isShort = plan.getLength() < plan.knownFlushPoint() || plan.loss() != null;
        if ((record.hasAcceptedLength() && plan.getLength() >= record.getAcceptedLength())
                || (record.hasSource() && !isShort)) {
            return null;
        }
        List<String> absentNames = listAwaitedServers(isShort || salvage.needsSurvey());
        if (!absentNames.isEmpty()) {
            return SalvageWait.forServers(absentNames);
        }
        if (plan.loss() != null) {
            return SalvageWait.forLoss(plan.loss(), salvage.describeFile(target));
        }
        return findUnfinishedScans(plan.lease());
    }

    private void advanceCopy(FileInode target, SalvageCopy currentCopy) {
        LostLease lease = SalvagePlan.selectLease(
                scans.listSources(),
                getKnownEpochs(),
                currentCopy.getPlan().source().getEpoch());
        switch (currentCopy.advanceCopies(target, lease, scans::discardResult)) {
            case RUNNING -> setWait(SalvageWait.COPIES);
            case NO_TARGET -> setWait(SalvageWait.SPACE);
            case NO_SOURCE -> {
                SalvageWait scanWait = findUnansweredScans(false);
                if (scanWait == null) {
                    copy = null;
                } else {
                    setWait(scanWait);
                }
            }
            case FINISHED ->
                proposeEdit(Edit.newBuilder().setFinishSalvage(currentCopy.createFinish(target)), () -> {});
        }
    }

    /** Creates a file for the next range of bytes that no file has. Returns false if there is none, and no scan can find one. */
    private boolean createNextTarget() {
        SalvageWait scanWait = findUnansweredScans(salvage.needsSurvey());
        if (scanWait != null) {
            setWait(scanWait);
            return true;
        }
        for (Map.Entry<Long, LostLease> entry :
                LostLease.groupByEpoch(scans.listSources(), getKnownEpochs()).entrySet()) {
            LostLease lease = entry.getValue();
            lease.listIncompleteScans().forEach(scans::requestRescan);
            scanWait = findUnfinishedScans(lease);
            RangeSet<Long> ranges = listUnsalvagedRanges(entry.getKey(), lease);
            if (!ranges.isEmpty() && scans.isIndexOnly()) {
                scans.requireFullScans();
            } else if (scanWait != null) {
                setWait(scanWait);
            } else if (ranges.isEmpty()) {
                continue;
            } else {
                createTarget(entry.getKey(), lease, ranges.asRanges().iterator().next());
            }
            return true;
        }
        return false;
    }

    /** A file ends at a flush point, so the bytes after the last one get a file of their own. */
    private void createTarget(long epoch, LostLease lease, Range<Long> range) {
        long flushPoint = lease.getExtents().findLastFlushPoint(range.upperEndpoint());
        boolean isUnflushed = flushPoint <= range.lowerEndpoint();
        LeaseRange.Builder source = LeaseRange.newBuilder()
                .setFileId(sourceFileId)
                .setEpoch(epoch)
                .setStartOffset(range.lowerEndpoint())
                .setEndOffset(isUnflushed ? range.upperEndpoint() : flushPoint);
        proposeEdit(
                Edit.newBuilder()
                        .setCreateSalvagedFile(CreateSalvagedFile.newBuilder()
                                .setGeneration(scope.term().getGeneration())
                                .setSource(source)
                                .setIsUnflushed(isUnflushed)),
                () -> {});
    }

    /** A lost replica can hold bytes that the file has in a chunk of the same lease, unless no server holds that chunk. */
    private RangeSet<Long> listUnsalvagedRanges(long epoch, LostLease lease) {
        RangeSet<Long> ranges = TreeRangeSet.create(lease.getExtents().getRanges());
        ranges.removeAll(scope.state().getSalvagedRanges().getRanges(sourceFileId, epoch));
        FileInode file = scope.state().getNamespace().findFile(sourceFileId);
        if (file != null) {
            SealedExtents extents = file.extents();
            IntStream.range(0, extents.getCount())
                    .filter(index -> !extents.isEmpty(index)
                            && extents.streamVersions(index)
                                    .anyMatch(
                                            version -> ChunkVersion.of(version).mayBeOfLease(ChunkVersion.of(epoch)))
                            && !ChunkHolders.listHolders(scope.replicas(), file, index)
                                    .isEmpty())
                    .forEach(index -> ranges.remove(
                            Range.closedOpen(extents.getStartOffset(index), extents.getEndOffset(index))));
        }
        return ranges;
    }

    private @Nullable SalvagePlan createPlan(FileInode target) {
        if (target.getSalvage().hasSource()) {
            return SalvagePlan.planNewFile(target, scans.listSources(), getKnownEpochs());
        }
        return SalvagePlan.planRestoredFile(
                target,
                salvage.describeFile(target),
                scans.listSources(),
                getKnownEpochs(),
                getScanStartOffset(target),
                this::isPipelineDestroyed);
    }

    private long getScanStartOffset(@Nullable FileInode target) {
        return target == null || target.getSalvage().hasSource()
                ? Long.MAX_VALUE
                : Math.min(searchStartOffset, SalvagePlan.findKeptLength(target, target.flushPoint()));
    }

    private @Nullable SalvageWait findUnansweredScans(boolean needsAllServers) {
        List<String> absentNames = listAwaitedServers(needsAllServers);
        if (!absentNames.isEmpty()) {
            return SalvageWait.forServers(absentNames);
        }
        List<String> scanningNames = scans.listUnansweredNames(true);
        return scanningNames.isEmpty() ? null : SalvageWait.forScans(scanningNames);
    }

    /** A silent holder is awaited in any case, unless an operator has skipped it. */
    private List<String> listAwaitedServers(boolean needsAllServers) {
        List<String> absentNames = needsAllServers ? salvage.absentServers().listAwaitedNames() : List.of();
        return absentNames.isEmpty()
                ? scans.listUnansweredNames(false).stream()
                        .filter(name -> !salvage.absentServers().isSkipped(name))
                        .toList()
                : absentNames;
    }

    private static @Nullable SalvageWait findUnfinishedScans(LostLease lease) {
        List<String> names = listUnfinishedScans(lease).stream()
                .map(FileSalvage::getServerName)
                .distinct()
                .toList();
        return names.isEmpty() ? null : SalvageWait.forScans(names);
    }

    private static List<ChunkScan.Source> listUnfinishedScans(LostLease lease) {
        return lease.listIncompleteScans().stream()
                .filter(source -> source.scanCount() < ChunkScan.REQUIRED_SCAN_COUNT)
                .toList();
    }

    private static String getServerName(ChunkScan.Source source) {
        return source.stream().getServer().getHello().getName();
    }

    private boolean isPipelineDestroyed(AddChunk chunk) {
        return chunk.getMemberStorageIdsList().stream()
                .allMatch(storageId -> scope.state().getChunkServers().findServer(storageId) == null);
    }

    private Set<Long> getKnownEpochs() {
        return scope.state().getSalvagedRanges().getEpochs(sourceFileId);
    }

    private void setWait(SalvageWait newWait) {
        wait = newWait;
        if (newWait.kind() == SalvageWait.Kind.RUNNING) {
            lastProgressNanos = scope.getNanos();
        }
    }

    /** An edit whose proposal fails may still commit, so the next step starts from the logged state. */
    private void proposeEdit(Edit.Builder edit, Runnable onSuccess) {
        nextStepNanos = Long.MAX_VALUE;
        scope.proposeEdit(edit, response -> {
            if (response.hasFailure()) {
                nextStepNanos = scope.getNanos() + EDIT_RETRY_DELAY_NANOS;
                setWait(SalvageWait.forRefusal(response.getFailure()));
                if (response.getFailure().getCode() == ErrorCode.INVALID_ARGUMENT) {
                    copy = null;
                }
            } else {
                nextStepNanos = 0;
                setWait(SalvageWait.COPIES);
                onSuccess.run();
            }
        });
    }
}
