package io.leasefs.metadata.recovery;

import static io.leasefs.metadata.alert.Alerts.createAlert;
import static io.leasefs.metadata.alert.Alerts.joinNames;
import static java.util.Objects.requireNonNull;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.recovery.RecoveryDecision.AwaitMembers;
import io.leasefs.metadata.recovery.RecoveryDecision.BytesMissing;
import io.leasefs.metadata.recovery.RecoveryDecision.CloseFile;
import io.leasefs.metadata.recovery.RecoveryDecision.EndUnproven;
import io.leasefs.metadata.recovery.RecoveryDecision.ReplicasLost;
import io.leasefs.metadata.repair.CopyScheduler;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.FinishRecovery;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ChunkSeal;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.StuckRecovery;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.List;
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
    private final long startNanos;
    private final boolean isRestored;
    private final Int2ObjectLinkedOpenHashMap<ChunkRecovery> chunksByIndex = new Int2ObjectLinkedOpenHashMap<>(4);
    private final SealedFlushPointSearch sealedSearch;
    private @Nullable RecoveryDecision decision;
    private boolean acceptsLoss;
    private boolean isEditInFlight;

    FileRecovery(LeaderScope scope, FileInode file) {
        this.scope = scope;
        this.file = file;
        sealedSearch = new SealedFlushPointSearch(scope, file);
        startNanos = scope.getNanos();
        isRestored = RestoredChunks.isRestored(file);
    }

    long getEpoch() {
        return file.epoch();
    }

    void acceptLoss(String path) throws LeaseFsException {
        if (isWaiting() && decideWithLoss() == null) {
            throw LeaseFsException.create(ErrorCode.REPLICA_UNAVAILABLE, "%s", describeSearch(path));
        }
        acceptsLoss = true;
    }

    void recordAnswer(ReportStream stream, FenceResult answer) {
        ChunkRecovery chunk = chunksByIndex.get(answer.getChunkIndex());
        if (chunk != null) {
            chunk.recordAnswer(stream, answer);
        } else {
            sealedSearch.recordAnswer(answer);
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
        if (isEditInFlight || (isRestored && copies == null && !acceptsLoss)) {
            return;
        }
        for (AddChunk chunk : file.getOpenChunks()) {
            chunksByIndex.computeIfAbsent(
                    chunk.getChunkIndex(),
                    _ -> isRestored
                            ? RestoredChunks.createRecovery(scope, file, chunk)
                            : new ChunkRecovery(scope, file.id(), file.epoch(), chunk));
        }
        chunksByIndex.values().forEach(ChunkRecovery::fenceMembers);
        if (chunksByIndex.values().stream().anyMatch(chunk -> chunk.expectsAnswer(ANSWER_TIMEOUT_NANOS))) {
            return;
        }
        decision =
                RecoveryDecision.decideRecovery(file.extents().getLength(), file.flushPoint(), listEvidence(), false);
        if (!(decision instanceof CloseFile) && decideWithLoss() == null) {
            sealedSearch.advanceSearch();
            return;
        }
        if (!((acceptsLoss ? decideWithLoss() : decision) instanceof CloseFile closeFile)) {
            return;
        }
        boolean isReplicated = true;
        for (ChunkSeal seal : closeFile.seals()) {
            ChunkRecovery chunk = chunksByIndex.get(seal.getChunkIndex());
            // The close may make uncommitted bytes visible. It waits until at least two servers hold them.
            if (!acceptsLoss && chunk.listHolders(seal).size() < MIN_HOLDER_COUNT) {
                isReplicated = false;
                if (copies != null) {
                    chunk.startCopy(seal, copies, onCopyEnd);
                }
            }
        }
        if (isReplicated) {
            proposeFinish(closeFile);
        }
    }

    /** Returns how the file closes if its loss is accepted, or null until the last flush point of its sealed chunks is known. */
    private @Nullable CloseFile decideWithLoss() {
        long sealedLength = file.extents().getLength();
        var closeFile =
                (CloseFile) RecoveryDecision.decideRecovery(sealedLength, file.flushPoint(), listEvidence(), true);
        if (closeFile.length() >= Math.min(sealedLength, file.flushPoint())) {
            return closeFile;
        }
        return sealedSearch.isFinished() ? new CloseFile(sealedSearch.getFlushPoint(), List.of()) : null;
    }

    /** Leaves out each chunk of a restored file that no server has, because the lost log deleted it. */
    private List<ChunkEvidence> listEvidence() {
        return chunksByIndex.values().stream()
                .map(ChunkRecovery::getEvidence)
                .filter(chunk -> !(isRestored && chunk.isComplete() && !chunk.hasReplica()))
                .toList();
    }

    /** Returns what {@link #acceptLoss} would keep of the file at {@code path}. The recovery must be waiting. */
    StuckRecovery previewDataLoss(String path) {
        CloseFile closeFile = decideWithLoss();
        return StuckRecovery.newBuilder()
                .setFileId(file.id())
                .setPath(path)
                .setAvailableLength(closeFile == null ? 0 : closeFile.length())
                .setKnownFlushPoint(listEvidence().stream()
                        .mapToLong(ChunkEvidence::findMaxFlushPoint)
                        .reduce(file.flushPoint(), Math::max))
                .setCause(
                        closeFile == null
                                ? describeSearch(path)
                                : describeWait(path).getCause())
                .build();
    }

    /** Returns why the recovery of the file at {@code path} waits. It must be waiting. */
    Alert describeWait(String path) {
        // An operator may paste the command into a shell.
        String argument = path.matches("[\\w./-]+") ? path : "'" + path.replace("'", "'\\''") + "'";
        String acceptLoss = "`leasefs admin accept-data-loss " + argument
                + "` closes the file with the available bytes, and `--dry-run` shows how many. `leasefs cat --prefix` reads the proven ones meanwhile.";
        return switch (requireNonNull(decision)) {
            case AwaitMembers(int chunkIndex) ->
                createAlert(
                        "recovery_waits_for_servers",
                        "The recovery of %s waits for %s, which may hold the longest replica of chunk %d."
                                .formatted(
                                        path,
                                        joinNames(chunksByIndex.get(chunkIndex).listAwaitedServers()),
                                        chunkIndex),
                        "Restore those servers and their offline disks. If a server is destroyed, run `leasefs admin remove-server NAME`; if a disk is, replace it. "
                                + acceptLoss);
            case ReplicasLost(int chunkIndex) ->
                createAlert(
                        "recovery_data_missing",
                        "No pipeline member has a replica of open chunk %d of %s.".formatted(chunkIndex, path),
                        "Restore a disk that holds the chunk. Otherwise " + acceptLoss);
            case EndUnproven(int chunkIndex, long intactEndOffset) ->
                createAlert(
                        "recovery_data_missing",
                        "Every remaining replica of open chunk %d of %s is damaged, and flushed bytes may follow offset %d."
                                .formatted(chunkIndex, path, intactEndOffset),
                        "Restore a disk that holds the chunk. Otherwise " + acceptLoss);
            case BytesMissing(long coveredLength, long flushPoint) ->
                createAlert(
                        "recovery_data_missing",
                        "The replicas of %s hold %d bytes, but %d bytes were flushed."
                                .formatted(path, coveredLength, flushPoint),
                        "Restore a disk that holds the missing bytes. Otherwise " + acceptLoss);
            case CloseFile _ ->
                createAlert(
                        "recovery_waits_for_copy",
                        "Only one server is known to hold the last bytes of %s. Their copy needs a complete view and another live server with free space."
                                .formatted(path),
                        "Restore the silent chunk servers, or run `leasefs admin declare-dead`. Otherwise "
                                + acceptLoss);
        };
    }

    private String describeSearch(String path) {
        return "%s cannot be closed until a holder of sealed chunk %d reports its last flush point."
                .formatted(path, sealedSearch.getChunkIndex());
    }

    boolean isWaiting() {
        return decision != null && !isEditInFlight && scope.getNanos() - startNanos >= ALERT_DELAY_NANOS;
    }

    private void proposeFinish(CloseFile closeFile) {
        isEditInFlight = true;
        FinishRecovery.Builder finish = FinishRecovery.newBuilder()
                .setFileId(file.id())
                .setEpoch(file.epoch())
                .setLength(closeFile.length())
                .addAllSeals(closeFile.seals())
                .setAcceptsLoss(acceptsLoss);
        if (isRestored) {
            chunksByIndex
                    .values()
                    .forEach(chunk -> finish.putVersionsByChunkIndex(chunk.getChunkIndex(), chunk.getVersion()));
        }
        scope.proposeEdit(Edit.newBuilder().setFinishRecovery(finish), response -> {
            isEditInFlight = false;
            decision = null;
            if (response.hasFailure()) {
                LOG.debug(
                        "The recovery of file {} did not finish: {}",
                        file.id(),
                        response.getFailure().getMessage());
            }
        });
    }
}
