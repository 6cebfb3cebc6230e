package io.leasefs.metadata.namespace;

import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the depth of the tree, because edits and reads walk from a file to the root. A directory's height is the number of
 * directory levels in its subtree. It is derived from the inodes, and is not part of an image.
 *
 * <p>Each directory counts its subdirectories by height. A change reaches the ancestors only in {@link #propagateChanges}, so
 * creating or removing a chain of directories costs one walk to the root.
 */
final class TreeHeights {
    /** Twice the depth of the longest path. */
    private static final int MAX_DEPTH = FilePath.MAX_PATH_BYTES;

    /** An element of {@link DirectoryIndex#subdirectoryHeights} has a height in its upper half, and a count in its lower half. */
    private static final int HEIGHT_SHIFT = Integer.SIZE;

    private static final long ELEMENT_BYTES = 24;

    private final Namespace namespace;

    /** The directories whose subdirectories have changed since their height was computed. */
    private final LongLinkedOpenHashSet changedIds = new LongLinkedOpenHashSet();

    private long elementCount;

    TreeHeights(Namespace namespace) {
        this.namespace = namespace;
    }

    int getHeight(DirectoryInode directory) {
        propagateChanges();
        return directory.childIds().height;
    }

    long getEstimatedHeapBytes() {
        return ELEMENT_BYTES * elementCount;
    }

    /** A tree from before log version 9 may exceed the limit, and can be moved as long as it gets no deeper. */
    void checkMove(Inode source, FilePath sourcePath, FilePath targetPath) throws LeaseFsException {
        int parentDepth = targetPath.names().size() - 1;
        if (namespace.getLogFormatVersion() >= LogFormat.VERSION_9
                && source instanceof DirectoryInode directory
                && parentDepth >= sourcePath.names().size()
                && parentDepth + getHeight(directory) > MAX_DEPTH) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT,
                    "moving %s to %s would nest directories deeper than the limit of %d levels",
                    sourcePath,
                    targetPath,
                    MAX_DEPTH);
        }
    }

    void onInodeChanged(@Nullable Inode before, @Nullable Inode after) {
        if (before != null && after != null && before.parentId() == after.parentId()) {
            return;
        }
        if (before instanceof DirectoryInode directory && directory.parentId() > 0) {
            addToParent(directory, -1);
            changedIds.addAndMoveToLast(directory.parentId());
        }
        if (after instanceof DirectoryInode directory && directory.parentId() > 0) {
            addToParent(directory, 1);
            changedIds.addAndMoveToLast(directory.parentId());
        }
        if (before instanceof DirectoryInode && after == null) {
            changedIds.remove(before.id());
        }
    }

    /** Adds a directory of an image, after all of its subdirectories. */
    void loadDirectory(DirectoryInode directory) {
        directory.childIds().height = computeHeight(directory);
        addToParent(directory, 1);
    }

    /** Starts with the last change, which in a new chain is the deepest. */
    void propagateChanges() {
        while (!changedIds.isEmpty()) {
            DirectoryInode directory = namespace.getDirectory(changedIds.removeLastLong());
            int height = computeHeight(directory);
            if (height != directory.childIds().height) {
                addToParent(directory, -1);
                directory.childIds().height = height;
                addToParent(directory, 1);
                if (directory.parentId() > 0) {
                    changedIds.addAndMoveToLast(directory.parentId());
                }
            }
        }
    }

    private static int computeHeight(DirectoryInode directory) {
        long[] elements = directory.childIds().subdirectoryHeights;
        return elements.length == 0 ? 1 : 1 + (int) (elements[elements.length - 1] >>> HEIGHT_SHIFT);
    }

    private void addToParent(DirectoryInode directory, int countDelta) {
        if (directory.parentId() <= 0) {
            return;
        }
        DirectoryIndex parent = namespace.getDirectory(directory.parentId()).childIds();
        long[] elements = parent.subdirectoryHeights;
        long emptyElement = (long) directory.childIds().height << HEIGHT_SHIFT;
        int index = -Arrays.binarySearch(elements, emptyElement) - 1;
        boolean isKnownHeight =
                index < elements.length && elements[index] >>> HEIGHT_SHIFT == directory.childIds().height;
        if (isKnownHeight && elements[index] + countDelta != emptyElement) {
            elements[index] += countDelta;
            return;
        }
        var changedElements = new LongArrayList(elements);
        if (isKnownHeight) {
            changedElements.removeLong(index);
        } else {
            changedElements.add(index, emptyElement + countDelta);
        }
        elementCount += countDelta;
        parent.subdirectoryHeights = changedElements.isEmpty() ? LongArrays.EMPTY_ARRAY : changedElements.toLongArray();
    }
}
