package io.leasefs.chunkserver.store.log;

import io.leasefs.chunkserver.store.DiskReserve;
import io.leasefs.protocol.disk.Disk;
import java.util.concurrent.CompletableFuture;

/** The free space of a log's disk. */
record DiskSpace(long availableBytes, long capacityBytes) {
    /** Space is low when less than this share of the disk is free. */
    private static final double LOW_SPACE_FRACTION = 0.1;

    static CompletableFuture<DiskSpace> fetchSpace(OpenLog log) {
        Disk disk = log.attachedDisk().disk();
        return log.runInBackground(() -> new DiskSpace(disk.getAvailableBytes(), disk.getCapacityBytes()));
    }

    /** Returns the space that packets may use. */
    long getUnreservedBytes() {
        return Math.max(0, availableBytes - DiskReserve.computeReserveBytes(capacityBytes));
    }

    boolean isLow() {
        return availableBytes < capacityBytes * LOW_SPACE_FRACTION;
    }
}
