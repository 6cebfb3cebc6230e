package io.leasefs.metadata.namespace;

import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Rename;
import io.leasefs.protocol.wire.RestoreEntry;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a token that is not an administrator's from shortening the retention of a file or of a path. Such a token may
 * not remove, move or restore a directory that has a policy or a quota, nor bring a file under a shorter period. It may delete files.
 */
public final class RetentionGuard {
    private final Namespace namespace;

    /** @param inode null if the path does not exist */
    private record PathState(@Nullable Inode inode, long periodMillis) {}

    RetentionGuard(Namespace namespace) {
        this.namespace = namespace;
    }

    /** Throws {@code PERMISSION_DENIED} if {@code request} needs an administrator. Changes nothing. */
    public void checkEdit(EditRequest request) throws LeaseFsException {
        if (namespace.getPolicyCounts().isEmpty()) {
            return;
        }
        if (request.hasDelete()) {
            String path = request.getDelete().getPath();
            checkNoPolicy(inspectPath(path).inode(), path);
        } else if (request.hasRename()) {
            Rename rename = request.getRename();
            PathState source = inspectPath(rename.getSourcePath());
            checkMove(source, rename.getSourcePath(), rename.getTargetPath(), rename.getOverwrite());
        } else if (request.hasRestore()) {
            RestoreEntry restore = request.getRestore();
            String path = FilePath.parse(restore.getPath()).toString();
            TrashEntry entry = namespace.getLogFormatVersion() >= LogFormat.VERSION_7
                    ? namespace.getTrash().findCompleteEntryOfPath(path, restore.getEntryId())
                    : namespace.getTrash().findEntryOfPath(path, restore.getEntryId());
            if (entry != null) {
                var source = new PathState(
                        namespace.getInode(entry.contentId()),
                        inspectPath(restore.getPath()).periodMillis());
                checkMove(source, restore.getPath(), restore.getTargetPath(), false);
            }
        }
    }

    private void checkMove(PathState source, String sourcePath, String targetPath, boolean overwrite)
            throws LeaseFsException {
        PathState target = inspectPath(targetPath);
        if (source.inode() == null || (target.inode() != null && !overwrite)) {
            // The edit is not refused here: it fails with its own error, on which Hadoop's rename depends.
            return;
        }
        checkNoPolicy(source.inode(), sourcePath);
        checkNoPolicy(target.inode(), targetPath);
        if (target.periodMillis() < source.periodMillis()) {
            throw LeaseFsException.create(
                    ErrorCode.PERMISSION_DENIED,
                    "permission denied: only an admin token may move %s to %s, which has a shorter retention period",
                    sourcePath,
                    targetPath);
        }
    }

    private void checkNoPolicy(@Nullable Inode inode, String path) throws LeaseFsException {
        if (inode != null
                && inode.id() != Inode.ROOT_ID
                && namespace.getPolicyCounts().containsMark(inode)) {
            throw LeaseFsException.create(
                    ErrorCode.PERMISSION_DENIED,
                    "permission denied: only an admin token may delete, move, replace or restore %s, which is or contains a directory with a retention policy or a quota",
                    path);
        }
    }

    /** The period is that of the nearest existing ancestor with a policy. */
    private PathState inspectPath(String path) throws LeaseFsException {
        long periodMillis = Retention.FOREVER;
        Inode inode = namespace.getInode(Inode.ROOT_ID);
        for (String name : FilePath.parse(path).names()) {
            if (!(inode instanceof DirectoryInode directory)) {
                return new PathState(null, periodMillis);
            }
            if (directory.retentionMillis() != Retention.INHERITED) {
                periodMillis = directory.retentionMillis();
            }
            inode = namespace.findChild(directory, name);
        }
        return new PathState(inode, periodMillis);
    }
}
