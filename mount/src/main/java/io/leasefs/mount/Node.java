package io.leasefs.mount;

import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.protocol.ChunkVersion;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** A live file, or a closed file at one length. */
final class Node {
    /**
     * What distinguishes nodes. The kernel has one page cache and one length per node, so a file's successor needs
     * another node. So does a closed file after an append, which keeps every cached page valid forever.
     *
     * @param closedLength {@link #GROWING} for a live file
     * @param epoch the writer epoch, or only its generation for a live file. After a restore, equal lengths can have other bytes
     */
    record Identity(long inodeId, long closedLength, long epoch) {
        static final long GROWING = -1;

        static Identity fromStatus(FileStatus status) {
            return status.isOpen()
                    ? new Identity(
                            status.inodeId(),
                            GROWING,
                            ChunkVersion.of(status.writerEpoch()).getGeneration())
                    : new Identity(status.inodeId(), status.length(), status.writerEpoch());
        }

        boolean isGrowing() {
            return closedLength == GROWING;
        }
    }

    final long id;
    final Identity identity;
    final Set<LeaseFsInputStream> openStreams = ConcurrentHashMap.newKeySet();

    /** The directory in which the node was first found. */
    final long directoryId;

    final KernelLength kernelLength = new KernelLength();

    /** Whether a periodic request for the length of the live file is pending. */
    final AtomicBoolean isRefreshing = new AtomicBoolean();

    /** Guarded by the {@link NodeTable}. */
    long lookupCount;

    /** Guarded by the {@link NodeTable}. A handle that holds the whole content has no stream. */
    int handleCount;

    private FileStatus status;
    private long statusRequestNanos;

    Node(long id, long directoryId, FileStatus status, long requestNanos) {
        this.statusRequestNanos = requestNanos;
        this.id = id;
        this.directoryId = directoryId;
        this.identity = Identity.fromStatus(status);
        this.status = status;
    }

    synchronized FileStatus getStatus() {
        return status;
    }

    /**
     * Ignores a status with a shorter length, which is late or a lower bound: the kernel would truncate the file to it. Of two
     * with equal lengths, the one that was requested later stays.
     *
     * @param requestNanos the {@link System#nanoTime} before {@code newStatus} was requested
     */
    synchronized void updateStatus(FileStatus newStatus, long requestNanos) {
        if (newStatus.length() > status.length()
                || (newStatus.length() == status.length() && requestNanos - statusRequestNanos >= 0)) {
            status = newStatus;
            statusRequestNanos = requestNanos;
        }
    }
}
