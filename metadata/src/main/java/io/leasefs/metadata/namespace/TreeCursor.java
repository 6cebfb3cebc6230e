package io.leasefs.metadata.namespace;

import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.ArrayDeque;
import java.util.function.Predicate;

/**
 * A depth-first traversal of a directory's descendants, in steps between which edits may be applied. Its position is
 * a name per level. An inode that is moved meanwhile may be missed, or visited although it has left the tree.
 */
public final class TreeCursor {
    private final Namespace namespace;
    private final ArrayDeque<Level> levels = new ArrayDeque<>();

    public TreeCursor(Namespace namespace, long directoryId) {
        this.namespace = namespace;
        levels.push(new Level(directoryId));
    }

    public boolean isFinished() {
        return levels.isEmpty();
    }

    /** Returns the number of directories from the first one down to the current position. */
    public int getDepth() {
        return levels.size();
    }

    /**
     * Takes up to {@code maxStepCount} steps, each of which visits an inode or leaves a directory, and returns their
     * number. The cursor enters a directory if {@code visitor} returns true for it.
     */
    public int visitInodes(int maxStepCount, Predicate<Inode> visitor) {
        int stepCount = 0;
        LongIterator childIds = null;
        for (; stepCount < maxStepCount && !levels.isEmpty(); stepCount++) {
            Level level = levels.element();
            if (childIds == null && namespace.findInode(level.directoryId) instanceof DirectoryInode directory) {
                childIds = directory.iterateChildIdsAfter(level.lastName);
            }
            if (childIds == null || !childIds.hasNext()) {
                levels.pop();
                childIds = null;
                continue;
            }
            Inode child = namespace.getInode(childIds.nextLong());
            level.lastName = child.name();
            if (visitor.test(child) && child instanceof DirectoryInode) {
                levels.push(new Level(child.id()));
                childIds = null;
            }
        }
        return stepCount;
    }

    private static final class Level {
        final long directoryId;
        String lastName = "";

        Level(long directoryId) {
            this.directoryId = directoryId;
        }
    }
}
