package io.leasefs.metadata.namespace;

import io.leasefs.protocol.wire.DirectoryUsage;
import org.jspecify.annotations.Nullable;

/** The sums over the files below a directory, as in {@link DirectoryUsage}. They are derived from the inodes, and are not part of an image. */
public final class TreeUsage {
    long byteCount;
    long fileCount;
    int openFileCount;

    /** An open file may have sealed bytes beyond its logged flush point. */
    static long getByteCount(FileInode file) {
        return file.isOpen() ? Math.max(file.flushPoint(), file.extents().getLength()) : file.flushPoint();
    }

    /** Returns what a file or directory contributes to the usage of its ancestors. */
    static TreeUsage measureInode(@Nullable Inode inode) {
        var usage = new TreeUsage();
        usage.addInode(inode, 1);
        return usage;
    }

    public long getFileCount() {
        return fileCount;
    }

    public boolean hasOpenFile() {
        return openFileCount > 0;
    }

    public DirectoryUsage toMessage() {
        return DirectoryUsage.newBuilder()
                .setByteCount(byteCount)
                .setFileCount(fileCount)
                .setOpenFileCount(openFileCount)
                .build();
    }

    boolean isZero() {
        return byteCount == 0 && fileCount == 0 && openFileCount == 0;
    }

    void addInode(@Nullable Inode inode, int sign) {
        if (inode instanceof FileInode file) {
            byteCount += sign * getByteCount(file);
            fileCount += sign;
            openFileCount += file.isOpen() ? sign : 0;
        } else if (inode instanceof DirectoryInode directory) {
            addUsage(directory.getUsage(), sign);
        }
    }

    void addUsage(TreeUsage usage, int sign) {
        byteCount += sign * usage.byteCount;
        fileCount += sign * usage.fileCount;
        openFileCount += sign * usage.openFileCount;
    }
}
