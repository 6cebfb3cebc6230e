package io.leasefs.metadata.namespace;

import static com.google.common.base.Preconditions.checkArgument;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/** Fills an empty {@link Namespace} with the inodes of an image, and checks that they form trees. */
record NamespaceLoader(Namespace namespace, IdAllocator idAllocator, TrashEditor trashEditor) {
    /** Adds an inode from an image. {@link #rebuildIndexes} must follow the last one. */
    void loadInode(Inode inode) {
        checkArgument(namespace.findInode(inode.id()) == null, "inode id %s occurs twice", inode.id());
        // Linking now overlaps with the decoding of later blocks. Only a moved inode can precede its parent.
        if (followsParent(inode)) {
            linkLoadedInode(inode);
        }
        switch (inode) {
            case FileInode file -> namespace.putFile(file);
            case DirectoryInode directory -> namespace.putDirectory(directory);
            case TrashEntry entry -> namespace.putTrashEntry(entry);
        }
    }

    /** Links the remaining loaded inodes, and throws unless all form trees. */
    void rebuildIndexes() {
        trashEditor.checkEntries();
        var rootedDirectoryIds = new LongOpenHashSet();
        namespace.iterateInodes().forEachRemaining(inode -> {
            checkArgument(idAllocator.isInodeIdIssued(inode.id()), "inode id %s was never issued", inode.id());
            if (inode.parentId() == Inode.DETACHED_PARENT_ID) {
                namespace.markDetached(namespace.getDirectory(inode.id()));
            } else if (inode.parentId() != Inode.NO_PARENT_ID
                    && inode.parentId() != Inode.TRASH_PARENT_ID
                    && !followsParent(inode)) {
                linkLoadedInode(inode);
            }
            if (inode instanceof DirectoryInode) {
                checkAncestors(inode, rootedDirectoryIds);
            }
        });
    }

    private static boolean followsParent(Inode inode) {
        return inode.parentId() > 0 && inode.parentId() < inode.id();
    }

    private void linkLoadedInode(Inode inode) {
        long siblingId = namespace.getDirectory(inode.parentId()).childIds().putChild(inode.name(), inode.id());
        checkArgument(siblingId == 0, "inodes %s and %s have the same path", siblingId, inode.id());
    }

    /** Refuses a cycle, on which every walk to the root would hang. Each directory is visited once in all. */
    private void checkAncestors(Inode directory, LongOpenHashSet rootedDirectoryIds) {
        var ancestorIds = new LongOpenHashSet(4);
        for (Inode ancestor = directory;
                ancestor.parentId() > 0 && !rootedDirectoryIds.contains(ancestor.id());
                ancestor = namespace.getInode(ancestor.parentId())) {
            checkArgument(ancestorIds.add(ancestor.id()), "directory %s is its own ancestor", ancestor.id());
        }
        rootedDirectoryIds.addAll(ancestorIds);
    }
}
