package io.leasefs.chunkserver.store.file;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.DiskReserve;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFullException;
import io.leasefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;

/**
 * Allocates space on the data disk for the packets that only a journal holds, so that they can be destaged and sealed after another
 * program has filled the file system. The space counts as free, so it exceeds the backlog by at most a part of the {@link DiskReserve}.
 * Confined to the store's loop, unless a method says otherwise.
 */
final class SpareSpace {
    /** Covers the packets that arrive at an idle disk before the next resize. */
    private static final long HEADROOM_BYTES = 16 << 20;

    /** Covers a file's last block, its directory entry and the file system's records of its extents. */
    private static final long FILE_OVERHEAD_BYTES = 4 * Disk.BLOCK_BYTES;

    private static final long MIN_CHANGE_BYTES = 256 << 10;
    private static final long RETRY_NANOS = Duration.ofSeconds(5).toNanos();

    private final EventLoop loop;
    private final AttachedDisk attachedDisk;

    /** The requirement for which the space was last sized, or -1. */
    private volatile long coveredBytes = -1;

    private volatile long halfReserveBytes;
    private long retryNanoTime;
    private boolean isResizing;

    SpareSpace(EventLoop loop, AttachedDisk attachedDisk) {
        this.loop = loop;
        this.attachedDisk = attachedDisk;
        this.retryNanoTime = loop.getNanoTime();
    }

    /** Resizes the space if the backlog differs much from the one for which it was sized. */
    void coverBacklog(long unwrittenBytes, int fileCount) {
        long requiredBytes = unwrittenBytes + fileCount * FILE_OVERHEAD_BYTES;
        long changeBytes = Math.abs(requiredBytes - coveredBytes);
        long toleranceBytes = requiredBytes > coveredBytes ? coveredBytes / 4 + MIN_CHANGE_BYTES : coveredBytes / 4 * 3;
        boolean isCovered = coveredBytes >= 0 && changeBytes <= Math.min(toleranceBytes, halfReserveBytes / 2);
        if (isCovered || isResizing || loop.getNanoTime() - retryNanoTime < 0) {
            return;
        }
        isResizing = true;
        DiskTasks.handleResult(
                loop,
                DiskTasks.submitTask(
                        attachedDisk.destageExecutor(), loop, () -> tryResize(requiredBytes, unwrittenBytes)),
                isComplete -> finishResize(isComplete ? requiredBytes : -1),
                _ -> finishResize(-1));
    }

    /** Runs {@code write}, and once more with spare space for {@code byteCount} if the disk is full. Any thread may call it. Blocks. */
    void runWrite(long byteCount, DiskTasks.Action write) throws IOException {
        try {
            write.run();
        } catch (DiskFullException e) {
            Disk disk = attachedDisk.disk();
            if (disk.resizeSpareSpace(0) == 0) {
                throw e;
            }
            coveredBytes = -1;
            disk.resizeSpareSpace(-(byteCount + FILE_OVERHEAD_BYTES));
            write.run();
        }
    }

    private void finishResize(long newCoveredBytes) {
        isResizing = false;
        coveredBytes = newCoveredBytes;
        retryNanoTime = loop.getNanoTime() + (newCoveredBytes < 0 ? RETRY_NANOS : 0);
    }

    /** Leaves half of the reserve free, for a metadata server on the same file system. Returns false if that limits the space. */
    private boolean tryResize(long requiredBytes, long unwrittenBytes) throws IOException {
        Disk disk = attachedDisk.disk();
        halfReserveBytes = DiskReserve.computeReserveBytes(disk.getCapacityBytes()) / 2;
        long targetBytes = Math.min(2 * requiredBytes + HEADROOM_BYTES, unwrittenBytes + halfReserveBytes);
        long deltaBytes = Math.min(
                targetBytes - disk.resizeSpareSpace(0), Math.max(0, disk.getAvailableBytes() - halfReserveBytes));
        // The directory must stay blank while its disk is unmounted.
        return disk.listDirectory("").contains(ReplicaFileName.DIRECTORY)
                && disk.resizeSpareSpace(deltaBytes) >= targetBytes;
    }
}
