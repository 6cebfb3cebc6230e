package io.leasefs.metadata.namespace;

import it.unimi.dsi.fastutil.objects.Object2LongAVLTreeMap;
import it.unimi.dsi.fastutil.objects.Object2LongSortedMap;

/**
 * A directory.
 *
 * @param childIds the inode id of each child by name, and 0 for an absent name. This index is mutable and is
 *     shared by all versions of the directory. A snapshot ignores it, and loading rebuilds it from parent ids.
 */
public record DirectoryInode(
        long id, long parentId, String name, long modificationTimeMillis, Object2LongSortedMap<String> childIds)
        implements Inode {

    /** Creates an empty directory. */
    DirectoryInode(long id, long parentId, String name, long modificationTimeMillis) {
        this(id, parentId, name, modificationTimeMillis, new Object2LongAVLTreeMap<>());
    }

    @Override
    public DirectoryInode withLink(long parentId, String name) {
        return new DirectoryInode(id, parentId, name, modificationTimeMillis, childIds);
    }

    DirectoryInode withModificationTime(long timeMillis) {
        return new DirectoryInode(id, parentId, name, timeMillis, childIds);
    }
}
