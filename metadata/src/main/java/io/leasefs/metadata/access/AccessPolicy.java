package io.leasefs.metadata.access;

import static io.leasefs.protocol.security.Permission.ADMIN;
import static io.leasefs.protocol.security.Permission.INGEST;
import static io.leasefs.protocol.security.Permission.READ;
import static io.leasefs.protocol.security.Permission.RECORD;
import static io.leasefs.protocol.security.Permission.WRITE;

import com.google.protobuf.ByteString;
import io.leasefs.metadata.access.Access.ToDirectory;
import io.leasefs.metadata.access.Access.ToDirectoryStatus;
import io.leasefs.metadata.access.Access.ToFile;
import io.leasefs.metadata.access.Access.ToFileStatus;
import io.leasefs.metadata.access.Access.ToLease;
import io.leasefs.metadata.access.Access.ToPath;
import io.leasefs.metadata.access.Access.ToPathStatus;
import io.leasefs.metadata.access.Access.ToReplaceableFile;
import io.leasefs.metadata.access.Access.ToSession;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.ListChunks;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.ObjectEdit;
import java.util.ArrayList;
import java.util.List;

/**
 * Declares the access that each metadata request requires. The switches have no default, so a new request does not
 * compile until it is listed, and an unknown one is refused. Every {@code AdminRequest} requires {@code ADMIN}.
 */
public final class AccessPolicy {
    private static final List<Access> ANY_TOKEN = List.of();
    private static final List<Access> ADMINISTRATOR = List.of(new ToPath(ADMIN, "/"));

    private AccessPolicy() {}

    /** Returns the requirements of {@code request}, all of which must hold. */
    public static List<Access> listRequiredAccess(MetadataRequest request) throws LeaseFsException {
        return switch (request.getBodyCase()) {
            // A status names files and servers only to a token that may read "/".
            case PING, OPEN_SESSION, GET_STATUS -> ANY_TOKEN;
            case RENEW_SESSION_ID -> List.of(new ToSession(request.getRenewSessionId()));
            case CLOSE_SESSION_ID -> List.of(new ToSession(request.getCloseSessionId()));
            case EDIT -> listEditAccess(request.getEdit());
            case STAT_PATH -> List.of(new ToPathStatus(request.getStatPath()));
            case FIND_NEXT_NAME_INDEX ->
                List.of(new ToPathStatus(request.getFindNextNameIndex().getPath()));
            case STAT_ENTRY ->
                List.of(new ToDirectoryStatus(request.getStatEntry().getDirectoryId()));
            case LIST ->
                List.of(
                        request.getList().hasDirectoryId()
                                ? new ToDirectory(request.getList().getDirectoryId())
                                : new ToPath(READ, request.getList().getPath()));
            case LIST_CHUNKS -> List.of(getChunkListAccess(request.getListChunks()));
            case LIST_REFUSED_CREATIONS ->
                List.of(new ToPath(RECORD, request.getListRefusedCreations().getDirectoryPath()));
            case LIST_FOOTAGE ->
                List.of(new ToPath(READ, request.getListFootage().getPath()));
            case LIST_CHANGES ->
                List.of(new ToPath(READ, request.getListChanges().getPath()));
            // The access filter omits the feeds and quotas that the token does not cover.
            case LIST_FEED_DIRECTORIES, LIST_QUOTAS_AFTER_DIRECTORY_ID -> ANY_TOKEN;
            case LIST_TRASH -> List.of(new ToPath(READ, request.getListTrash().getPath()));
            case INGEST_HEARTBEAT -> List.of(new ToPath(INGEST, "/"));
            case LIST_FEEDS -> List.of(new ToPath(READ, request.getListFeeds().getPath()));
            case RETENTION_PATH -> List.of(new ToPathStatus(request.getRetentionPath()));
            case ALLOCATE -> List.of(new ToLease(request.getAllocate().getLease()));
            case REPORT_BAD_REPLICA ->
                List.of(new ToFile(READ, request.getReportBadReplica().getFileId()));
            case CREATE_READ_LINK ->
                List.of(new ToPath(READ, request.getCreateReadLink().getPath()));
            // A signature is checked against the token's permissions when it is redeemed.
            case GET_S3_CREDENTIALS, GET_S3_WRITE_CREDENTIALS, REDEEM_READ_LINK, REDEEM_S3_SIGNATURE -> ANY_TOKEN;
            case LIST_MULTIPART_UPLOADS -> {
                String prefix = request.getListMultipartUploads().getPathPrefix();
                yield List.of(new ToPath(RECORD, prefix.substring(0, prefix.lastIndexOf('/') + 1)));
            }
            case LIST_PARTS -> List.of(new ToPath(RECORD, request.getListParts().getPath()));
            case ADMIN, LIST_TOKENS_AFTER_NAME, LIST_HOLDS_AFTER_INODE_ID -> ADMINISTRATOR;
            case BODY_NOT_SET ->
                throw LeaseFsException.create(ErrorCode.INVALID_ARGUMENT, "the request has no known type");
        };
    }

    /** Returns the owner of a session that {@code token} opens, which may be a delegation. It was authenticated in {@code state}. */
    public static ByteString getSessionOwnerHash(MetadataState state, ByteString token) {
        return Delegations.isDelegation(token)
                ? Delegations.getSignerHash(state, token)
                : state.getTokens().getSessionOwnerHash(token);
    }

    /** A prefix covers a whole subtree, so a rename or a recursive delete needs no check below its paths. */
    private static List<Access> listEditAccess(EditRequest edit) throws LeaseFsException {
        Access session = new ToSession(edit.getSessionId());
        return switch (edit.getOperationCase()) {
            case MAKE_DIRECTORY ->
                List.of(session, new ToPath(RECORD, edit.getMakeDirectory().getPath()));
            case CREATE -> listCreationAccess(session, edit.getCreate());
            case APPEND_PATH -> List.of(session, new ToPath(RECORD, edit.getAppendPath()));
            case FEED ->
                List.of(
                        session,
                        new ToPath(
                                edit.getFeed().hasDismiss() ? ADMIN : RECORD,
                                edit.getFeed().getName()));
            case FENCE_UPLOAD ->
                List.of(
                        session,
                        new ToPath(RECORD, edit.getFenceUpload().getUpload().getPath()));
            case RESUME_UPLOAD ->
                List.of(
                        session,
                        new ToPath(RECORD, edit.getResumeUpload().getUpload().getPath()));
            case DECLARE_UPLOAD_LENGTH ->
                List.of(
                        session,
                        new ToPath(
                                RECORD,
                                edit.getDeclareUploadLength().getUpload().getPath()));
            case RENAME ->
                List.of(
                        session,
                        new ToPath(WRITE, edit.getRename().getSourcePath()),
                        new ToPath(WRITE, edit.getRename().getTargetPath()));
            case DELETE -> List.of(session, new ToPath(WRITE, edit.getDelete().getPath()));
            case RECOVER_PATH -> List.of(session, new ToPath(RECORD, edit.getRecoverPath()));
            case RESTORE ->
                List.of(
                        session,
                        new ToPath(WRITE, edit.getRestore().getPath()),
                        new ToPath(WRITE, edit.getRestore().getTargetPath()));
            case EMPTY_TRASH ->
                List.of(session, new ToPath(WRITE, edit.getEmptyTrash().getPath()));
            case SET_RETENTION ->
                List.of(session, new ToPath(ADMIN, edit.getSetRetention().getPath()));
            case OBJECT -> {
                ObjectEdit object = edit.getObject();
                yield List.of(
                        session,
                        new ToPath(
                                object.hasDeleteObject() || object.hasDeleteDirectory() ? WRITE : RECORD,
                                object.getPath()));
            }
            case CHANGE_FEEDS, SET_QUOTA -> List.of(session, new ToPath(ADMIN, "/"));
            case SET_HOLD ->
                List.of(session, new ToPath(ADMIN, edit.getSetHold().getPath()));
            case SET_MODIFICATION_TIME ->
                List.of(session, new ToPath(WRITE, edit.getSetModificationTime().getPath()));
            // The state machine checks that the session holds the lease.
            case ADD_CHUNKS, SEAL_CHUNKS, CLOSE, ABANDON -> List.of(session);
            case OPERATION_NOT_SET ->
                throw LeaseFsException.create(ErrorCode.INVALID_ARGUMENT, "the edit has no known operation");
        };
    }

    private static List<Access> listCreationAccess(Access session, CreateFile create) {
        Access path =
                new ToPath(create.getOverwrite() && !create.getReplaceManifest() ? WRITE : RECORD, create.getPath());
        var requirements = new ArrayList<>(List.of(session, path));
        if (create.hasFeedOwner()) {
            requirements.add(new ToPath(RECORD, create.getFeedOwner().getName()));
        }
        if (create.getObject().hasSource()) {
            requirements.add(new ToPath(READ, create.getObject().getSource().getPath()));
        }
        return requirements;
    }

    private static Access getChunkListAccess(ListChunks request) {
        if (request.hasFileId() && request.getAcceptsReplaced()) {
            return new ToReplaceableFile(request.getFileId());
        }
        if (request.getIsStatusOnly()) {
            return request.hasFileId() ? new ToFileStatus(request.getFileId()) : new ToPathStatus(request.getPath());
        }
        return request.hasFileId() ? new ToFile(READ, request.getFileId()) : new ToPath(READ, request.getPath());
    }
}
