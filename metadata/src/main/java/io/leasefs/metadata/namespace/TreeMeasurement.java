package io.leasefs.metadata.namespace;

import io.leasefs.metadata.wire.TreeSize;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Sums up a file or a deleted tree in steps, and collects its open files. */
public final class TreeMeasurement {
    private final TreeCursor cursor;
    private final LongArrayList openFileIds = new LongArrayList();
    private long inodeCount;
    private long fileCount;
    private long byteCount;

    public TreeMeasurement(Namespace namespace, Inode root) {
        cursor = new TreeCursor(namespace, root.id());
        addInode(root);
    }

    /** Takes up to {@code maxStepCount} steps, and returns their number. */
    public int measureInodes(int maxStepCount) {
        return cursor.visitInodes(maxStepCount, inode -> {
            addInode(inode);
            return true;
        });
    }

    public boolean isFinished() {
        return cursor.isFinished();
    }

    public TreeSize getSize() {
        return TreeSize.newBuilder()
                .setInodeCount(inodeCount)
                .setFileCount(fileCount)
                .setByteCount(byteCount)
                .setIsLowerBound(!isFinished() || !openFileIds.isEmpty())
                .build();
    }

    long[] getOpenFileIds() {
        return openFileIds.toLongArray();
    }

    private void addInode(Inode inode) {
        inodeCount++;
        if (inode instanceof FileInode file) {
            fileCount++;
            byteCount += file.flushPoint();
            if (file.isOpen()) {
                openFileIds.add(file.id());
            }
        }
    }
}
