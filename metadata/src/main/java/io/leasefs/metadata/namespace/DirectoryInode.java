package io.leasefs.metadata.namespace;

import io.leasefs.metadata.wire.DirectoryAttributes;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.List;

/**
 * A directory.
 *
 * @param changeTimeMillis the wall clock at its last rename or restore, or 0
 * @param retentionMillis a period, {@link Retention#FOREVER} or {@link Retention#INHERITED}
 * @param childIds the inode id of each child by name. This index is mutable and is
 *     shared by all versions of the directory. A snapshot ignores it, and loading rebuilds it from parent ids.
 */
public record DirectoryInode(
        long id,
        long parentId,
        String name,
        long modificationTimeMillis,
        long changeTimeMillis,
        long retentionMillis,
        DirectoryAttributes attributes,
        DirectoryIndex childIds)
        implements Inode {

    /** Most directories share one of these instances. */
    private static final List<DirectoryAttributes> SHARED_ATTRIBUTES = List.of(
            DirectoryAttributes.getDefaultInstance(),
            DirectoryAttributes.newBuilder().setIsImplicit(true).build(),
            DirectoryAttributes.newBuilder().setIsExplicit(true).build());

    /** Creates an empty directory. */
    DirectoryInode(long id, long parentId, String name, long modificationTimeMillis) {
        this(
                id,
                parentId,
                name,
                modificationTimeMillis,
                0,
                Retention.INHERITED,
                DirectoryAttributes.getDefaultInstance(),
                new DirectoryIndex());
    }

    @Override
    public DirectoryInode withLink(long parentId, String name) {
        return new DirectoryInode(
                id, parentId, name, modificationTimeMillis, changeTimeMillis, retentionMillis, attributes, childIds);
    }

    DirectoryInode withModificationTime(long timeMillis) {
        return new DirectoryInode(
                id, parentId, name, timeMillis, changeTimeMillis, retentionMillis, attributes, childIds);
    }

    DirectoryInode withChangeTime(long timeMillis) {
        return new DirectoryInode(
                id, parentId, name, modificationTimeMillis, timeMillis, retentionMillis, attributes, childIds);
    }

    DirectoryInode withRetention(long retentionMillis) {
        return new DirectoryInode(
                id, parentId, name, modificationTimeMillis, changeTimeMillis, retentionMillis, attributes, childIds);
    }

    DirectoryInode withAttributes(DirectoryAttributes attributes) {
        int sharedIndex = SHARED_ATTRIBUTES.indexOf(attributes);
        return new DirectoryInode(
                id,
                parentId,
                name,
                modificationTimeMillis,
                changeTimeMillis,
                retentionMillis,
                sharedIndex < 0 ? attributes : SHARED_ATTRIBUTES.get(sharedIndex),
                childIds);
    }

    /** Returns the current sums, also for an earlier version of the directory. */
    public TreeUsage getUsage() {
        return childIds.usage;
    }

    DirectoryInode withImplicit(boolean isImplicit) {
        return withAttributes(attributes.toBuilder()
                .setIsImplicit(isImplicit)
                .clearIsExplicit()
                .clearIsMarker()
                .build());
    }

    DirectoryInode withExplicit() {
        return withAttributes(
                attributes.toBuilder().clearIsImplicit().setIsExplicit(true).build());
    }

    /** Iterates in name order over the children that follow {@code childName}. No edit may be applied meanwhile. */
    public LongIterator iterateChildIdsAfter(String childName) {
        return childIds.iterateIdsAfter(childName);
    }
}
