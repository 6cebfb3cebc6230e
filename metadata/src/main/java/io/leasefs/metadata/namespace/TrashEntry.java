package io.leasefs.metadata.namespace;

import com.google.common.base.Utf8;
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

    /** An entry with its size and its elements in the indexes. Its content has the same path string, and counts that. */
    static final long HEAP_BYTES = 400;

    /** Estimates what a file's move to the trash adds to the heap, without the nodes of {@link TrashUsage}. */
    static long estimateHeapBytes(String path) {
        return HEAP_BYTES + Namespace.estimateHeapBytes(0, Utf8.encodedLength(path));
    }

    @Override
    public long parentId() {
        return NO_PARENT_ID;
    }

    @Override
    public Inode withLink(long parentId, String name) {
        throw new IllegalStateException("trash entry " + id + " cannot be linked into a directory");
    }

    TrashEntry withName(String name) {
        return new TrashEntry(id, name, modificationTimeMillis, contentId, deletionClockMillis, cause, size);
    }

    TrashEntry withSize(TreeSize size) {
        return new TrashEntry(id, name, modificationTimeMillis, contentId, deletionClockMillis, cause, size);
    }
}
