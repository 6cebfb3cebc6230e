package io.leasefs.metadata.namespace;

import static io.leasefs.protocol.wire.ErrorCode.LEASE_HELD;
import static io.leasefs.protocol.wire.ErrorCode.LEASE_LOST;
import static io.leasefs.protocol.wire.ErrorCode.NOT_FOUND;
import static io.leasefs.protocol.wire.ErrorCode.PERMISSION_DENIED;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.UploadRecord;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.DeclareUploadLength;
import io.leasefs.protocol.wire.DeletionCause;
import io.leasefs.protocol.wire.FenceUpload;
import io.leasefs.protocol.wire.LeaseGrant;
import io.leasefs.protocol.wire.ResumeUpload;
import io.leasefs.protocol.wire.UploadId;
import io.leasefs.protocol.wire.UploadStatus;
import io.leasefs.protocol.wire.UploadStatus.State;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Fences and resumes resumable files. A lease recovery suspends an upload, and its writer's close completes it. An
 * upload that is published on close waits in the trash while it is suspended, so an abandoned one expires there.
 */
final class UploadEditor {
    /** Shared by all completed uploads, which therefore cost no memory. */
    static final UploadRecord COMPLETE =
            UploadRecord.newBuilder().setIsComplete(true).build();

    private final Namespace namespace;
    private final FileEditor fileEditor;
    private final SessionTable sessions;

    UploadEditor(Namespace namespace, FileEditor fileEditor, SessionTable sessions) {
        this.namespace = namespace;
        this.fileEditor = fileEditor;
        this.sessions = sessions;
    }

    static UploadRecord createRecord(CreateFile request, ByteString ownerTokenHash, int logFormatVersion) {
        UploadRecord.Builder record = UploadRecord.newBuilder()
                .setOwnerTokenHash(ownerTokenHash)
                .setIsInNamedFeed(request.getIsInNamedFeed() && logFormatVersion >= LogFormat.VERSION_9);
        if (request.hasUploadLength()) {
            record.setUploadLength(request.getUploadLength());
        }
        return record.build();
    }

    static UploadRecord internRecord(UploadRecord record) {
        return record.getIsComplete() && !record.hasObjectAttributes() ? COMPLETE : record;
    }

    UploadStatus fenceUpload(long sessionId, FenceUpload request) throws LeaseFsException {
        long fileId = getOwnUpload(sessionId, request.getUpload()).id();
        if (!request.getIsStatusOnly()) {
            fileEditor.revokeLease(fileId);
        }
        FileInode file = requireNonNull(namespace.findFile(fileId));
        UploadRecord record = requireNonNull(file.upload());
        UploadStatus.Builder status =
                UploadStatus.newBuilder().setState(getState(file)).setOffset(file.flushPoint());
        if (record.getIsComplete() || record.hasUploadLength()) {
            status.setUploadLength(record.getIsComplete() ? file.flushPoint() : record.getUploadLength());
        }
        return status.build();
    }

    LeaseGrant resumeUpload(long sessionId, ResumeUpload request, long timeMillis, Edit edit) throws LeaseFsException {
        FileInode file = getOwnUpload(sessionId, request.getUpload());
        String path = request.getUpload().getPath();
        if (getState(file) != State.SUSPENDED || file.flushPoint() != request.getOffset()) {
            throw LeaseFsException.create(
                    LEASE_HELD, "the upload of %s is not suspended at offset %d", path, request.getOffset());
        }
        if (request.hasUploadLength()) {
            file = addLength(file, request.getUploadLength());
        }
        CreateFile publication = null;
        TrashEntry entry = findIncompleteEntry(FilePath.parse(path), file);
        if (entry != null) {
            namespace.removeTrashEntry(entry);
            file = file.withLink(Inode.NO_PARENT_ID, "");
            publication = CreateFile.newBuilder()
                    // A trash entry needs the normalized path.
                    .setPath(namespace.getLogFormatVersion() >= LogFormat.VERSION_7 ? entry.name() : path)
                    .setCreateParents(true)
                    .setPublishOnClose(true)
                    .setKeepIncomplete(true)
                    .setIsInNamedFeed(requireNonNull(file.upload()).getIsInNamedFeed())
                    .build();
        }
        return fileEditor.grantLease(file, new Lease(sessionId, ImmutableList.of(), publication), timeMillis, edit);
    }

    void declareLength(long sessionId, DeclareUploadLength request) throws LeaseFsException {
        FileInode file = getOwnUpload(sessionId, request.getUpload());
        if (file.lease() == null || file.lease().sessionId() != sessionId) {
            throw LeaseFsException.create(
                    LEASE_LOST,
                    "this session is not writing the upload of %s",
                    request.getUpload().getPath());
        }
        namespace.putFile(addLength(file, request.getUploadLength()));
    }

    private static FileInode addLength(FileInode file, long uploadLength) {
        UploadRecord record = requireNonNull(file.upload());
        return record.hasUploadLength()
                ? file
                : file.withUpload(
                        record.toBuilder().setUploadLength(uploadLength).build());
    }

    private static State getState(FileInode file) {
        if (file.isOpen()) {
            return file.isRecovering() ? State.RECOVERING : State.WRITING;
        }
        return requireNonNull(file.upload()).getIsComplete() ? State.COMPLETE : State.SUSPENDED;
    }

    private FileInode getOwnUpload(long sessionId, UploadId id) throws LeaseFsException {
        FilePath path = FilePath.parse(id.getPath());
        FileInode file = namespace.findFile(id.getFileId());
        if (file == null || isReplacedEmptyUpload(file) || !isAtPath(file, path)) {
            throw LeaseFsException.create(NOT_FOUND, "%s has no upload with id %d", path, id.getFileId());
        }
        UploadRecord record = file.upload();
        if (record == null || record.hasObjectAttributes()) {
            throw LeaseFsException.create(LEASE_LOST, "%s was taken over, or is not a resumable upload", path);
        }
        if (!record.getIsComplete() && !record.getOwnerTokenHash().equals(sessions.getOwnerTokenHash(sessionId))) {
            throw LeaseFsException.create(
                    PERMISSION_DENIED, "permission denied: another token started the upload of %s", path);
        }
        return file;
    }

    /** Returns whether {@code file} is as {@link PathEditor#removeEmptyUpload} leaves it. */
    private boolean isReplacedEmptyUpload(FileInode file) {
        return namespace.getLogFormatVersion() >= LogFormat.VERSION_7
                && file.parentId() == Inode.TRASH_PARENT_ID
                && file.upload() == null
                && file.flushPoint() == 0
                && !file.isOpen();
    }

    private boolean isAtPath(FileInode file, FilePath path) throws LeaseFsException {
        CreateFile publication = file.lease() == null ? null : file.lease().publication();
        if (publication != null) {
            return FilePath.parse(publication.getPath()).equals(path);
        }
        return findIncompleteEntry(path, file) != null
                || namespace.resolvePath(path).id() == file.id();
    }

    private @Nullable TrashEntry findIncompleteEntry(FilePath path, FileInode file) {
        // An entry's id is greater than that of its content.
        Iterator<TrashEntry> entries = namespace.getTrash().iterateEntries(path, path.toString(), file.id());
        while (file.parentId() == Inode.TRASH_PARENT_ID && entries.hasNext()) {
            TrashEntry entry = entries.next();
            if (!entry.name().equals(path.toString())) {
                break;
            }
            if (entry.contentId() == file.id()) {
                return entry.cause() == DeletionCause.INCOMPLETE ? entry : null;
            }
        }
        return null;
    }
}
