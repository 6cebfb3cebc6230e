package io.leasefs.metadata.restore;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.IdAllocator;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.TrackedReplica;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.LossCheck;
import io.leasefs.metadata.wire.Maintenance;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.LogOrders;
import io.leasefs.protocol.wire.LogPosition;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ServerHello;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.ObjIntConsumer;

/**
 * Finds evidence of lost edits that stays valid after the log has grown past them again.
 *
 * <p>Invariant: a chunk server that this leader has never heard from has its log position and its replicas from before
 * the start of the check. That is the start of this term, unless the state has a {@link LossCheck}. A leader logs one if it
 * applies edits before any chunk server has connected, and removes it before a chunk server gets a command or a chunk.
 * A stale or new server shows no loss, so each registered server that is absent has a check of its own in
 * {@link ServerLossCheckTracker}, which takes precedence. For a server without a registration, the state bounds the file ids.
 */
public final class LostEditDetector {
    private final LeaderScope scope;
    private final ObjIntConsumer<String> evidenceListener;
    private final LossCheck check;
    private final ServerLossCheckTracker serverChecks;
    private final LongSet contactedStorageIds = new LongOpenHashSet();
    private boolean isEditInFlight;

    /** The lowest limit that a file id on an unregistered server has reached. */
    private long exceededInodeIdLimit = Long.MAX_VALUE;

    private boolean hasEvidenceOfRegisteredServer;

    /** @param evidenceListener gets a description, and the generation that the evidence shows */
    public LostEditDetector(LeaderScope scope, ObjIntConsumer<String> evidenceListener) {
        this.scope = scope;
        this.evidenceListener = evidenceListener;
        Maintenance maintenance = scope.state().getMaintenance();
        check = maintenance.hasLossCheck()
                ? maintenance.getLossCheck()
                : LossCheck.newBuilder()
                        .setGeneration(scope.term().getGeneration())
                        .setStartIndex(scope.state().getAppliedIndex())
                        .setStartInodeId(scope.state().getIdAllocator().getNextInodeId())
                        .build();
        serverChecks = new ServerLossCheckTracker(scope, check, contactedStorageIds);
        scope.commands().setSuspended(maintenance.hasLossCheck());
    }

    /** Keeps the start of the check for later leaders, if the log grows while no chunk server could reveal a loss. */
    public void onEntryApplied() {
        if (scope.state().getLogFormatVersion() < LogFormat.VERSION_7) {
            return;
        }
        serverChecks.addAbsentServers();
        if (contactedStorageIds.isEmpty() && !scope.state().getMaintenance().hasLossCheck()) {
            scope.commands().setSuspended(true);
            proposeCheck(check, () -> {});
        }
    }

    /** Returns whether chunk servers have connected, but get no command and no chunk until the logged check is removed. */
    public boolean isCheckEnding() {
        return scope.commands().isSuspended() && !contactedStorageIds.isEmpty();
    }

    /** Must not run after any evidence. */
    public void tryEndChecks(Runnable onEnded) {
        serverChecks.removeContactedServers(onEnded);
        if (isCheckEnding()) {
            proposeCheck(
                    LossCheck.newBuilder().setGeneration(check.getGeneration()).build(), () -> {
                        scope.commands().setSuspended(false);
                        onEnded.run();
                    });
        }
    }

    private void proposeCheck(LossCheck newCheck, Runnable onApplied) {
        if (!isEditInFlight) {
            isEditInFlight = true;
            scope.proposeEdit(Edit.newBuilder().setSetLossCheck(newCheck), response -> {
                isEditInFlight = false;
                if (!response.hasFailure()) {
                    onApplied.run();
                }
            });
        }
    }

    /** Must run before the stream gets a command, and before its server gets a chunk. */
    public void checkNewStream(ReportStream stream) {
        if (!contactedStorageIds.add(stream.getStorageId())) {
            return;
        }
        ServerHello hello = stream.getServer().getHello();
        LossCheck serverCheck = serverChecks.getCheck(stream.getStorageId());
        LogPosition startPosition = LogPosition.newBuilder()
                .setGeneration(serverCheck.getGeneration())
                .setIndex(serverCheck.getStartIndex())
                .build();
        LogPosition position = stream.getSeenPosition();
        boolean isPositionAhead = LogOrders.POSITION_ORDER.compare(position, startPosition) > 0;
        if (isPositionAhead) {
            evidenceListener.accept(
                    "chunk server %s has seen log index %d of generation %d, and this log was last checked at index %d"
                            .formatted(
                                    hello.getName(),
                                    position.getIndex(),
                                    position.getGeneration(),
                                    startPosition.getIndex()),
                    position.getGeneration());
        }
        boolean isFileIdAhead = hello.getMaxFileId() >= serverCheck.getStartInodeId();
        if (isFileIdAhead) {
            reportFile(stream, hello.getMaxFileId());
        }
        hasEvidenceOfRegisteredServer |= (isPositionAhead || isFileIdAhead)
                && scope.state().getChunkServers().findServer(stream.getStorageId()) != null;
        long inodeIdLimit = scope.state().getUnregisteredInodeIdLimit(stream.getStorageId());
        if (hello.getMaxFileId() >= inodeIdLimit) {
            exceededInodeIdLimit = Math.min(exceededInodeIdLimit, inodeIdLimit);
            evidenceListener.accept(
                    "chunk server %s holds file id %d, although this log has not registered it since that id was issued"
                            .formatted(hello.getName(), hello.getMaxFileId()),
                    IdAllocator.getIdGeneration(hello.getMaxFileId()));
        }
    }

    /**
     * Unlike a registered server, an unregistered one has no check from before the first reissued id. So if only those show
     * the loss, all ids from their limit on count as reissued. Runs after evidence.
     */
    public void tryExtendCheck() {
        Maintenance maintenance = scope.state().getMaintenance();
        long startInodeId =
                maintenance.hasLossCheck() ? maintenance.getLossCheck().getStartInodeId() : Long.MAX_VALUE;
        if (exceededInodeIdLimit < startInodeId
                && !hasEvidenceOfRegisteredServer
                && !maintenance.getNeedsGeneration()) {
            proposeCheck(
                    check.toBuilder()
                            .setStartInodeId(Math.min(exceededInodeIdLimit, check.getStartInodeId()))
                            .build(),
                    () -> {});
        }
    }

    /** Checks the replicas that a greeting does not show: those of a late disk, and those of a lost lease. */
    public void checkChunk(ChunkId chunkId) {
        FileInode file = scope.state().getNamespace().findFile(chunkId.fileId());
        int generation = scope.term().getGeneration();
        if (file == null
                && (IdAllocator.getIdGeneration(chunkId.fileId()) < generation
                        || scope.replicas().isFileDeleted(chunkId.fileId()))) {
            return;
        }
        for (TrackedReplica replica : scope.replicas().getReplicas(chunkId).trackedReplicas()) {
            if (file == null) {
                reportFile(replica.stream(), chunkId.fileId());
            } else if (replica.getChunkVersion().getGeneration() == generation
                    && (replica.getVersion() > file.epoch()
                            || isSealedByOtherLease(replica, file, chunkId.chunkIndex()))) {
                evidenceListener.accept(
                        "chunk server %s has a replica from lease epoch %d of file %d that this log lacks, whose last epoch is %d"
                                .formatted(
                                        replica.stream().getServer().getHello().getName(),
                                        replica.getVersion(),
                                        file.id(),
                                        file.epoch()),
                        generation);
            }
        }
    }

    /** Only a leader seals a replica, and one log gives a chunk index to one lease. */
    private static boolean isSealedByOtherLease(TrackedReplica replica, FileInode file, int chunkIndex) {
        return replica.getState() == ReplicaState.SEALED
                && chunkIndex < file.extents().getCount()
                && !file.extents().isEmpty(chunkIndex)
                && file.extents()
                        .streamVersions(chunkIndex)
                        .mapToObj(ChunkVersion::of)
                        .allMatch(replica.getChunkVersion()::isOfOtherLease);
    }

    private void reportFile(ReportStream stream, long fileId) {
        evidenceListener.accept(
                "chunk server %s has seen file id %d before this log issued it"
                        .formatted(stream.getServer().getHello().getName(), fileId),
                IdAllocator.getIdGeneration(fileId));
    }
}
