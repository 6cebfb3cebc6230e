package io.leasefs.metadata.namespace;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.leasefs.metadata.wire.DirectoryAttributes;
import io.leasefs.metadata.wire.MultipartUploadRecord;
import io.leasefs.metadata.wire.UploadRecord;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.Manifests;
import io.leasefs.protocol.S3Names;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.DeleteObject;
import io.leasefs.protocol.wire.DeletionCause;
import io.leasefs.protocol.wire.EditResult;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.ObjectAttributes;
import io.leasefs.protocol.wire.ObjectCreation;
import io.leasefs.protocol.wire.ObjectEdit;
import io.leasefs.protocol.wire.ObjectSource;
import io.leasefs.protocol.wire.SetObjectChecksum;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** The edits of the S3 API, which {@code object.proto} specifies. Each checks all of its preconditions before its first change. */
public final class ObjectEditor {
    private static final int MAX_ATTRIBUTE_BYTES = 8 << 10;
    private static final int MAX_CHECKSUM_BYTES = 128;
    private static final int HEADER_HEAP_BYTES = 160;

    /** A directory whose first steps of a traversal find no file, and do not end it, counts as not empty. */
    private static final int MAX_EMPTY_TREE_STEP_COUNT = 4096;

    private final Namespace namespace;
    private final MultipartUploads uploads;
    private final PathEditor pathEditor;
    private final IdAllocator idAllocator;
    private final SessionTable sessions;
    private final TokenTable tokens;

    ObjectEditor(Namespace namespace, IdAllocator idAllocator, SessionTable sessions, TokenTable tokens) {
        this.namespace = namespace;
        this.uploads = namespace.getMultipartUploads();
        this.pathEditor = new PathEditor(namespace);
        this.idAllocator = idAllocator;
        this.sessions = sessions;
        this.tokens = tokens;
    }

    /** Returns null unless {@code file} was written through S3, and has not been appended to. */
    public static @Nullable ObjectAttributes findAttributes(FileInode file) {
        UploadRecord record = file.upload();
        try {
            return record == null || !record.hasObjectAttributes()
                    ? null
                    : ObjectAttributes.parseFrom(record.getObjectAttributes());
        } catch (InvalidProtocolBufferException error) {
            throw new IllegalStateException("file " + file.id() + " has malformed object_attributes", error);
        }
    }

    public static long estimateHeapBytes(ObjectAttributes attributes) {
        return attributes.getSerializedSize() + (long) HEADER_HEAP_BYTES * attributes.getHeadersCount();
    }

    EditResult.Builder applyEdit(long sessionId, ObjectEdit request, long timeMillis) throws LeaseFsException {
        FilePath path = FilePath.parse(request.getPath());
        FileEditor.checkEdit(!path.isRoot(), "the root is neither a bucket nor an object");
        EditResult.Builder result = EditResult.newBuilder();
        switch (request.getOperationCase()) {
            case START_UPLOAD -> result.setUploadId(startUpload(sessionId, path, request.getStartUpload(), timeMillis));
            case ABORT_UPLOAD_ID -> abortUpload(sessionId, path, request.getAbortUploadId());
            case SET_CHECKSUM -> setChecksum(sessionId, request.getSetChecksum());
            case DELETE_OBJECT -> deleteObject(path, request.getDeleteObject(), timeMillis);
            case PUT_DIRECTORY -> putDirectory(path, timeMillis);
            case DELETE_DIRECTORY -> deleteDirectory(path, timeMillis);
            case OPERATION_NOT_SET ->
                throw LeaseFsException.create(ErrorCode.INVALID_ARGUMENT, "the object edit has no known operation");
        }
        return result;
    }

    static void validateCreation(CreateFile request) throws LeaseFsException {
        ObjectCreation object = request.getObject();
        FileEditor.checkEdit(
                request.getPublishOnClose()
                        && request.getCreateParents()
                        && !request.getResumable()
                        && !request.getKeepIncomplete()
                        && !request.hasFeedOwner(),
                "an object needs publish_on_close and create_parents, without resumable, keep_incomplete and feed_owner");
        FileEditor.checkEdit(
                object.getPartNumber() >= 0
                        && object.getPartNumber() <= (object.getUploadId() == 0 ? 0 : S3Names.MAX_PART_NUMBER),
                "part_number %d needs an upload_id, and must be at most %d",
                object.getPartNumber(),
                S3Names.MAX_PART_NUMBER);
        validateAttributes(object.getAttributes());
        if (object.hasSource()) {
            FileEditor.checkEdit(
                    FilePath.parse(object.getSource().getPath())
                            .toString()
                            .equals(object.getSource().getPath()),
                    "the path of a copy's source must be normalized");
        }
    }

    /** Checks a valid creation as its close will. */
    Namespace.Target startWrite(long sessionId, CreateFile request) throws LeaseFsException {
        Namespace.Target target = checkWrite(sessionId, request);
        recordActivity(request);
        return target;
    }

    /** Postpones the expiry of the upload to which a file with {@code publication} belongs, if any. */
    void recordActivity(@Nullable CreateFile publication) {
        if (publication != null && publication.getObject().getUploadId() != 0) {
            uploads.recordActivity(publication.getObject().getUploadId());
        }
    }

    void publishFile(long sessionId, FileInode closedFile, CreateFile publication, long timeMillis)
            throws LeaseFsException {
        Namespace.Target target = checkWrite(sessionId, publication);
        namespace.getQuotas().checkFile(publication, target, closedFile);
        FilePath path = target.path();
        ObjectCreation object = publication.getObject();
        FileInode file = closedFile.withUpload(UploadEditor.COMPLETE.toBuilder()
                .setObjectAttributes(object.getAttributes().toByteString())
                .build());
        if (object.getPartNumber() != 0) {
            uploads.putPart(
                    uploads.resolveUpload(path, object.getUploadId()), object.getPartNumber(), file, timeMillis);
            recordActivity(publication);
            return;
        }
        createImplicitParents(path, timeMillis);
        namespace.publishFile(file, publication, timeMillis);
        if (object.getUploadId() != 0) {
            removeUpload(object.getUploadId());
            if (namespace.getLogFormatVersion() >= LogFormat.VERSION_9) {
                uploads.getCompletedUploads().recordCompletion(path, object, file);
            }
        }
    }

    private Namespace.Target checkWrite(long sessionId, CreateFile request) throws LeaseFsException {
        FilePath path = FilePath.parse(request.getPath());
        ObjectCreation object = request.getObject();
        if (object.getUploadId() != 0) {
            checkOwner(sessionId, uploads.resolveUpload(path, object.getUploadId()));
        }
        if (object.getPartNumber() != 0) {
            return new Namespace.Target(path, Inode.NO_PARENT_ID, null);
        }
        checkBucket(path);
        Namespace.Target target = namespace.findFileTarget(request);
        checkNotOpen(path, target.inode());
        if (object.hasSource()) {
            checkSource(object.getSource());
        }
        return target;
    }

    private void checkSource(ObjectSource source) throws LeaseFsException {
        FilePath path = FilePath.parse(source.getPath());
        if (!(namespace.findPath(path) instanceof FileInode file)
                || file.id() != source.getFileId()
                || !(source.getIsPrefix()
                        || (file.epoch() == source.getEpoch() && file.flushPoint() == source.getLength()))) {
            throw LeaseFsException.create(ErrorCode.PRECONDITION_FAILED, "%s was replaced or modified", path);
        }
    }

    /** Refuses at once what the completion would refuse after the transfer. */
    private long startUpload(long sessionId, FilePath path, ObjectAttributes attributes, long timeMillis)
            throws LeaseFsException {
        validateAttributes(attributes);
        ByteString ownerTokenHash = sessions.getOwnerTokenHash(sessionId);
        CreateFile creation = CreateFile.newBuilder()
                .setPath(path.toString())
                .setCreateParents(true)
                .setOverwrite(tokens.canWrite(ownerTokenHash) || Manifests.isManifest(path.toString()))
                .build();
        namespace.getQuotas().checkFile(creation, checkWrite(sessionId, creation), null);
        long uploadId = idAllocator.allocateInodeId();
        uploads.addUpload(new DirectoryInode(uploadId, Inode.NO_PARENT_ID, path.toString(), timeMillis)
                .withAttributes(DirectoryAttributes.newBuilder()
                        .setMultipartUpload(MultipartUploadRecord.newBuilder()
                                .setOwnerTokenHash(ownerTokenHash)
                                .setAttributes(attributes)
                                .setStartTimeMillis(timeMillis)
                                .setActivityClockMillis(namespace.getExpiryClockMillis()))
                        .build()));
        return uploadId;
    }

    private void abortUpload(long sessionId, FilePath path, long uploadId) throws LeaseFsException {
        DirectoryInode upload = uploads.resolveUpload(path, uploadId);
        if (!tokens.canWrite(sessions.getOwnerTokenHash(sessionId))) {
            checkOwner(sessionId, upload);
        }
        removeUpload(uploadId);
    }

    private void removeUpload(long uploadId) {
        uploads.removeUpload(uploadId);
        namespace.reclaimInodes(PathEditor.INLINE_RECLAIM_COUNT);
    }

    private void setChecksum(long sessionId, SetObjectChecksum request) throws LeaseFsException {
        FileEditor.checkEdit(
                request.getSerializedSize() <= MAX_CHECKSUM_BYTES,
                "a checksum has at most %d bytes",
                MAX_CHECKSUM_BYTES);
        FileInode file = namespace.findFile(request.getFileId());
        Lease lease = file == null ? null : file.lease();
        if (file == null
                || lease == null
                || lease.sessionId() != sessionId
                || lease.publication() == null
                || !lease.publication().hasObject()) {
            throw LeaseFsException.create(
                    ErrorCode.LEASE_LOST, "lease lost: this session is not writing object %d", request.getFileId());
        }
        CreateFile.Builder publication = lease.publication().toBuilder();
        publication
                .getObjectBuilder()
                .getAttributesBuilder()
                .setChecksum(request.getChecksum())
                .setMd5(request.getMd5());
        namespace.putFile(file.withLease(file.epoch(), file.chunkCount(), lease.withPublication(publication.build())));
    }

    private void deleteObject(FilePath path, DeleteObject request, long timeMillis) throws LeaseFsException {
        checkBucket(path);
        if (!(namespace.findPath(path) instanceof FileInode file)) {
            return;
        }
        checkNotOpen(path, file);
        if (request.getFileId() != 0
                && (file.id() != request.getFileId()
                        || file.epoch() != request.getEpoch()
                        || file.flushPoint() != request.getLength())) {
            throw LeaseFsException.create(ErrorCode.PRECONDITION_FAILED, "%s was replaced or modified", path);
        }
        pathEditor.deletePath(path, false, DeletionCause.DELETED, timeMillis);
        removeImplicitDirectories(file.parentId(), timeMillis);
    }

    private void putDirectory(FilePath path, long timeMillis) throws LeaseFsException {
        if (path.names().size() > 1) {
            checkBucket(path);
            namespace.findTarget(path, true);
            createImplicitParents(path, timeMillis);
        }
        pathEditor.makeDirectory(path, true, timeMillis);
        if (path.names().size() > 1 && namespace.getLogFormatVersion() >= LogFormat.VERSION_9) {
            var directory = (DirectoryInode) namespace.resolvePath(path);
            namespace.putInode(directory.withAttributes(
                    directory.attributes().toBuilder().setIsMarker(true).build()));
        }
    }

    private void deleteDirectory(FilePath path, long timeMillis) throws LeaseFsException {
        boolean isBucket = path.names().size() == 1;
        checkBucketExists(path);
        if (!(namespace.findPath(path) instanceof DirectoryInode directory)) {
            return;
        }
        boolean keepsSubdirectories = !isBucket && namespace.getLogFormatVersion() >= LogFormat.VERSION_9;
        if (isEmptyTree(directory, keepsSubdirectories)) {
            if (hasPolicy(directory)) {
                throw LeaseFsException.create(
                        ErrorCode.PERMISSION_DENIED,
                        "permission denied: %s is or contains a directory with a retention policy or a quota, which S3 cannot delete",
                        path);
            }
            pathEditor.deletePath(path, true, null, timeMillis);
            removeImplicitDirectories(directory.parentId(), timeMillis);
        } else if (isBucket) {
            throw LeaseFsException.create(ErrorCode.DIRECTORY_NOT_EMPTY, "bucket %s is not empty", path);
        } else {
            namespace.getHolds().checkNotHeld(directory);
            namespace.putInode(directory.withImplicit(true));
        }
    }

    /** With {@code keepsSubdirectories}, only implicit directories may be below {@code directory}. */
    private boolean isEmptyTree(DirectoryInode directory, boolean keepsSubdirectories) {
        var cursor = new TreeCursor(namespace, directory.id());
        var keptInodes = new ArrayList<Inode>();
        cursor.visitInodes(MAX_EMPTY_TREE_STEP_COUNT, inode -> {
            if (!(inode instanceof DirectoryInode child)
                    || (keepsSubdirectories && !child.attributes().getIsImplicit())) {
                keptInodes.add(inode);
            }
            return keptInodes.isEmpty();
        });
        return cursor.isFinished() && keptInodes.isEmpty();
    }

    private boolean hasPolicy(DirectoryInode directory) {
        return namespace.getPolicyCounts().containsMark(directory);
    }

    /** No ancestor of {@code path} may be a file. */
    private void createImplicitParents(FilePath path, long timeMillis) {
        long firstNewId = idAllocator.getNextInodeId();
        long directoryId =
                namespace.createDirectories(path.getPrefix(path.names().size() - 1), timeMillis);
        while (directoryId >= firstNewId) {
            DirectoryInode directory = namespace.getDirectory(directoryId);
            namespace.putInode(directory.withImplicit(true));
            directoryId = directory.parentId();
        }
    }

    /** Removes the emptied directory and its emptied ancestors. The deletion of its child has shown that no hold covers them. */
    private void removeImplicitDirectories(long directoryId, long timeMillis) {
        int reclaimCount = namespace.getLogFormatVersion() >= LogFormat.VERSION_9 ? 1 : PathEditor.INLINE_RECLAIM_COUNT;
        DirectoryInode directory = namespace.getDirectory(directoryId);
        while (directory.parentId() > Inode.ROOT_ID
                && directory.attributes().getIsImplicit()
                && directory.childIds().isEmpty()
                && !hasPolicy(directory)) {
            directory = namespace.removeEmptyDirectory(directory, reclaimCount, timeMillis);
        }
    }

    private void checkBucket(FilePath objectPath) throws LeaseFsException {
        FileEditor.checkEdit(objectPath.names().size() > 1, "%s has no key", objectPath);
        checkBucketExists(objectPath);
    }

    private void checkBucketExists(FilePath path) throws LeaseFsException {
        if (!(namespace.findPath(path.getPrefix(1)) instanceof DirectoryInode)) {
            throw LeaseFsException.create(ErrorCode.NOT_FOUND, "bucket %s does not exist", path.getPrefix(1));
        }
    }

    private void checkOwner(long sessionId, DirectoryInode upload) throws LeaseFsException {
        MultipartUploads.checkOwner(upload, sessions.getOwnerTokenHash(sessionId));
    }

    private static void checkNotOpen(FilePath path, @Nullable Inode inode) throws LeaseFsException {
        if (inode instanceof FileInode file && file.isOpen()) {
            throw LeaseFsException.create(
                    ErrorCode.LEASE_HELD, "%s is open for writing, so S3 cannot replace or delete it", path);
        }
    }

    private static void validateAttributes(ObjectAttributes attributes) throws LeaseFsException {
        FileEditor.checkEdit(
                attributes.getSerializedSize() <= MAX_ATTRIBUTE_BYTES
                        && attributes.getChecksum().getSerializedSize() <= MAX_CHECKSUM_BYTES,
                "an object's attributes have at most %d bytes, and its checksum at most %d",
                MAX_ATTRIBUTE_BYTES,
                MAX_CHECKSUM_BYTES);
    }
}
