package io.leasefs.simulator;

import static io.leasefs.simulator.PathModel.SUCCESS;
import static io.leasefs.testkit.InvariantViolation.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.FinishRecovery;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.LeaseGrant;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.SealChunks;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.InvariantViolation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The specification of sessions, leases and paths, run over the committed edits. It predicts the outcome of each edit
 * and takes only new ids and epochs from the production state machine. It keeps every version, for the check of reads.
 */
final class NamespaceModel {
    record RequestKey(long sessionId, long requestId) {
        static RequestKey fromRequest(EditRequest request) {
            return new RequestKey(request.getSessionId(), request.getRequestId());
        }
    }

    /** The namespace between two edits. */
    record Version(PathModel paths, Set<Long> openFileIds) {}

    /** The lease of an open file. {@code sessionId} is 0 while the file is in recovery. */
    private record Lease(
            long sessionId, long epoch, @Nullable CreateFile publication) {}

    private final FileHistory files;
    private final PathModel paths = new PathModel();
    private final TreeMap<Long, Lease> leasesByFileId = new TreeMap<>();
    private final Set<Long> createdFileIds = new HashSet<>();
    private final Map<Long, Long> lowestRequestIdsBySession = new HashMap<>();
    private final Map<RequestKey, MetadataResponse> responses = new HashMap<>();
    private final List<Version> versions = new ArrayList<>();
    private boolean hasPurgedEntries;

    NamespaceModel(FileHistory files) {
        this.files = files;
        addVersion();
    }

    PathModel getPaths() {
        return paths;
    }

    List<Version> getVersions() {
        return versions;
    }

    /** Returns the response of a request that was executed, or null. */
    @Nullable
    MetadataResponse findResponse(RequestKey key) {
        return responses.get(key);
    }

    /** Returns whether the lease of this epoch is neither released nor revoked. */
    boolean isLeaseValid(long fileId, long epoch) {
        Lease lease = leasesByFileId.get(fileId);
        return lease != null && lease.sessionId != 0 && lease.epoch == epoch;
    }

    void applyEdit(Edit edit, MetadataResponse response) {
        switch (edit.getOperationCase()) {
            case OPEN_SESSION ->
                lowestRequestIdsBySession.put(response.getSession().getSessionId(), 0L);
            case END_SESSION_ID -> endSession(edit.getEndSessionId());
            case FINISH_RECOVERY -> finishRecovery(edit.getFinishRecovery(), response);
            case PURGE_TRASH_ENTRIES ->
                hasPurgedEntries |= edit.getPurgeTrashEntries().getIdsCount() > 0;
            case CLIENT_EDIT -> {
                ErrorCode expectedCode = applyOnce(edit.getClientEdit(), response);
                if (expectedCode != response.getFailure().getCode()) {
                    throw new InvariantViolation(
                            NamespaceChecker.NAME,
                            "%s got %s, expected the code %s"
                                    .formatted(
                                            Envelope.formatMessage(edit),
                                            Envelope.formatMessage(response),
                                            expectedCode));
                }
            }
            default -> {
                return;
            }
        }
        leasesByFileId.replaceAll((fileId, lease) ->
                lease.publication == null && !paths.containsFile(fileId) ? new Lease(0, lease.epoch, null) : lease);
        addVersion();
    }

    private void addVersion() {
        versions.add(new Version(new PathModel(paths), new HashSet<>(leasesByFileId.keySet())));
    }

    private ErrorCode applyOnce(EditRequest request, MetadataResponse response) {
        Long lowestRequestId = lowestRequestIdsBySession.get(request.getSessionId());
        if (lowestRequestId == null || request.getRequestId() < lowestRequestId) {
            return lowestRequestId == null ? ErrorCode.SESSION_EXPIRED : ErrorCode.OUTCOME_UNKNOWN;
        }
        MetadataResponse firstResponse = responses.putIfAbsent(RequestKey.fromRequest(request), response);
        if (firstResponse != null) {
            checkInvariant(
                    firstResponse.equals(response),
                    NamespaceChecker.NAME,
                    "the retry of %s got another response",
                    RequestKey.fromRequest(request));
            return firstResponse.getFailure().getCode();
        }
        lowestRequestIdsBySession.put(
                request.getSessionId(), Math.max(lowestRequestId, request.getLowestPendingRequestId()));
        LeaseGrant grant = response.getEditResult().getLease();
        return switch (request.getOperationCase()) {
            case MAKE_DIRECTORY -> paths.makeDirectory(request.getMakeDirectory());
            case RENAME -> paths.renamePath(request.getRename());
            case DELETE -> paths.deletePath(request.getDelete());
            case RESTORE -> {
                // The model has no clock. Purges go oldest first, so without the last deletion of a path there is none.
                if (hasPurgedEntries && response.getFailure().getCode() == ErrorCode.NOT_FOUND) {
                    paths.purgeDeletions(request.getRestore().getPath());
                }
                yield paths.restorePath(request.getRestore().getPath());
            }
            case FEED,
                    OBJECT,
                    CHANGE_FEEDS,
                    FENCE_UPLOAD,
                    RESUME_UPLOAD,
                    DECLARE_UPLOAD_LENGTH,
                    EMPTY_TRASH,
                    SET_RETENTION,
                    SET_QUOTA,
                    SET_HOLD,
                    SET_MODIFICATION_TIME ->
                throw new IllegalArgumentException("no actor sends " + request.getOperationCase());
            case CREATE -> createFile(request, grant);
            case APPEND_PATH -> appendFile(request, grant);
            case ADD_CHUNKS -> checkLease(request.getAddChunks().getLease());
            case SEAL_CHUNKS -> checkLease(request.getSealChunks().getLease());
            case CLOSE -> closeFile(request.getClose());
            case RECOVER_PATH -> {
                revokeLease(paths.getEntry(request.getRecoverPath()));
                yield paths.checkFile(request.getRecoverPath());
            }
            case ABANDON -> {
                if (checkLease(request.getAbandon()) == SUCCESS) {
                    revokeLease(request.getAbandon().getFileId());
                }
                yield SUCCESS;
            }
            case OPERATION_NOT_SET -> ErrorCode.INVALID_ARGUMENT;
        };
    }

    private ErrorCode createFile(EditRequest request, LeaseGrant grant) {
        CreateFile create = request.getCreate();
        ErrorCode code = paths.checkCreate(create);
        if (code == SUCCESS && grant.hasLease()) {
            long fileId = grant.getLease().getFileId();
            checkInvariant(createdFileIds.add(fileId), NamespaceChecker.NAME, "file id %d is reused", fileId);
            if (!create.getPublishOnClose()) {
                paths.putEntry(create.getPath(), fileId);
            }
            grantLease(fileId, request.getSessionId(), grant, create.getPublishOnClose() ? create : null);
        }
        return code;
    }

    private ErrorCode appendFile(EditRequest request, LeaseGrant grant) {
        long fileId = paths.getEntry(request.getAppendPath());
        ErrorCode code =
                leasesByFileId.containsKey(fileId) ? ErrorCode.LEASE_HELD : paths.checkFile(request.getAppendPath());
        if (code == SUCCESS && grant.hasLease()) {
            grantLease(fileId, request.getSessionId(), grant, null);
        }
        return code;
    }

    private void grantLease(long fileId, long sessionId, LeaseGrant grant, @Nullable CreateFile publication) {
        leasesByFileId.put(fileId, new Lease(sessionId, grant.getLease().getEpoch(), publication));
        files.recordGrant(fileId, grant.getLease().getEpoch(), grant.getLength());
    }

    private ErrorCode checkLease(FileLease lease) {
        return isLeaseValid(lease.getFileId(), lease.getEpoch()) ? SUCCESS : ErrorCode.LEASE_LOST;
    }

    private ErrorCode closeFile(SealChunks request) {
        long fileId = request.getLease().getFileId();
        if (checkLease(request.getLease()) != SUCCESS) {
            return ErrorCode.LEASE_LOST;
        }
        files.recordClose(fileId, request.getFlushPoint());
        CreateFile publication = requireNonNull(leasesByFileId.remove(fileId)).publication;
        ErrorCode code = publication == null ? SUCCESS : paths.checkCreate(publication);
        if (publication != null && code == SUCCESS) {
            paths.putEntry(publication.getPath(), fileId);
        }
        return code;
    }

    /** A file that awaits publication has no path, so a revocation deletes it. */
    private void revokeLease(long fileId) {
        leasesByFileId.computeIfPresent(fileId, (_, lease) -> new Lease(0, lease.epoch, null));
    }

    /** The session's unpublished files move to the trash. */
    private void endSession(long sessionId) {
        leasesByFileId.forEach((fileId, lease) -> {
            if (lease.sessionId == sessionId && lease.publication != null) {
                paths.addDeletedFile(lease.publication.getPath(), fileId);
            }
        });
        lowestRequestIdsBySession.remove(sessionId);
        leasesByFileId.replaceAll((_, lease) -> lease.sessionId == sessionId ? new Lease(0, lease.epoch, null) : lease);
    }

    private void finishRecovery(FinishRecovery request, MetadataResponse response) {
        ErrorCode code = response.getFailure().getCode();
        checkInvariant(
                code == SUCCESS || code == ErrorCode.LEASE_LOST,
                NamespaceChecker.NAME,
                "the leader logged an invalid recovery: %s",
                response.getFailure().getMessage());
        if (code == SUCCESS) {
            Lease lease = leasesByFileId.remove(request.getFileId());
            checkInvariant(
                    lease != null && lease.sessionId == 0,
                    NamespaceChecker.NAME,
                    "a recovery closed file %d, which was not in recovery",
                    request.getFileId());
            files.recordClose(request.getFileId(), request.getLength());
        }
    }
}
