package io.leasefs.metadata.location;

import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.report.SliceReader;
import java.util.Arrays;
import java.util.List;

/**
 * Records the slices of several servers in a {@link LocationTable}, in one pass in file id order.
 *
 * <p>One server's replicas lie several memory pages apart in the table, so a slice by itself costs a TLB miss and two
 * cache misses per replica. The replicas of each shard run are therefore partitioned by the table's pages first. A
 * page fits in the first-level cache, and is loaded once for all slices.
 */
final class SliceMerger {
    /** Bounds the buckets, and the time for which a shard's monitor is held. */
    private static final int MAX_REPLICAS_PER_SLICE_AND_STEP = 256;

    private static final int PAGES_PER_RUN = 1 << (LocationTable.SHARD_RUN_SHIFT - LocationShard.PAGE_SHIFT);
    private static final long NO_RUN = Long.MAX_VALUE;

    private final LocationTable table;
    private final SliceCursor[] slices;
    private final int[] slots;

    /** The shard run of each slice's current replica, or {@link #NO_RUN} for a finished slice. */
    private final long[] runNumbers;

    private final PageBucket[] buckets = new PageBucket[PAGES_PER_RUN];

    private SliceMerger(LocationTable table, SliceCursor[] slices) {
        this.table = table;
        this.slices = slices;
        slots = Arrays.stream(slices).mapToInt(slice -> slice.slot).toArray();
        runNumbers = Arrays.stream(slices)
                .mapToLong(slice -> getRunNumber(slice.reader))
                .toArray();
        Arrays.setAll(buckets, _ -> new PageBucket());
    }

    /** Records the replicas of each slice, up to its first malformed one. */
    static void applySlices(LocationTable table, List<SliceCursor> slices) {
        var merger = new SliceMerger(
                table, slices.stream().filter(slice -> !slice.isEmpty).toArray(SliceCursor[]::new));
        long runNumber = 0;
        while (runNumber != NO_RUN) {
            long nextRunNumber = merger.fillBuckets(runNumber);
            merger.recordBuckets(runNumber << LocationTable.SHARD_RUN_SHIFT);
            runNumber = nextRunNumber;
        }
    }

    /** Returns the lowest run with replicas that are not in the buckets yet. */
    private long fillBuckets(long runNumber) {
        long nextRunNumber = NO_RUN;
        for (int sliceIndex = 0; sliceIndex < slices.length; sliceIndex++) {
            if (runNumbers[sliceIndex] == runNumber) {
                runNumbers[sliceIndex] = slices[sliceIndex].isAborted() ? NO_RUN : decodeRun(sliceIndex, runNumber);
            }
            nextRunNumber = Math.min(nextRunNumber, runNumbers[sliceIndex]);
        }
        return nextRunNumber;
    }

    /** Moves a slice's current replica and following ones of its run to the buckets. Returns the run of the next one. */
    private long decodeRun(int sliceIndex, long runNumber) {
        SliceReader reader = slices[sliceIndex].reader;
        long digest = 0;
        int replicaCount = 0;
        long nextRunNumber;
        do {
            long fileId = reader.getFileId();
            digest ^= ChunkId.computeDigest(fileId, reader.getChunkIndex());
            buckets[(int) (fileId >>> LocationShard.PAGE_SHIFT) & (PAGES_PER_RUN - 1)].addReplica(
                    sliceIndex, fileId, reader.getChunkIndex(), reader.getVersion());
            nextRunNumber = reader.readReplica() ? getRunNumber(reader) : NO_RUN;
        } while (nextRunNumber == runNumber && ++replicaCount < MAX_REPLICAS_PER_SLICE_AND_STEP);
        slices[sliceIndex].digestChange ^= digest;
        return nextRunNumber;
    }

    private void recordBuckets(long firstFileId) {
        LocationShard shard = table.getShard(firstFileId);
        for (int pageIndex = 0; pageIndex < PAGES_PER_RUN; pageIndex++) {
            if (!buckets[pageIndex].isEmpty()) {
                long fileId = firstFileId + ((long) pageIndex << LocationShard.PAGE_SHIFT);
                synchronized (shard) {
                    buckets[pageIndex].recordReplicas(
                            shard.findPage(fileId), fileId, slices, slots, table.getSlotOwners());
                }
            }
        }
    }

    private static long getRunNumber(SliceReader reader) {
        return reader.getFileId() >>> LocationTable.SHARD_RUN_SHIFT;
    }
}
