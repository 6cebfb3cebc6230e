package io.leasefs.metadata.namespace;

import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.Delete;
import io.leasefs.protocol.wire.DeletionCause;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.EditResult;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataResponse;
import org.jspecify.annotations.Nullable;

/** Passes each edit of a client to the editor of its operation. */
final class ClientEditor {
    private static final MetadataResponse EMPTY_EDIT_RESULT = createResponse(EditResult.newBuilder());

    private final Namespace namespace;
    private final SessionTable sessions;
    private final TokenTable tokens;
    private final IngestTable ingestTable;
    private final GrowingFiles growingFiles;
    private final Retention retention;
    private final RetentionGuard retentionGuard;
    private final PathEditor pathEditor;
    private final FileEditor fileEditor;
    private final UploadEditor uploadEditor;
    private final FeedEditor feedEditor;
    private final TrashEditor trashEditor;
    private final ObjectEditor objectEditor;

    ClientEditor(MetadataState state, FeedEditor feedEditor, TrashEditor trashEditor, ObjectEditor objectEditor) {
        namespace = state.getNamespace();
        sessions = state.getSessions();
        tokens = state.getTokens();
        ingestTable = state.getIngestTable();
        growingFiles = state.getGrowingFiles();
        retention = state.getRetention();
        retentionGuard = state.getRetentionGuard();
        fileEditor = state.getFileEditor();
        pathEditor = new PathEditor(namespace);
        uploadEditor = new UploadEditor(namespace, fileEditor, sessions);
        this.feedEditor = feedEditor;
        this.trashEditor = trashEditor;
        this.objectEditor = objectEditor;
    }

    MetadataResponse applyEdit(Edit edit, long timeMillis, int editIndex, EditObserver observer) {
        long lastEntryId = namespace.getTrash().getLastEntryId();
        String publicationPath = findPublicationPath(edit.getClientEdit());
        MetadataResponse response;
        try {
            response = runOperation(edit, timeMillis);
        } catch (LeaseFsException error) {
            response =
                    MetadataResponse.newBuilder().setFailure(error.getFailure()).build();
        }
        namespace.getHeights().propagateChanges();
        observer.onEditApplied(
                editIndex,
                edit.getClientEdit(),
                response,
                response.hasFailure() ? publicationPath : namespace.getTrash().findOverwrittenPathAfter(lastEntryId));
        return response;
    }

    /** Returns the path at which {@code request} publishes a file by closing it, or null. */
    private @Nullable String findPublicationPath(EditRequest request) {
        FileInode file = request.hasClose()
                ? namespace.findFile(request.getClose().getLease().getFileId())
                : null;
        Lease lease = file == null ? null : file.lease();
        return lease == null || lease.publication() == null || lease.sessionId() != request.getSessionId()
                ? null
                : lease.publication().getPath();
    }

    private MetadataResponse runOperation(Edit edit, long timeMillis) throws LeaseFsException {
        EditRequest request = edit.getClientEdit();
        long sessionId = request.getSessionId();
        if (namespace.getLogFormatVersion() >= LogFormat.VERSION_4
                && !tokens.isAdministrator(sessions.getOwnerTokenHash(sessionId))) {
            retentionGuard.checkEdit(request);
        }
        switch (request.getOperationCase()) {
            case CREATE -> {
                return createResponse(
                        EditResult.newBuilder().setLease(feedEditor.createFile(sessionId, request.getCreate())));
            }
            case APPEND_PATH -> {
                return createResponse(EditResult.newBuilder()
                        .setLease(fileEditor.appendFile(
                                sessionId, FilePath.parse(request.getAppendPath()), timeMillis, edit)));
            }
            case RECOVER_PATH -> {
                return createResponse(EditResult.newBuilder()
                        .setRecovery(fileEditor.startRecovery(FilePath.parse(request.getRecoverPath()))));
            }
            case FEED -> {
                ingestTable.checkClaim(request.getFeed());
                return createResponse(
                        EditResult.newBuilder().setFeed(feedEditor.applyEdit(sessionId, request.getFeed())));
            }
            case FENCE_UPLOAD -> {
                return createResponse(EditResult.newBuilder()
                        .setUpload(uploadEditor.fenceUpload(sessionId, request.getFenceUpload())));
            }
            case RESUME_UPLOAD -> {
                return createResponse(EditResult.newBuilder()
                        .setLease(uploadEditor.resumeUpload(sessionId, request.getResumeUpload(), timeMillis, edit)));
            }
            case OBJECT -> {
                return createResponse(objectEditor.applyEdit(sessionId, request.getObject(), timeMillis));
            }
            case DECLARE_UPLOAD_LENGTH -> uploadEditor.declareLength(sessionId, request.getDeclareUploadLength());
            case MAKE_DIRECTORY ->
                pathEditor.makeDirectory(
                        FilePath.parse(request.getMakeDirectory().getPath()),
                        request.getMakeDirectory().getCreateParents(),
                        timeMillis);
            case RENAME ->
                pathEditor.renamePath(
                        FilePath.parse(request.getRename().getSourcePath()),
                        FilePath.parse(request.getRename().getTargetPath()),
                        request.getRename().getOverwrite(),
                        timeMillis);
            case DELETE -> deletePath(request.getDelete(), timeMillis);
            case RESTORE -> trashEditor.restoreEntry(request.getRestore(), timeMillis);
            case EMPTY_TRASH -> {
                return createResponse(
                        EditResult.newBuilder().setEmptyTrash(trashEditor.emptyTrash(request.getEmptyTrash())));
            }
            case CHANGE_FEEDS -> ingestTable.changeFeeds(request.getChangeFeeds(), timeMillis);
            case SET_QUOTA -> namespace.getQuotas().setQuota(request.getSetQuota());
            case SET_RETENTION -> retention.setPolicy(request.getSetRetention());
            case SET_HOLD ->
                namespace
                        .getHolds()
                        .setHold(
                                request.getSetHold(),
                                tokens.getOwnerName(sessions.getOwnerTokenHash(sessionId)),
                                timeMillis);
            case SET_MODIFICATION_TIME -> {
                FilePath path = FilePath.parse(request.getSetModificationTime().getPath());
                pathEditor.setModificationTime(
                        path, request.getSetModificationTime().getTimeMillis(), timeMillis);
                growingFiles.removeFile(namespace.resolvePath(path).id());
            }
            case ADD_CHUNKS -> fileEditor.addChunks(sessionId, request.getAddChunks());
            case SEAL_CHUNKS -> fileEditor.sealChunks(sessionId, request.getSealChunks(), timeMillis);
            case CLOSE -> fileEditor.closeFile(sessionId, request.getClose(), timeMillis);
            case ABANDON -> fileEditor.abandonLease(sessionId, request.getAbandon());
            case OPERATION_NOT_SET ->
                throw LeaseFsException.create(ErrorCode.INVALID_ARGUMENT, "the edit has no known operation");
        }
        return EMPTY_EDIT_RESULT;
    }

    private void deletePath(Delete request, long timeMillis) throws LeaseFsException {
        FilePath path = FilePath.parse(request.getPath());
        if (request.hasPrecondition()) {
            Namespace.checkPrecondition(path, namespace.resolvePath(path), request.getPrecondition());
        }
        pathEditor.deletePath(
                path, request.getRecursive(), request.getPermanent() ? null : DeletionCause.DELETED, timeMillis);
    }

    private static MetadataResponse createResponse(EditResult.Builder result) {
        return MetadataResponse.newBuilder().setEditResult(result).build();
    }
}
