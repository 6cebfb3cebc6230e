package io.leasefs.metadata.location;

import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.report.SliceReader;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Records the slices of several servers in a {@link LocationTable}, in one pass in file id order.
 *
 * <p>One server's replicas lie several memory pages apart in the table, so a slice by itself costs a TLB miss and two
 * cache misses per replica. The files of a run fit in the second-level cache, and are loaded once for all slices.
 */
final class SliceMerger {
    /** Bounds the time for which a run's monitor is held. */
    private static final int MAX_REPLICAS_PER_SLICE_AND_STEP = 256;

    /** With fewer slices, most cache lines of a run are not needed. */
    private static final int MIN_SLICES_FOR_PREFETCH = 16;

    private static final int MAX_PREFETCHED_CHUNKS_PER_FILE = 128;
    private static final long NO_RUN = Long.MAX_VALUE;

    private final LocationTable table;
    private final SliceCursor[] slices;

    /** The run of each slice's current replica, or {@link #NO_RUN} for a finished slice. */
    private final long[] runNumbers;

    private final LocationRun emptyRun = new LocationRun();
    private final long[] fileIds = new long[MAX_REPLICAS_PER_SLICE_AND_STEP];
    private final int[] chunkIndexes = new int[MAX_REPLICAS_PER_SLICE_AND_STEP];

    /** Whether no other slot belongs to the server of each slice, which is so for all servers after a start. */
    private final boolean[] hasOnlySlot;

    /** Never read. The store keeps the compiler from removing the loads that fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long loadSink;

    private SliceMerger(LocationTable table, SliceCursor[] slices) {
        this.table = table;
        this.slices = slices;
        runNumbers = Arrays.stream(slices)
                .mapToLong(slice -> getRunNumber(slice.reader))
                .toArray();
        hasOnlySlot = new boolean[slices.length];
        // A later slot of a server records no replica before this slice is applied.
        long[] slotOwners = table.getSlotOwners();
        for (int index = 0; index < slices.length; index++) {
            hasOnlySlot[index] = countOccurrences(slotOwners, slotOwners[slices[index].slot]) == 1;
        }
    }

    /** Records the replicas of each slice, up to its first malformed one. */
    static void applySlices(LocationTable table, List<SliceCursor> slices) {
        var merger = new SliceMerger(
                table, slices.stream().filter(slice -> !slice.isEmpty).toArray(SliceCursor[]::new));
        long runNumber = 0;
        while (runNumber != NO_RUN) {
            runNumber = merger.recordRun(runNumber);
        }
    }

    /** Takes one step in each slice that is at {@code runNumber}. Returns the lowest run with unrecorded replicas. */
    private long recordRun(long runNumber) {
        LocationRun run = Objects.requireNonNullElse(table.findRun(runNumber), emptyRun);
        long nextRunNumber = NO_RUN;
        synchronized (run) {
            if (countOccurrences(runNumbers, runNumber) >= MIN_SLICES_FOR_PREFETCH) {
                // The first pass loads the array headers, on which the loop bounds of the second depend.
                prefetchRun(run, 1);
                prefetchRun(run, MAX_PREFETCHED_CHUNKS_PER_FILE);
            }
            for (int sliceIndex = 0; sliceIndex < slices.length; sliceIndex++) {
                if (runNumbers[sliceIndex] == runNumber) {
                    runNumbers[sliceIndex] =
                            slices[sliceIndex].isAborted() ? NO_RUN : recordStep(sliceIndex, runNumber, run);
                }
                nextRunNumber = Math.min(nextRunNumber, runNumbers[sliceIndex]);
            }
        }
        return nextRunNumber;
    }

    /** Records a slice's current replica and following ones of its run. Returns the run of the next one. */
    private long recordStep(int sliceIndex, long runNumber, LocationRun run) {
        SliceReader reader = slices[sliceIndex].reader;
        int recordedCount = 0;
        long nextRunNumber;
        do {
            int replicaCount = reader.copyReplicas(reader.getFileId() | (LocationRun.SIZE - 1), fileIds, chunkIndexes);
            recordReplicas(run, slices[sliceIndex], hasOnlySlot[sliceIndex], replicaCount, reader.getVersion());
            recordedCount += replicaCount;
            nextRunNumber = reader.readReplica() ? getRunNumber(reader) : NO_RUN;
        } while (nextRunNumber == runNumber && recordedCount < MAX_REPLICAS_PER_SLICE_AND_STEP);
        return nextRunNumber;
    }

    /** The loop is short and its iterations are independent, so that their cache misses overlap. */
    private void recordReplicas(
            LocationRun run, SliceCursor slice, boolean isOnlySlot, int replicaCount, long version) {
        int slot = slice.slot;
        long digest = 0;
        for (int index = 0; index < replicaCount; index++) {
            long fileId = fileIds[index];
            int chunkIndex = chunkIndexes[index];
            FileLocations locations = run.findFile(fileId);
            if (locations == null || !locations.matchesReplica(chunkIndex, version)) {
                slice.addUnmatchedReplica(fileId, chunkIndex, version);
            } else if ((isOnlySlot && locations.tryAppendSlot(chunkIndex, slot))
                    || locations.addReplica(chunkIndex, slot, table.getSlotOwners())) {
                digest ^= ChunkId.computeDigest(fileId, chunkIndex);
            }
        }
        slice.digestChange ^= digest;
    }

    private void prefetchRun(LocationRun run, int chunkLimit) {
        long loadedWords = 0;
        for (int index = 0; index < LocationRun.SIZE; index++) {
            FileLocations locations = run.findFile(index);
            loadedWords += locations == null ? 0 : locations.prefetchWords(chunkLimit);
        }
        loadSink = loadedWords;
    }

    private static int countOccurrences(long[] values, long expectedValue) {
        int count = 0;
        for (long value : values) {
            count += value == expectedValue ? 1 : 0;
        }
        return count;
    }

    private static long getRunNumber(SliceReader reader) {
        return reader.getFileId() >>> LocationRun.SHIFT;
    }
}
