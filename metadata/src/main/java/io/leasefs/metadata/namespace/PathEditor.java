package io.leasefs.metadata.namespace;

import static io.leasefs.protocol.wire.ErrorCode.DIRECTORY_NOT_EMPTY;
import static io.leasefs.protocol.wire.ErrorCode.INVALID_ARGUMENT;
import static io.leasefs.protocol.wire.ErrorCode.IS_DIRECTORY;
import static io.leasefs.protocol.wire.ErrorCode.NOT_DIRECTORY;

import com.google.protobuf.ByteString;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.DeletionCause;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The edits that a client makes by path. Each checks all of its preconditions before its first change of the {@link Namespace}. */
final class PathEditor {
    /** A delete reclaims this many inodes at once, so that a small tree needs no further edit. */
    static final int INLINE_RECLAIM_COUNT = 64;

    private static final long MAX_MODIFICATION_TIME_MILLIS =
            Instant.parse("9999-12-31T23:59:59Z").toEpochMilli();

    private final Namespace namespace;

    PathEditor(Namespace namespace) {
        this.namespace = namespace;
    }

    void makeDirectory(FilePath path, boolean createParents, long timeMillis) throws LeaseFsException {
        Inode existing = namespace.findTarget(path, createParents).inode();
        if (existing != null && (!createParents || existing instanceof FileInode)) {
            throw Namespace.createAlreadyExists(path);
        }
        DirectoryInode directory = namespace.getDirectory(
                existing == null ? namespace.createDirectories(path, timeMillis) : existing.id());
        if (namespace.getLogFormatVersion() >= LogFormat.VERSION_9) {
            namespace.putInode(directory.withExplicit());
        } else if (directory.attributes().getIsImplicit()) {
            namespace.putInode(directory.withImplicit(false));
        }
    }

    void renamePath(FilePath sourcePath, FilePath targetPath, boolean overwrite, long timeMillis)
            throws LeaseFsException {
        Inode source = namespace.resolvePath(sourcePath);
        if (sourcePath.equals(targetPath)) {
            return;
        }
        if (source instanceof DirectoryInode && targetPath.startsWith(sourcePath)) {
            throw LeaseFsException.create(INVALID_ARGUMENT, "cannot move %s into itself, %s", sourcePath, targetPath);
        }
        namespace.getHolds().checkNotHeld(source);
        Namespace.Target target = namespace.findTarget(targetPath, false);
        if (target.inode() != null) {
            if (!overwrite) {
                throw Namespace.createAlreadyExists(targetPath);
            }
            if (source instanceof FileInode && target.inode() instanceof DirectoryInode) {
                throw LeaseFsException.create(IS_DIRECTORY, "%s is a directory", targetPath);
            }
            if (source instanceof DirectoryInode && target.inode() instanceof FileInode) {
                throw LeaseFsException.create(NOT_DIRECTORY, "%s is not a directory", targetPath);
            }
        }
        namespace.getHeights().checkMove(source, sourcePath, targetPath);
        namespace.getQuotas().checkMove(source, targetPath, target.inode());
        if (target.inode() != null) {
            deletePath(targetPath, false, DeletionCause.OVERWRITTEN, timeMillis);
        }
        long parentId = target.parentId();
        namespace.removeChild(source, timeMillis);
        namespace.addChild(parentId, targetPath.getName(), source.id(), timeMillis);
        namespace.putInode(namespace.markChanged(source.withLink(parentId, targetPath.getName()), timeMillis));
    }

    /** Moves a file or tree to the trash. It is discarded instead if {@code cause} is null or it holds nothing. */
    void deletePath(FilePath path, boolean recursive, @Nullable DeletionCause cause, long timeMillis)
            throws LeaseFsException {
        Inode inode = namespace.resolvePath(path);
        if (!recursive
                && inode instanceof DirectoryInode directory
                && !directory.childIds().isEmpty()) {
            throw LeaseFsException.create(DIRECTORY_NOT_EMPTY, "directory %s is not empty", path);
        }
        if (path.isRoot()) {
            throw LeaseFsException.create(INVALID_ARGUMENT, "the root directory cannot be deleted");
        }
        namespace.getHolds().checkNotHeld(inode);
        if (cause != null
                && !(inode instanceof DirectoryInode directory
                        && directory.childIds().isEmpty())) {
            namespace.moveToTrash(inode, path.toString(), cause, timeMillis);
            return;
        }
        namespace.reportRemoval(inode);
        namespace.removeChild(inode, timeMillis);
        namespace.discardInode(inode);
        namespace.reclaimInodes(INLINE_RECLAIM_COUNT);
    }

    void setModificationTime(FilePath path, long timeMillis, long editTimeMillis) throws LeaseFsException {
        if (timeMillis < 0 || timeMillis > MAX_MODIFICATION_TIME_MILLIS) {
            throw LeaseFsException.create(
                    INVALID_ARGUMENT, "time_millis %d is not within the years 1970 to 9999", timeMillis);
        }
        Inode inode = namespace.resolvePath(path);
        namespace.getHolds().checkNotHeld(inode);
        if (inode instanceof FileInode file) {
            namespace.putFile(namespace
                    .markChanged(file, editTimeMillis)
                    .withContent(timeMillis, file.flushPoint(), file.extents(), file.lease()));
        } else {
            namespace.putInode(((DirectoryInode) inode).withModificationTime(timeMillis));
        }
    }

    /**
     * Frees {@code path} if it has a suspended upload of {@code ownerTokenHash} without a byte. A client whose creation got no
     * response does not know that upload's id, and repeats the creation.
     */
    void removeEmptyUpload(FilePath path, ByteString ownerTokenHash, long timeMillis) throws LeaseFsException {
        if (namespace.findTarget(path, true).inode() instanceof FileInode file
                && !file.isOpen()
                && file.flushPoint() == 0
                && file.upload() != null
                && !file.upload().getIsComplete()
                && file.upload().getOwnerTokenHash().equals(ownerTokenHash)
                && !namespace.getHolds().isHeld(file)) {
            // A lost part of the log may have appended to the file, and a removal would delete those replicas.
            FileInode endedFile = file.withUpload(null);
            namespace.putFile(endedFile);
            namespace.moveToTrash(endedFile, path.toString(), DeletionCause.INCOMPLETE, timeMillis);
        }
    }
}
