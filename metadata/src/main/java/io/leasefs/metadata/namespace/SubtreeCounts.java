package io.leasefs.metadata.namespace;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.function.LongFunction;

/**
 * Counts the marked inodes in each subtree, so that an edit learns in constant time whether a tree has one. Only marked
 * inodes and their ancestors take memory. It is derived from the inodes, and is not part of an image.
 */
final class SubtreeCounts {
    private static final long COUNT_BYTES = 32;

    private final Long2IntOpenHashMap countsByInodeId = new Long2IntOpenHashMap();
    private final LongFunction<Inode> inodeLookup;

    SubtreeCounts(LongFunction<Inode> inodeLookup) {
        this.inodeLookup = inodeLookup;
    }

    long getEstimatedHeapBytes() {
        return COUNT_BYTES * countsByInodeId.size();
    }

    boolean isEmpty() {
        return countsByInodeId.isEmpty();
    }

    /** Returns whether {@code inode} or a descendant is marked. */
    boolean containsMark(Inode inode) {
        return countsByInodeId.containsKey(inode.id());
    }

    /** Adds {@code delta} marks to an inode, and with it to its ancestors. */
    void addMarks(long inodeId, int delta) {
        for (long id = inodeId; delta != 0 && id > 0; id = inodeLookup.apply(id).parentId()) {
            if (countsByInodeId.addTo(id, delta) == -delta) {
                countsByInodeId.remove(id);
            }
        }
    }

    void onChildAdded(long parentId, long childId) {
        addMarks(parentId, countsByInodeId.get(childId));
    }

    void onChildRemoved(long parentId, long childId) {
        addMarks(parentId, -countsByInodeId.get(childId));
    }

    /** Forgets a directory of a tree that is being reclaimed. */
    void onDirectoryReclaimed(long directoryId) {
        countsByInodeId.remove(directoryId);
    }
}
