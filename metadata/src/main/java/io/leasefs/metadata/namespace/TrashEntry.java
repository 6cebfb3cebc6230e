package io.leasefs.metadata.namespace;

import io.leasefs.metadata.wire.TreeSize;
import io.leasefs.protocol.wire.DeletionCause;

/**
 * A deleted file or tree that can be restored. It is an inode, so that snapshots and images include it.
 *
 * @param name the original path
 * @param modificationTimeMillis the wall clock at the deletion
 * @param contentId the file or directory, whose parent id is {@link Inode#TRASH_PARENT_ID}
 * @param deletionClockMillis the {@linkplain Namespace#getExpiryClockMillis expiry clock} at the deletion
 */
public record TrashEntry(
        long id,
        String name,
        long modificationTimeMillis,
        long contentId,
        long deletionClockMillis,
        DeletionCause cause,
        TreeSize size)
        implements Inode {

    @Override
    public long parentId() {
        return NO_PARENT_ID;
    }

    @Override
    public Inode withLink(long parentId, String name) {
        throw new IllegalStateException("trash entry " + id + " cannot be linked into a directory");
    }

    TrashEntry withSize(TreeSize size) {
        return new TrashEntry(id, name, modificationTimeMillis, contentId, deletionClockMillis, cause, size);
    }
}
