package io.leasefs.metadata.namespace;

/** An immutable file, directory or trash entry. A change replaces the inode, so a snapshot can share it. */
public sealed interface Inode permits DirectoryInode, FileInode, TrashEntry {
    long ROOT_ID = 1;

    /** The parent id of the root, of a multipart upload, and of a file that is published on close. */
    long NO_PARENT_ID = 0;

    /** The parent id of a deleted directory whose descendants are not yet reclaimed. */
    long DETACHED_PARENT_ID = -1;

    /** The parent id of the content of a {@link TrashEntry}. Its name is its original path. */
    long TRASH_PARENT_ID = -2;

    long id();

    long parentId();

    String name();

    long modificationTimeMillis();

    /** Returns this inode at another position in the tree. */
    Inode withLink(long parentId, String name);
}
