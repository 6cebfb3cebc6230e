package io.leasefs.chunkserver.store.migration;

import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.file.ReplicaFileImport;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.ResourceLimitException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Copies those extents of one replica whose files have ranks in one range to the replica's pending file, in steps. It parses no packet,
 * so damage stays exactly where it was. One thread at a time uses it, and a step that failed can be repeated.
 */
final class ReplicaCopy {
    /** A hard disk writes and syncs this much in about 40 ms, for which a flush may wait. */
    static final int SLICE_BYTES = 2 << 20;

    private static final int MAX_READS_PER_STEP = 4;

    private final LogReplica replica;
    private final MigratingStore store;
    private final Disk disk;
    private final long limitRank;
    private @Nullable ExtentMap extents;

    /** The position in the replica of the first byte that is not written yet. */
    private long slicePosition;

    private int sliceBytes;
    private boolean isSliceComplete;

    /** The bytes below this position are read block by block, because a longer read of them has failed. */
    private long blockwiseLimit;

    ReplicaCopy(MigratingStore store, LogReplica replica, long limitRank) {
        this.store = store;
        this.disk = store.attachedDisk.disk();
        this.replica = replica;
        this.limitRank = limitRank;
    }

    /**
     * Reads or writes a part, and returns whether the copy is complete and synced. Blocks.
     *
     * @param buffer of {@link #SLICE_BYTES}, which must stay unchanged until the next step unless this one fails
     * @param skipsErrors whether unreadable blocks become zeros, which fail the packets' checksums
     */
    boolean runStep(ByteBuffer buffer, boolean skipsErrors) throws IOException {
        try {
            if (extents == null) {
                extents = startCopy(skipsErrors);
            } else if (isSliceComplete) {
                writeSlice(buffer);
            } else {
                readSlice(extents, buffer, skipsErrors);
            }
        } catch (IOException error) {
            sliceBytes = 0;
            isSliceComplete = false;
            throw error;
        }
        while (sliceBytes == 0 && slicePosition < extents.getSizeBytes() && !isInRange(extents, slicePosition)) {
            slicePosition += extents.countContiguousBytes(slicePosition, Integer.MAX_VALUE);
        }
        return slicePosition >= extents.getSizeBytes();
    }

    private ExtentMap startCopy(boolean skipsErrors) throws IOException {
        ExtentMap replicaExtents = replica.readExtents(skipsErrors);
        if (replica instanceof SealedLogReplica sealed && sealed.isCorrupt()) {
            // A load no longer notices a missing segment once its rank is copied.
            Markers.createFile(disk, Markers.getCorruptName(replica.getSerialNumber()));
        }
        if (!store.markers.isCopied(Footprint.fromReplica(replica).firstRank())) {
            try (DiskFile file = disk.createFile(getPath())) {
                file.sync();
            }
        }
        return replicaExtents;
    }

    private void readSlice(ExtentMap map, ByteBuffer buffer, boolean skipsErrors) throws IOException {
        for (int count = 0; count < MAX_READS_PER_STEP && !isSliceComplete; count++) {
            long position = slicePosition + sliceBytes;
            long address = map.findAddress(position);
            int length = map.countContiguousBytes(position, SLICE_BYTES - sliceBytes);
            if (position < blockwiseLimit) {
                length = (int) Math.min(length, Addresses.alignToBlock(address + 1) - address);
            }
            ByteBuffer part = buffer.slice(sliceBytes, length);
            if (!readPart(address, part, skipsErrors) && position >= blockwiseLimit) {
                blockwiseLimit = position + length;
                continue;
            }
            part.put(new byte[part.remaining()]);
            sliceBytes += length;
            isSliceComplete = sliceBytes == SLICE_BYTES
                    || position + length == map.getSizeBytes()
                    || !isInRange(map, position + length);
        }
    }

    /** Returns false after a skipped error. The bytes of a missing or short file are not delivered. */
    private boolean readPart(long address, ByteBuffer part, boolean skipsErrors) throws IOException {
        if (store.isFileMissing(address)) {
            return true;
        }
        try (DiskFile file = disk.openFile(Addresses.getFilePath(address, replica.getSerialNumber()))) {
            file.readBytes(part, Addresses.getPosition(address));
            return true;
        } catch (IOException error) {
            if (!skipsErrors || error instanceof ResourceLimitException) {
                throw DamagedReplicaException.classifyReadError(
                        "cannot read the log at address %x: %s".formatted(address, error), error);
            }
            return false;
        }
    }

    private void writeSlice(ByteBuffer buffer) throws IOException {
        try (DiskFile file = disk.openFile(getPath())) {
            file.writeBytes(slicePosition, buffer.slice(0, sliceBytes));
            file.sync();
        }
        slicePosition += sliceBytes;
        sliceBytes = 0;
        isSliceComplete = false;
    }

    private boolean isInRange(ExtentMap map, long position) {
        long address = map.findAddress(position);
        long rank = Addresses.getRank(address, replica.getSerialNumber());
        return !Addresses.isLost(address) && !store.markers.isCopied(rank) && rank <= limitRank;
    }

    private String getPath() {
        return ReplicaFileImport.getPendingPath(replica.getSerialNumber());
    }
}
