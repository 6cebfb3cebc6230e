package io.leasefs.metadata.recovery;

import static io.leasefs.metadata.alert.Alerts.createAlert;
import static io.leasefs.metadata.alert.Alerts.joinNames;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.recovery.RecoveryDecision.AwaitMembers;
import io.leasefs.metadata.recovery.RecoveryDecision.BytesMissing;
import io.leasefs.metadata.recovery.RecoveryDecision.CloseFile;
import io.leasefs.metadata.recovery.RecoveryDecision.EndDamaged;
import io.leasefs.metadata.recovery.RecoveryDecision.ReplicasLost;
import io.leasefs.metadata.repair.CopyScheduler;
import io.leasefs.metadata.replica.ScanScheduler;
import io.leasefs.metadata.report.FlushTracker;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.FinishRecovery;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ChunkSeal;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.StuckRecovery;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The recovery of one file at one epoch. Every call of {@link #advanceRecovery} decides again from the answers at hand, and
 * nothing is cut before the decision commits, so any leader can repeat any step.
 */
final class FileRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(FileRecovery.class);

    /** How long a decision waits for a responsive member whose answer it does not strictly need. */
    private static final long ANSWER_TIMEOUT_NANOS = 1_000_000_000;

    private static final long ALERT_DELAY_NANOS = 2_000_000_000;

    private static final int MIN_HOLDER_COUNT = 2;

    private final LeaderScope scope;
    private final FileInode file;
    private final FlushTracker flushes;
    private final long startNanos;

    private final Int2ObjectLinkedOpenHashMap<ChunkRecovery> chunksByIndex = new Int2ObjectLinkedOpenHashMap<>(4);
    private final AcceptedLoss loss;
    private @Nullable RecoveryDecision decision;
    private boolean isEditInFlight;

    FileRecovery(LeaderScope scope, FileInode file, ScanScheduler scans, FlushTracker flushes) {
        this.flushes = flushes;
        this.scope = scope;
        this.file = file;

        loss = new AcceptedLoss(scope, scans, file);
        startNanos = scope.getNanos();
        for (AddChunk chunk : file.getOpenChunks()) {
            chunksByIndex.put(chunk.getChunkIndex(), new ChunkRecovery(scope, file.id(), file.epoch(), chunk));
        }
    }

    long getEpoch() {
        return file.epoch();
    }

    /** Closes the waiting file at {@code path} as {@link #previewDataLoss} shows, if that keeps {@code minLength} bytes. */
    void acceptLoss(String path, long minLength, boolean isViewComplete, Consumer<MetadataResponse> callback)
            throws LeaseFsException {
        // A report or an answer may have arrived since the last step.
        fenceChunks();
        StuckRecovery preview = previewDataLoss(path, isViewComplete);
        StuckFiles.checkAcceptable(preview, minLength);
        proposeFinish(requireNonNull(loss.decideClose(listEvidence())), true, callback);
    }

    void recordAnswer(ReportStream stream, FenceResult answer) {
        ChunkRecovery chunk = chunksByIndex.get(answer.getChunkIndex());
        if (chunk != null) {
            chunk.recordAnswer(stream, answer);
            loss.recordScan(stream, answer);
        }
    }

    @Nullable
    ChunkRecovery findChunk(int chunkIndex) {
        return chunksByIndex.get(chunkIndex);
    }

    /**
     * Takes the next step that the answers allow.
     *
     * @param copies null while the view is incomplete
     */
    void advanceRecovery(@Nullable CopyScheduler copies, Runnable onCopyEnd) {
        if (isEditInFlight) {
            return;
        }
        fenceChunks();
        if (chunksByIndex.values().stream().anyMatch(chunk -> chunk.expectsAnswer(ANSWER_TIMEOUT_NANOS))) {
            return;
        }
        List<ChunkEvidence> evidence = listEvidence();
        decision = decideRecovery(evidence);
        if (decision instanceof CloseFile closeFile && replicateExtents(closeFile, evidence, copies, onCopyEnd)) {
            proposeFinish(closeFile, false, _ -> {});
        } else {
            loss.prepareDecision(evidence);
        }
    }

    private void fenceChunks() {
        chunksByIndex.values().forEach(ChunkRecovery::fenceMembers);
    }

    private RecoveryDecision decideRecovery(List<ChunkEvidence> evidence) {
        RecoveryDecision result =
                RecoveryDecision.decideRecovery(file.extents().getLength(), file.flushPoint(), evidence, false);
        long minLength = findMinLength(evidence);
        return result instanceof CloseFile closeFile && closeFile.length() < minLength
                ? new BytesMissing(closeFile.length(), minLength)
                : result;
    }

    /**
     * Returns a flush point that is known without the replicas. A head's heartbeat reveals a rollback of all members, which
     * is possible only without a continuous one.
     */
    private long findMinLength(List<ChunkEvidence> evidence) {
        return evidence.stream().allMatch(ChunkEvidence::hasContinuousReplica)
                ? file.flushPoint()
                : getCommittedFlushPoint();
    }

    private long getCommittedFlushPoint() {
        return Math.max(file.flushPoint(), flushes.getCommittedFlushPoint(file));
    }

    /** Starts the copies that the close needs, and returns whether it needs none. */
    private boolean replicateExtents(
            CloseFile closeFile, List<ChunkEvidence> evidence, @Nullable CopyScheduler copies, Runnable onCopyEnd) {
        long replicatedEnd = evidence.stream()
                .mapToLong(ChunkEvidence::findReplicatedEnd)
                .reduce(getCommittedFlushPoint(), Math::max);
        boolean isReplicated = true;
        for (ChunkSeal seal : closeFile.seals()) {
            ChunkRecovery chunk = chunksByIndex.get(seal.getChunkIndex());
            // The close may make uncommitted bytes visible.
            if (chunk.listHolders(seal).size() < MIN_HOLDER_COUNT
                    || (seal.getEndOffset() > replicatedEnd && !chunk.isAsDurableAsCommitted(seal))) {
                isReplicated = false;
                if (copies != null) {
                    chunk.startCopy(seal, copies, onCopyEnd);
                }
            }
        }
        return isReplicated;
    }

    private List<ChunkEvidence> listEvidence() {
        return chunksByIndex.values().stream().map(ChunkRecovery::getEvidence).toList();
    }

    /** Returns what {@link #acceptLoss} would keep of the file at {@code path}. The recovery must be waiting. */
    StuckRecovery previewDataLoss(String path, boolean isViewComplete) {
        List<ChunkEvidence> evidence = listEvidence();
        loss.measurePrefix();
        CloseFile closeFile = loss.decideClose(evidence);
        return StuckRecovery.newBuilder()
                .setFileId(file.id())
                .setPath(path)
                .setAvailableLength(closeFile == null ? 0 : closeFile.length())
                .setKnownFlushPoint(evidence.stream()
                        .mapToLong(ChunkEvidence::findMaxFlushPoint)
                        .reduce(findMinLength(evidence), Math::max))
                .setCause(describeWait(path).getCause())
                .setRefusal(Strings.nullToEmpty(loss.findRefusal(chunksByIndex.values(), evidence, isViewComplete)))
                .build();
    }

    /** Returns why the recovery of the file at {@code path} waits. It must be waiting. */
    Alert describeWait(String path) {
        String acceptLoss = StuckFiles.describeRemedy(path);
        return switch (requireNonNull(decision)) {
            case AwaitMembers(int chunkIndex) ->
                createAlert(
                        AlertKind.RECOVERY_WAITS_FOR_SERVERS,
                        "The recovery of %s waits for %s, which may hold the longest replica of chunk %d."
                                .formatted(
                                        path,
                                        joinNames(chunksByIndex.get(chunkIndex).listAwaitedServers()),
                                        chunkIndex),
                        "Restore those servers and their offline disks. If a server is destroyed, run `leasefs admin remove-server NAME`; if a disk is, replace it. "
                                + acceptLoss);
            case ReplicasLost(int chunkIndex) ->
                createAlert(
                        AlertKind.RECOVERY_DATA_MISSING,
                        "No pipeline member has a replica of open chunk %d of %s.".formatted(chunkIndex, path),
                        "Restore a disk that holds the chunk. Otherwise " + acceptLoss);
            case EndDamaged(int chunkIndex, long intactEndOffset) ->
                createAlert(
                        AlertKind.RECOVERY_DATA_MISSING,
                        "Every remaining replica of open chunk %d of %s is damaged, and flushed bytes may follow offset %d."
                                .formatted(chunkIndex, path, intactEndOffset),
                        "Restore a disk that holds the chunk. Otherwise " + acceptLoss);
            case BytesMissing(long coveredLength, long flushPoint) ->
                createAlert(
                        AlertKind.RECOVERY_DATA_MISSING,
                        "The replicas of %s hold %d bytes, but %d bytes were flushed."
                                .formatted(path, coveredLength, flushPoint),
                        "Restore a disk that holds the missing bytes. Otherwise " + acceptLoss);
            case CloseFile _ ->
                createAlert(
                        AlertKind.RECOVERY_WAITS_FOR_COPY,
                        "Too few servers are known to hold the last bytes of %s. Their copy needs a complete view and another live server with free space."
                                .formatted(path),
                        "Restore the silent chunk servers, or run `leasefs admin declare-dead`. Otherwise "
                                + acceptLoss);
        };
    }

    boolean isWaiting() {
        return decision != null && !isEditInFlight && scope.getNanos() - startNanos >= ALERT_DELAY_NANOS;
    }

    private void proposeFinish(CloseFile closeFile, boolean acceptsLoss, Consumer<MetadataResponse> callback) {
        isEditInFlight = true;
        FinishRecovery.Builder finish = FinishRecovery.newBuilder()
                .setFileId(file.id())
                .setEpoch(file.epoch())
                .setLength(closeFile.length())
                .addAllSeals(closeFile.seals())
                .setAcceptsLoss(acceptsLoss);
        // A log of version 7 cannot hold the mark.
        finish.setIsEndUnproven(scope.state().getLogFormatVersion() >= LogFormat.VERSION_8
                && (acceptsLoss || !listEvidence().stream().allMatch(ChunkEvidence::hasContinuousReplica)));
        scope.proposeEdit(Edit.newBuilder().setFinishRecovery(finish), response -> {
            isEditInFlight = false;
            decision = null;
            if (response.hasFailure()) {
                LOG.debug(
                        "The recovery of file {} did not finish: {}",
                        file.id(),
                        response.getFailure().getMessage());
            }
            callback.accept(response);
        });
    }
}
