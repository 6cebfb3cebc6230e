package io.leasefs.metadata.namespace;

import static com.google.common.base.Preconditions.checkArgument;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Fills an empty {@link Namespace} with the inodes of an image, and checks that they form trees. */
final class NamespaceLoader {
    private final Namespace namespace;
    private final IdAllocator idAllocator;
    private final TrashEditor trashEditor;

    /** Each index is guarded by its monitor. A child may be linked before its directory is loaded. */
    private final Map<Long, DirectoryIndex> indexesByDirectoryId = new ConcurrentHashMap<>();

    NamespaceLoader(Namespace namespace, IdAllocator idAllocator, TrashEditor trashEditor) {
        this.namespace = namespace;
        this.idAllocator = idAllocator;
        this.trashEditor = trashEditor;
    }

    /** Adds the directory entries of {@code inodes}. Any thread may call it. */
    void linkInodes(List<Inode> inodes) {
        for (int index = 0; index < inodes.size(); ) {
            long parentId = inodes.get(index).parentId();
            if (parentId <= 0) {
                index++;
                continue;
            }
            DirectoryIndex childIds = getIndex(parentId);
            synchronized (childIds) {
                for (; index < inodes.size() && inodes.get(index).parentId() == parentId; index++) {
                    Inode inode = inodes.get(index);
                    long siblingId = childIds.putChild(inode.name(), inode.id());
                    checkArgument(siblingId == 0, "inodes %s and %s have the same path", siblingId, inode.id());
                    if (inode instanceof FileInode) {
                        childIds.usage.addInode(inode, 1);
                    }
                }
            }
        }
    }

    /** Adds an inode from an image. {@link #finishLoading} must follow the last one, and all {@link #linkInodes}. */
    void loadInode(Inode inode) {
        checkArgument(namespace.findInode(inode.id()) == null, "inode id %s occurs twice", inode.id());
        checkArgument(idAllocator.isInodeIdIssued(inode.id()), "inode id %s was never issued", inode.id());
        checkArgument(
                inode.parentId() >= Inode.TRASH_PARENT_ID,
                "inode %s has the invalid parent id %s",
                inode.id(),
                inode.parentId());
        switch (inode) {
            case FileInode file -> namespace.putFile(file);
            case DirectoryInode directory ->
                namespace.putDirectory(new DirectoryInode(
                        directory.id(),
                        directory.parentId(),
                        directory.name(),
                        directory.modificationTimeMillis(),
                        directory.changeTimeMillis(),
                        directory.retentionMillis(),
                        directory.attributes(),
                        getIndex(directory.id())));
            case TrashEntry entry -> namespace.putTrashEntry(shareName(entry));
        }
        if (namespace.getInode(inode.id()) instanceof DirectoryInode directory
                && directory.attributes().hasMultipartUpload()) {
            checkArgument(directory.parentId() == Inode.NO_PARENT_ID, "multipart upload %s has a parent", inode.id());
            namespace.getMultipartUploads().addUpload(directory);
        }
        if (inode instanceof FileInode file && file.parentId() == Inode.NO_PARENT_ID) {
            namespace.getQuotas().addPendingFile(file, 1);
        }
        if (inode.parentId() == Inode.DETACHED_PARENT_ID) {
            namespace.markDetached(namespace.getDirectory(inode.id()));
        }
    }

    /** Throws unless the loaded inodes form trees. */
    void finishLoading() {
        trashEditor.checkEntries();
        var rootedDirectoryIds = new LongLinkedOpenHashSet();
        for (long directoryId : indexesByDirectoryId.keySet()) {
            checkAncestors(namespace.getDirectory(directoryId), rootedDirectoryIds);
        }
        indexesByDirectoryId.clear();
        // Each directory follows its ancestors in the set.
        while (!rootedDirectoryIds.isEmpty()) {
            DirectoryInode directory = namespace.getDirectory(rootedDirectoryIds.removeLastLong());
            if (directory.parentId() > 0) {
                namespace.getDirectory(directory.parentId()).getUsage().addInode(directory, 1);
            }
            namespace.getQuotas().loadDirectory(directory);
            namespace.getHeights().loadDirectory(directory);
        }
        namespace.startObserving();
        for (long id = 0; (id = namespace.findPolicyDirectoryIdAfter(id)) != 0; ) {
            namespace.getPolicyCounts().addMarks(id, 1);
        }
    }

    /** The content has a lower id, so it has been loaded. */
    private TrashEntry shareName(TrashEntry entry) {
        Inode content = namespace.findInode(entry.contentId());
        return content != null && content.name().equals(entry.name()) ? entry.withName(content.name()) : entry;
    }

    private DirectoryIndex getIndex(long directoryId) {
        return indexesByDirectoryId.computeIfAbsent(directoryId, _ -> new DirectoryIndex());
    }

    /** Refuses a cycle, on which every walk to the root would hang. Each directory is visited once in all. */
    private void checkAncestors(Inode directory, LongLinkedOpenHashSet rootedDirectoryIds) {
        var ancestorIds = new LongLinkedOpenHashSet(4);
        for (Inode ancestor = directory;
                !rootedDirectoryIds.contains(ancestor.id());
                ancestor = namespace.getInode(ancestor.parentId())) {
            checkArgument(
                    ancestorIds.addAndMoveToFirst(ancestor.id()), "directory %s is its own ancestor", ancestor.id());
            if (ancestor.parentId() <= 0) {
                break;
            }
        }
        rootedDirectoryIds.addAll(ancestorIds);
    }
}
