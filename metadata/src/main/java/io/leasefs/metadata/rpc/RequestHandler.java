package io.leasefs.metadata.rpc;

import com.google.protobuf.ByteString;
import io.leasefs.metadata.access.AccessPolicy;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.ingest.IngestManager;
import io.leasefs.metadata.lease.EpochSteps;
import io.leasefs.metadata.lease.SessionMonitor;
import io.leasefs.metadata.lifecycle.LifecycleManager;
import io.leasefs.metadata.log.EditBatcher;
import io.leasefs.metadata.log.ReadBatcher;
import io.leasefs.metadata.log.Responses;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.FootagePages;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.storage.StorageLeader;
import io.leasefs.metadata.storage.StorageManager;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.NoSpaceException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.IngestHeartbeat;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.Pipeline;
import java.util.function.Consumer;

/**
 * Serves a leader's client requests. An edit is answered after it is applied. Everything else that depends on the
 * state is answered after a read barrier, so a deposed leader confirms nothing. A renewal may rely on the lease clock's
 * last barrier. An allocation needs none, because it promises nothing: only the edit that adds its chunk does.
 */
final class RequestHandler {
    private static final MetadataResponse UNCONFIRMED = Responses.wrapFailure(LeaseFsException.createFailure(
            ErrorCode.NOT_LEADER, "this metadata server could not confirm with a quorum that it leads"));

    private final MetadataSettings settings;
    private final MetadataState state;
    private final StorageManager storage;
    private final EditBatcher editBatcher;
    private final ReadBatcher readBatcher;
    private final SessionMonitor sessionMonitor;
    private final EpochSteps epochSteps;
    private final LifecycleManager lifecycle;
    private final IngestManager ingest;
    private final NamespaceReader reader;
    private final ChangeWatchers watchers;
    private final CompletedCommands completedCommands;
    private final MetadataResponse pingResponse;
    private final PlaylistStates playlists = new PlaylistStates();

    RequestHandler(
            long term,
            MetadataSettings settings,
            MetadataState state,
            StorageManager storage,
            EditBatcher editBatcher,
            ReadBatcher readBatcher,
            SessionMonitor sessionMonitor,
            EpochSteps epochSteps,
            LifecycleManager lifecycle,
            IngestManager ingest,
            ChangeWatchers watchers,
            CompletedCommands completedCommands) {
        this.completedCommands = completedCommands;
        this.pingResponse = MetadataResponse.newBuilder().setLeaderTerm(term).build();
        this.epochSteps = epochSteps;
        this.settings = settings;
        this.state = state;
        this.storage = storage;
        this.editBatcher = editBatcher;
        this.readBatcher = readBatcher;
        this.sessionMonitor = sessionMonitor;
        this.lifecycle = lifecycle;
        this.ingest = ingest;
        this.watchers = watchers;
        this.reader = new NamespaceReader(state, storage, editBatcher, settings.chunkSizeBytes());
    }

    void handleRequest(Connection<?> connection, MetadataRequest request, Consumer<MetadataResponse> callback) {
        Failure refusal = storage.findServiceRefusal();
        if (refusal != null && !request.hasPing() && !request.hasAdmin()) {
            callback.accept(Responses.wrapFailure(refusal));
            return;
        }
        var caller = new Caller(connection, callback);
        switch (request.getBodyCase()) {
            case PING -> callback.accept(pingResponse);
            case EDIT ->
                proposeClientEdit(
                        connection,
                        removeUnloggableHint(request.getEdit()),
                        response -> callback.accept(addFirstPipeline(request, response)));
            case OPEN_SESSION -> openSession(request.getToken(), callback);
            case CLOSE_SESSION_ID ->
                editBatcher.proposeEdit(
                        Edit.newBuilder()
                                .setEndSessionId(request.getCloseSessionId())
                                .build(),
                        callback);
            case RENEW_SESSION_ID -> renewSession(request.getRenewSessionId(), caller);
            case STAT_PATH ->
                answerRead(caller, response -> response.setStatus(reader.getStatus(request.getStatPath())));
            case STAT_ENTRY ->
                answerRead(caller, response -> response.setStatus(reader.getEntryStatus(request.getStatEntry())));
            case LIST -> answerRead(caller, response -> response.setListing(reader.listDirectory(request.getList())));
            case LIST_REFUSED_CREATIONS ->
                answerRead(
                        caller,
                        response -> response.setRefusedCreationPage(
                                reader.listRefusedCreations(request.getListRefusedCreations())));
            case FIND_NEXT_NAME_INDEX ->
                answerRead(
                        caller,
                        response ->
                                response.setNextNameIndex(reader.findNextNameIndex(request.getFindNextNameIndex())));
            case LIST_FOOTAGE ->
                answerRead(
                        caller,
                        response -> response.setFootagePage(
                                request.getListFootage().hasPlaylist()
                                        ? playlists.exchangeState(
                                                request.getListFootage().getPlaylist())
                                        : FootagePages.buildPage(state, request.getListFootage())));
            case LIST_CHUNKS ->
                answerRead(caller, response -> response.setChunkList(reader.listChunks(request.getListChunks())));
            case LIST_TRASH ->
                answerRead(caller, response -> response.setTrashPage(lifecycle.listTrash(request.getListTrash())));
            case RETENTION_PATH ->
                answerRead(
                        caller,
                        response -> response.setRetention(lifecycle.describeRetention(request.getRetentionPath())));
            case INGEST_HEARTBEAT -> answerHeartbeat(request.getIngestHeartbeat(), caller);
            case LIST_FEEDS ->
                answerRead(
                        caller,
                        response -> response.setFeedPage(ingest.getDiagnosis().listFeeds(request.getListFeeds())));
            case ALLOCATE -> allocatePipeline(request.getAllocate(), caller);
            case REPORT_BAD_REPLICA ->
                callback.accept(runRead(response -> {
                    storage.getLeader().verifyReplica(request.getReportBadReplica());
                    return response;
                }));
            case ADMIN ->
                runAfterBarrier(
                        caller,
                        () -> completedCommands.runOnce(
                                request.getCommandId(),
                                callback,
                                resultHandler -> storage.getLeader()
                                        .getAdminCommands()
                                        .runCommand(request.getAdmin(), resultHandler)));
            case LIST_TOKENS_AFTER_NAME ->
                answerRead(
                        caller, response -> response.setTokenPage(reader.listTokens(request.getListTokensAfterName())));
            case LIST_HOLDS_AFTER_INODE_ID ->
                answerRead(
                        caller,
                        response -> response.setHoldPage(
                                state.getNamespace().getHolds().listHolds(request.getListHoldsAfterInodeId())));
            // The access filter, which knows the token, adds the page.
            case LIST_FEED_DIRECTORIES, LIST_QUOTAS_AFTER_DIRECTORY_ID, LIST_MULTIPART_UPLOADS, LIST_PARTS ->
                answerRead(caller, response -> response);
            case LIST_CHANGES ->
                runWithSigningSalt(
                        caller, () -> watchers.handleRequest(connection, request.getListChanges(), callback));
            // The access filter then signs.
            case CREATE_READ_LINK, GET_S3_CREDENTIALS, GET_S3_WRITE_CREDENTIALS ->
                runWithSigningSalt(caller, () -> callback.accept(Responses.SUCCESS));
            case GET_STATUS, REDEEM_READ_LINK, REDEEM_S3_SIGNATURE, BODY_NOT_SET ->
                callback.accept(Responses.wrapFailure(
                        LeaseFsException.createFailure(ErrorCode.INVALID_ARGUMENT, "the request has no known type")));
        }
    }

    private void openSession(ByteString token, Consumer<MetadataResponse> callback) {
        editBatcher.proposeEdit(
                Edit.newBuilder()
                        .setOpenSession(Empty.getDefaultInstance())
                        .setLeaseTimeoutMillis(settings.leaseTimeout().toMillis())
                        .setOwnerTokenHash(AccessPolicy.getSessionOwnerHash(state, token))
                        .build(),
                response -> callback.accept(addSessionSettings(response)));
    }

    /** Runs {@code action} once the state is current and has a signing salt. */
    private void runWithSigningSalt(Caller caller, Runnable action) {
        if (state.getTokens().getSigningSalt().isEmpty()) {
            editBatcher.proposeEdit(
                    Edit.newBuilder()
                            .setSigningSalt(Token.generateToken().computeHash())
                            .build(),
                    response -> {
                        if (response.hasFailure()) {
                            caller.callback().accept(response);
                        } else {
                            runAfterBarrier(caller, action);
                        }
                    });
        } else {
            runAfterBarrier(caller, action);
        }
    }

    private void renewSession(long sessionId, Caller caller) {
        sessionMonitor.recordRequest(sessionId, caller.connection());
        if (sessionMonitor.canConfirmRenewal(sessionId)) {
            caller.callback().accept(Responses.SUCCESS);
            return;
        }
        answerRead(caller, response -> {
            state.getSessions().checkSession(sessionId);
            return response;
        });
    }

    private void answerHeartbeat(IngestHeartbeat heartbeat, Caller caller) {
        MetadataResponse admission = runRead(response -> {
            ingest.recordHeartbeat(heartbeat);
            return response;
        });
        runAfterBarrier(
                caller,
                () -> caller.callback()
                        .accept(
                                admission.hasFailure()
                                        ? admission
                                        : runRead(response ->
                                                response.setIngestHeartbeat(ingest.answerHeartbeat(heartbeat)))));
    }

    /** The response to an edit may arrive after the term has ended. */
    private MetadataResponse addFirstPipeline(MetadataRequest request, MetadataResponse response) {
        if (!request.hasFirstAllocation() || !response.getEditResult().hasLease() || storage.findLeader() == null) {
            return response;
        }
        MetadataResponse allocation = runRead(createAllocation(request.getFirstAllocation().toBuilder()
                .setLease(response.getEditResult().getLease().getLease())
                .build()));
        return allocation.hasPipeline()
                ? response.toBuilder()
                        .setFirstPipeline(allocation.getPipeline())
                        .build()
                : response;
    }

    private Read createAllocation(AllocatePipeline request) {
        return response -> {
            FileInode file = state.getFileEditor().getLeasedFile(request.getLease());
            AllocatePipeline classified = storage.getLeader().classifyAllocation(file, request);
            state.getNamespace().getQuotas().checkAllocation(file, classified.getIsBulk());
            return response.setPipeline(choosePipeline(classified));
        };
    }

    private void allocatePipeline(AllocatePipeline request, Caller caller) {
        Read allocation = createAllocation(request);
        MetadataResponse response = runRead(allocation);
        if (response.hasFailure()) {
            // A refusal can end the stream, so it must not rest on a stale state.
            answerRead(caller, allocation);
        } else {
            caller.callback().accept(response);
        }
    }

    /**
     * A writer retries after UNAVAILABLE and fails after NO_SPACE. So the answer is UNAVAILABLE while purging the trash
     * can still free space.
     */
    private Pipeline choosePipeline(AllocatePipeline request) throws LeaseFsException {
        storage.getLeader().checkAdmission(request);
        try {
            return storage.allocatePipeline(request);
        } catch (NoSpaceException error) {
            throw lifecycle.canFreeSpace()
                    ? LeaseFsException.create(
                            ErrorCode.UNAVAILABLE, "%s, and the trash has not yet given up space", error.getMessage())
                    : error;
        }
    }

    private void proposeClientEdit(Connection<?> connection, EditRequest request, Consumer<MetadataResponse> callback) {
        MetadataResponse validation = Responses.computeResponse(() -> {
            EditValidator.validateEdit(request);
            return Responses.SUCCESS;
        });
        if (validation.hasFailure()) {
            callback.accept(validation);
            return;
        }
        sessionMonitor.recordRequest(request.getSessionId(), connection);
        epochSteps.proposeClientEdit(
                request,
                response -> answerAfterFences(
                        markRecordedRefusal(addPacketVersion(response)),
                        request.hasClose()
                                ? result -> answerClose(request.getClose().getLease(), result, callback)
                                : callback));
    }

    /** The batcher reports no NO_SPACE of its own, so that of a proposed edit is its result. */
    private static MetadataResponse markRecordedRefusal(MetadataResponse response) {
        return response.getFailure().getCode() == ErrorCode.NO_SPACE
                ? response.toBuilder().setIsRecordedResult(true).build()
                : response;
    }

    /** An edit must not wait for a later log version because of a field that it works without. No quota exists before version 8. */
    private EditRequest removeUnloggableHint(EditRequest request) {
        if (state.getLogFormatVersion() >= LogFormat.VERSION_9) {
            return request;
        }
        EditRequest.Builder result = request.toBuilder();
        if (request.getCreate().getIsInNamedFeed() && state.getLogFormatVersion() < LogFormat.VERSION_8) {
            result.getCreateBuilder().clearIsInNamedFeed();
        }
        if (request.getCreate().getPrecondition().hasEpoch()) {
            result.getCreateBuilder().getPreconditionBuilder().clearEpoch();
        }
        if (request.getDelete().getPrecondition().hasEpoch()) {
            result.getDeleteBuilder().getPreconditionBuilder().clearEpoch();
        }
        return result.build();
    }

    private MetadataResponse addPacketVersion(MetadataResponse response) {
        if (!response.getEditResult().hasLease() || state.getClusterVersion() < ClusterVersions.VERSION_1) {
            return response;
        }
        MetadataResponse.Builder result = response.toBuilder();
        result.getEditResultBuilder().getLeaseBuilder().setPacketVersion(Packets.VERSION);
        return result.build();
    }

    private MetadataResponse addSessionSettings(MetadataResponse response) {
        if (!response.hasSession()) {
            return response;
        }
        return MetadataResponse.newBuilder()
                .setSession(response.getSession().toBuilder()
                        .setLeaseTimeoutMillis(settings.leaseTimeout().toMillis())
                        .setChunkSizeBytes(settings.chunkSizeBytes()))
                .build();
    }

    private void answerRead(Caller caller, Read read) {
        runAfterBarrier(caller, () -> caller.callback().accept(runRead(read)));
    }

    private static MetadataResponse runRead(Read read) {
        return Responses.computeResponse(
                () -> read.fillResponse(MetadataResponse.newBuilder()).build());
    }

    private void answerAfterFences(MetadataResponse response, Consumer<MetadataResponse> callback) {
        StorageLeader storageLeader = storage.findLeader();
        if (response.getEditResult().getUnfencedChunksCount() == 0) {
            callback.accept(response);
        } else if (storageLeader == null) {
            callback.accept(Responses.NOT_LEADER);
        } else {
            storageLeader.getDelayedDeletes().answerEdit(response, callback);
        }
    }

    /** The response to an edit may arrive after the term has ended. */
    private void answerClose(FileLease lease, MetadataResponse response, Consumer<MetadataResponse> callback) {
        StorageLeader storageLeader = storage.findLeader();
        if (storageLeader == null || response.hasFailure()) {
            callback.accept(response);
        } else {
            storageLeader.getRepair().answerClose(lease, response, callback);
        }
    }

    private void runAfterBarrier(Caller caller, Runnable action) {
        readBatcher.awaitReadBarrier(caller.connection(), isConfirmed -> {
            if (isConfirmed) {
                action.run();
            } else {
                caller.callback().accept(UNCONFIRMED);
            }
        });
    }

    private record Caller(Connection<?> connection, Consumer<MetadataResponse> callback) {}

    private interface Read {
        MetadataResponse.Builder fillResponse(MetadataResponse.Builder response) throws LeaseFsException;
    }
}
