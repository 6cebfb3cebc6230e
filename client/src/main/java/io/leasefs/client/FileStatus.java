package io.leasefs.client;

import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.wire.FileHealth;
import io.leasefs.protocol.wire.InodeStatus;

/**
 * The state of a file or directory.
 *
 * @param length the visible length, unless {@code isLengthLowerBound}
 * @param isLengthLowerBound set only in a listing or a prefix status, for an open file whose chunk servers did not answer in time,
 *     or that grew during the listing
 * @param isOpen a writer holds the lease, or the file is in recovery
 * @param isEndUnproven a lease recovery has closed the file without a proof of its length, so flushed bytes may be missing at that
 *     offset. An append keeps the mark.
 * @param changeTimeMillis the later of the modification time and the last rename, restore or setting of that time
 * @param writerEpoch changes with each append or recovery. With the id and the length, it identifies a file's content
 * @param chunkCount every chunk index issued so far, empty and open chunks included
 * @param health all zero, except in a listing that includes health
 */
public record FileStatus(
        String path,
        long inodeId,
        boolean isDirectory,
        long length,
        boolean isLengthLowerBound,
        boolean isOpen,
        boolean isRecovering,
        boolean isEndUnproven,
        long modificationTimeMillis,
        long changeTimeMillis,
        long writerEpoch,
        int chunkCount,
        long chunkSizeBytes,
        FileHealth health) {
    /** Creates a status without the mark {@code isEndUnproven}, a change time of its own or a writer epoch. */
    public FileStatus(
            String path,
            long inodeId,
            boolean isDirectory,
            long length,
            boolean isLengthLowerBound,
            boolean isOpen,
            boolean isRecovering,
            long modificationTimeMillis,
            int chunkCount,
            long chunkSizeBytes,
            FileHealth health) {
        this(
                path,
                inodeId,
                isDirectory,
                length,
                isLengthLowerBound,
                isOpen,
                isRecovering,
                false,
                modificationTimeMillis,
                modificationTimeMillis,
                0,
                chunkCount,
                chunkSizeBytes,
                health);
    }

    static FileStatus fromInode(String path, InodeStatus inode, boolean isLengthLowerBound) {
        return new FileStatus(
                path,
                inode.getInodeId(),
                inode.getIsDirectory(),
                inode.getLength(),
                isLengthLowerBound,
                inode.getIsOpen(),
                inode.getIsRecovering(),
                inode.getIsEndUnproven(),
                inode.getModificationTimeMillis(),
                Math.max(inode.getModificationTimeMillis(), inode.getLinkChangeTimeMillis()),
                ChunkVersion.getWriterEpoch(inode).value(),
                inode.getChunkCount(),
                inode.getChunkSizeBytes(),
                inode.getHealth());
    }

    FileStatus withResolvedLength(long resolvedLength) {
        return new FileStatus(
                path,
                inodeId,
                isDirectory,
                resolvedLength,
                false,
                isOpen,
                isRecovering,
                isEndUnproven,
                modificationTimeMillis,
                changeTimeMillis,
                writerEpoch,
                chunkCount,
                chunkSizeBytes,
                health);
    }

    /** Returns the last path component, or the empty string for the root. */
    public String getName() {
        return path.substring(path.lastIndexOf('/') + 1);
    }
}
