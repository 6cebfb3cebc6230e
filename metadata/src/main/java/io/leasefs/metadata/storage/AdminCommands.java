package io.leasefs.metadata.storage;

import io.leasefs.metadata.liveness.DomainMaintenance;
import io.leasefs.metadata.log.Responses;
import io.leasefs.metadata.namespace.ChunkServerTable;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.IdAllocator;
import io.leasefs.metadata.recovery.RecoveryManager;
import io.leasefs.metadata.recovery.StuckFiles;
import io.leasefs.metadata.repair.SpaceBudget;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.restore.MetadataLossGuard;
import io.leasefs.metadata.restore.SalvageManager;
import io.leasefs.metadata.restore.UnknownReplicas;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.SetDecommission;
import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.Maintenance;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.RecoveryPage;
import io.leasefs.protocol.wire.RepairControl;
import io.leasefs.protocol.wire.StuckRecovery;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The operator's decisions for the cases in which the system waits rather than guesses. */
public final class AdminCommands {
    private static final String HOLD_REFUSAL =
            "It is under a legal hold. Lift that hold first, and place it again after the close.";
    private static final int MAX_PAGE_BYTES = 128 << 10;

    private final LeaderScope scope;
    private final RecoveryManager recoveries;
    private final SalvageManager salvage;
    private final UnknownReplicas unknownReplicas;
    private final BooleanSupplier isViewComplete;
    private final MetadataLossGuard lossGuard;
    private final DomainMaintenance maintenance;
    private final SpaceBudget budget;

    AdminCommands(
            LeaderScope scope,
            RecoveryManager recoveries,
            SalvageManager salvage,
            UnknownReplicas unknownReplicas,
            BooleanSupplier isViewComplete,
            MetadataLossGuard lossGuard,
            DomainMaintenance maintenance,
            SpaceBudget budget) {
        this.budget = budget;
        this.maintenance = maintenance;
        this.salvage = salvage;
        this.unknownReplicas = unknownReplicas;
        this.isViewComplete = isViewComplete;
        this.scope = scope;
        this.recoveries = recoveries;
        this.lossGuard = lossGuard;
    }

    /** Calls back once the command has taken effect, or has failed. The caller has passed a read barrier. */
    public void runCommand(AdminRequest request, Consumer<MetadataResponse> callback) {
        try {
            Failure refusal = lossGuard.findRefusal();
            if (refusal != null && !request.hasAcceptMetadataLoss()) {
                throw LeaseFsException.fromFailure(refusal);
            }
            switch (request.getCommandCase()) {
                case REMOVE_SERVER_NAME -> removeServer(request.getRemoveServerName(), callback);
                case DECLARE_SILENT_SERVERS_DEAD -> declareSilentServersDead(callback);
                case ACCEPT_DATA_LOSS_PATH ->
                    acceptDataLoss(
                            scope.state().getNamespace().resolveFile(FilePath.parse(request.getAcceptDataLossPath())),
                            request.getMinAvailableLength(),
                            callback);
                case ACCEPT_DATA_LOSS_FILE_ID ->
                    acceptDataLoss(
                            getFile(request.getAcceptDataLossFileId()), request.getMinAvailableLength(), callback);
                case LIST_STUCK_RECOVERIES_AFTER_FILE_ID ->
                    callback.accept(MetadataResponse.newBuilder()
                            .setRecoveryPage(listStuckFiles(request.getListStuckRecoveriesAfterFileId()))
                            .build());
                case ACCEPT_METADATA_LOSS -> acceptMetadataLoss(callback);
                case DELETE_UNKNOWN_REPLICAS -> deleteUnknownReplicas(callback);
                case SKIP_ABSENT_SALVAGE_SERVERS -> salvage.skipAbsentServers(callback);
                case CREATE_TOKEN ->
                    scope.proposeEdit(Edit.newBuilder().setCreateToken(request.getCreateToken()), callback);
                case REVOKE_TOKEN_HASH ->
                    scope.proposeEdit(Edit.newBuilder().setRevokeTokenHash(request.getRevokeTokenHash()), callback);
                case DECOMMISSION_SERVER_NAME ->
                    setDecommission(
                            request.getDecommissionServerName(),
                            scope.loop().getRandom().nextLong() | 1,
                            callback);
                case RECOMMISSION_SERVER_NAME -> setDecommission(request.getRecommissionServerName(), 0, callback);
                case START_MAINTENANCE -> startMaintenance(request.getStartMaintenance(), callback);
                case END_MAINTENANCE_ID ->
                    scope.proposeEdit(Edit.newBuilder().setEndMaintenanceId(request.getEndMaintenanceId()), callback);
                case REBALANCE_BYTES_PER_SECOND ->
                    scope.proposeEdit(
                            Edit.newBuilder()
                                    .setRebalanceBytesPerSecond(Math.max(0, request.getRebalanceBytesPerSecond())),
                            callback);
                case CONTROL_REPAIR -> controlRepair(request.getControlRepair(), callback);
                case RESUME_TOKENS ->
                    scope.proposeEdit(Edit.newBuilder().setResumeTokens(Empty.getDefaultInstance()), callback);
                case RESUME_EXPIRY ->
                    scope.proposeEdit(Edit.newBuilder().setResumeExpiry(Empty.getDefaultInstance()), callback);
                case READ_BACKUP,
                        READ_AUDIT,
                        FINALIZE_UPGRADE,
                        TRANSFER_LEADERSHIP_ADDRESS,
                        SET_MEMBERS,
                        OVERRIDE_VOTE_GATE,
                        FORGET_GATEWAY_NAME,
                        COMMAND_NOT_SET ->
                    throw LeaseFsException.create(ErrorCode.INVALID_ARGUMENT, "the request has no known command");
            }
        } catch (LeaseFsException | RuntimeException error) {
            callback.accept(Responses.wrapFailure(Responses.convertToFailure(error)));
        }
    }

    private void controlRepair(RepairControl control, Consumer<MetadataResponse> callback) throws LeaseFsException {
        long bytesPerSecond = control.getBytesPerSecond();
        if (bytesPerSecond != 0 && (bytesPerSecond < 1L << 10 || bytesPerSecond > 1L << 40)) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT,
                    "the repair rate must be between 1KiB and 1TiB per second, got %s bytes",
                    Long.toUnsignedString(bytesPerSecond));
        }
        scope.proposeEdit(Edit.newBuilder().setControlRepair(control), callback);
    }

    private void acceptDataLoss(FileInode file, long minLength, Consumer<MetadataResponse> callback)
            throws LeaseFsException {
        if (isHeld(file)) {
            throw LeaseFsException.create(
                    ErrorCode.PERMISSION_DENIED,
                    "%s cannot be closed now. %s",
                    scope.state().getNamespace().describeInode(file),
                    HOLD_REFUSAL);
        }
        getOwner(file).acceptDataLoss(file, minLength, callback);
    }

    private RecoveryPage listStuckFiles(long afterFileId) throws LeaseFsException {
        PrimitiveIterator.OfLong fileIds = LongStream.concat(
                        recoveries.streamStuckFileIds(), salvage.streamStuckFileIds())
                .filter(fileId -> fileId > afterFileId)
                .sorted()
                .iterator();
        RecoveryPage.Builder page = RecoveryPage.newBuilder();
        for (int pageBytes = 0; fileIds.hasNext() && pageBytes < MAX_PAGE_BYTES; ) {
            long fileId = fileIds.nextLong();
            StuckRecovery recovery = previewDataLoss(getFile(fileId));
            page.addRecoveries(recovery);
            pageBytes += recovery.getSerializedSize();
        }
        return page.setHasMore(fileIds.hasNext()).build();
    }

    /** An accepted loss also discards the intact bytes after a gap, which a legal hold forbids. */
    private StuckRecovery previewDataLoss(FileInode file) {
        StuckRecovery preview = getOwner(file).previewDataLoss(file.id());
        return isHeld(file) ? preview.toBuilder().setRefusal(HOLD_REFUSAL).build() : preview;
    }

    private boolean isHeld(FileInode file) {
        return scope.state().getNamespace().getHolds().isHeld(file);
    }

    private StuckFiles getOwner(FileInode file) {
        return file.isSalvaging() ? salvage : recoveries;
    }

    private void deleteUnknownReplicas(Consumer<MetadataResponse> callback) throws LeaseFsException {
        if (!isViewComplete.getAsBoolean()) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT, "the view is incomplete; see `leasefs admin status`");
        }
        unknownReplicas.scheduleDeletion(callback);
    }

    private FileInode getFile(long fileId) throws LeaseFsException {
        FileInode file = scope.state().getNamespace().findFile(fileId);
        if (file == null) {
            throw LeaseFsException.create(ErrorCode.NOT_FOUND, "file %d was deleted", fileId);
        }
        return file;
    }

    private void removeServer(String name, Consumer<MetadataResponse> callback) throws LeaseFsException {
        ChunkServerRecord server = scope.state().getChunkServers().getServerByName(name);
        if (isResponsive(server)) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT, "chunk server %s is connected; stop it before removing it", name);
        }
        scope.proposeEdit(Edit.newBuilder().setRemoveStorageId(server.getStorageId()), callback);
    }

    private void setDecommission(String nameOrDomain, long decommissionId, Consumer<MetadataResponse> callback)
            throws LeaseFsException {
        ChunkServerTable table = scope.state().getChunkServers();
        List<ChunkServerRecord> servers = table.resolveServers(nameOrDomain);
        if (decommissionId != 0 && servers.stream().anyMatch(server -> server.getDecommissionId() == 0)) {
            Set<Long> storageIds =
                    servers.stream().map(ChunkServerRecord::getStorageId).collect(Collectors.toSet());
            String action = "decommissioning " + nameOrDomain;
            checkUsableServers(action, server -> storageIds.contains(server.getStorageId()));
            // Each server has an edit of its own, so the log alone would refuse only the last ones.
            table.checkRemainingServers(action, server -> storageIds.contains(server.getStorageId()));
        }
        var collector = new ResponseCollector(servers.size(), callback);
        for (ChunkServerRecord server : servers) {
            scope.proposeEdit(
                    Edit.newBuilder()
                            .setSetDecommission(SetDecommission.newBuilder()
                                    .setName(server.getName())
                                    .setDecommissionId(decommissionId)),
                    collector::addResponse);
        }
    }

    private void startMaintenance(Maintenance request, Consumer<MetadataResponse> callback) throws LeaseFsException {
        String domain = request.getFailureDomain();
        if (scope.state().getChunkServers().getMaintenance().getId() == 0) {
            checkUsableServers(
                    "a maintenance of " + domain,
                    server ->
                            FailureDomain.containsPath(domain, server.getHello().getFailureDomain()));
        }
        scope.proposeEdit(
                Edit.newBuilder()
                        .setStartMaintenance(request.toBuilder()
                                .setId(scope.loop().getRandom().nextLong() | 1)),
                response -> {
                    if (!response.hasFailure()) {
                        maintenance.restartDuration();
                    }
                    callback.accept(response);
                });
    }

    /** Refuses to take away a server that writers need. The log's own check cannot know of silent servers, offline disks and space. */
    private void checkUsableServers(String action, Predicate<ServerState> isLeaving) throws LeaseFsException {
        List<ServerState> usableServers = scope.directory().getServers().stream()
                .filter(ServerState::isUsable)
                .toList();
        List<ServerState> remainingServers =
                usableServers.stream().filter(isLeaving.negate()).toList();
        int remainingCount = remainingServers.size();
        if (remainingCount < usableServers.size() && remainingCount < Protocols.REPLICA_COUNT) {
            throw LeaseFsException.create(
                    ErrorCode.NOT_ENOUGH_SERVERS,
                    "%s would leave %d chunk servers in service and running, and a chunk needs %d",
                    action,
                    remainingCount,
                    Protocols.REPLICA_COUNT);
        }
        long writableCount =
                remainingServers.stream().filter(scope.directory()::hasSpace).count();
        if ((budget.hasSpaceForFeeds(usableServers) && !budget.hasSpaceForFeeds(remainingServers))
                || (writableCount < Protocols.REPLICA_COUNT
                        && scope.directory().getPlacer().canPlacePipeline())) {
            throw LeaseFsException.create(
                    ErrorCode.NO_SPACE,
                    "%s would leave the live feeds without space: a chunk needs %d chunk servers, and too few of the remaining %d have half of their headroom free. Add servers, delete files, or empty the trash",
                    action,
                    Protocols.REPLICA_COUNT,
                    remainingCount);
        }
    }

    private void declareSilentServersDead(Consumer<MetadataResponse> callback) {
        scope.directory().getOfflineDisks().endWaits();
        List<ChunkServerRecord> silentServers = scope.state().getChunkServers().getServers().stream()
                .filter(server -> !server.getIsDead() && !isResponsive(server))
                .toList();
        if (silentServers.isEmpty()) {
            callback.accept(Responses.SUCCESS);
            return;
        }
        var collector = new ResponseCollector(silentServers.size(), callback);
        for (ChunkServerRecord server : silentServers) {
            scope.proposeEdit(Edit.newBuilder().setDeclareDeadStorageId(server.getStorageId()), collector::addResponse);
        }
    }

    /** Returns the generation that accepting a confirmed loss would reach now, or 0. A restored state has none. */
    public int getGenerationAfterLoss() {
        return lossGuard.isLossConfirmed() && !scope.state().getMaintenance().getNeedsGeneration()
                ? lossGuard.getNextGeneration()
                : 0;
    }

    private void acceptMetadataLoss(Consumer<MetadataResponse> callback) throws LeaseFsException {
        if (lossGuard.findRefusal() == null) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT, "no chunk server has seen a later log position than this leader");
        }
        if (scope.directory().getServers().isEmpty()) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT, "no chunk server has connected, so the last generation is unknown");
        }
        int generation = lossGuard.getNextGeneration();
        if (generation <= 0 || generation > IdAllocator.MAX_GENERATION) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT, "the generation cannot exceed %d", IdAllocator.MAX_GENERATION);
        }
        scope.proposeEdit(Edit.newBuilder().setRaiseGeneration(generation), callback);
    }

    private boolean isResponsive(ChunkServerRecord server) {
        return scope.directory().findResponsiveStream(server.getStorageId()) != null;
    }

    /** Calls back after the last of several edits, with a failure if any of them failed. */
    private static final class ResponseCollector {
        private final Consumer<MetadataResponse> callback;
        private int remainingCount;
        private MetadataResponse result = Responses.SUCCESS;

        ResponseCollector(int editCount, Consumer<MetadataResponse> callback) {
            this.remainingCount = editCount;
            this.callback = callback;
        }

        void addResponse(MetadataResponse response) {
            if (response.hasFailure()) {
                result = response;
            }
            if (--remainingCount == 0) {
                callback.accept(result);
            }
        }
    }
}
