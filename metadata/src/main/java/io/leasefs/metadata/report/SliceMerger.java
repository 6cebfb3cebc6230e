package io.leasefs.metadata.report;

import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.report.SliceReader;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Records the slices of several servers in a {@link LocationTable}, in one pass in file id order.
 *
 * <p>One server's replicas lie several memory pages apart in the table, so a slice by itself costs a TLB miss and two
 * cache misses per replica. Merged slices share the pages. The remaining misses overlap, because the replicas that are
 * recorded under one acquisition of a monitor pass through three short loops instead of one long one.
 * The loops store no reference, because each store would pay for a type check and for the collector's barriers.
 */
final class SliceMerger {
    private static final int MAX_REPLICAS_PER_LOCK = 256;
    private static final int PAGES_PER_RUN = 1 << (LocationTable.SHARD_RUN_SHIFT - LocationShard.PAGE_SHIFT);

    private final LocationTable table;
    private final long[] fileIds = new long[MAX_REPLICAS_PER_LOCK];
    private final int[] chunkIndexes = new int[MAX_REPLICAS_PER_LOCK];
    private final long[] versions = new long[MAX_REPLICAS_PER_LOCK];

    /** The pages of run {@code runNumber}. A page that was replaced since is empty, so its replicas become unmatched. */
    private final @Nullable FileLocations[][] pages = new FileLocations[PAGES_PER_RUN][];

    private long runNumber = -1;

    /** Never read. The store keeps the compiler from removing the loads that fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long loadSink;

    SliceMerger(LocationTable table) {
        this.table = table;
    }

    /** Records the replicas of each slice, up to its first malformed one. */
    void applySlices(List<SliceCursor> slices) {
        var unfinishedSlices = new PriorityQueue<SliceCursor>(
                (left, right) -> Long.compare(left.reader.getFileId(), right.reader.getFileId()));
        slices.stream().filter(slice -> !slice.isEmpty).forEach(unfinishedSlices::add);
        while (!unfinishedSlices.isEmpty()) {
            SliceCursor slice = unfinishedSlices.remove();
            if (applyRun(slice) && !slice.isAborted()) {
                unfinishedSlices.add(slice);
            }
        }
    }

    /** Records the current replica and the following ones of its shard run. Returns whether the slice has more. */
    private boolean applyRun(SliceCursor slice) {
        SliceReader reader = slice.reader;
        int length = 0;
        boolean hasReplica;
        do {
            fileIds[length] = reader.getFileId();
            chunkIndexes[length] = reader.getChunkIndex();
            versions[length] = reader.getVersion();
            length++;
            hasReplica = reader.readReplica();
        } while (hasReplica
                && length < MAX_REPLICAS_PER_LOCK
                && LocationTable.isSameShardRun(fileIds[0], reader.getFileId()));
        LocationShard shard = table.getShard(fileIds[0]);
        synchronized (shard) {
            loadPages(shard);
            prefetchWords(length);
            addReplicas(slice, length);
        }
        return hasReplica;
    }

    private void loadPages(LocationShard shard) {
        if (fileIds[0] >>> LocationTable.SHARD_RUN_SHIFT != runNumber) {
            runNumber = fileIds[0] >>> LocationTable.SHARD_RUN_SHIFT;
            for (int pageIndex = 0; pageIndex < PAGES_PER_RUN; pageIndex++) {
                pages[pageIndex] = shard.findPage((runNumber * PAGES_PER_RUN + pageIndex) << LocationShard.PAGE_SHIFT);
            }
        }
    }

    private @Nullable FileLocations findFile(long fileId) {
        return LocationShard.findFile(pages[(int) (fileId >>> LocationShard.PAGE_SHIFT) & (PAGES_PER_RUN - 1)], fileId);
    }

    private void prefetchWords(int length) {
        long loadedWords = 0;
        for (int index = 0; index < length; index++) {
            FileLocations locations = findFile(fileIds[index]);
            loadedWords += locations == null ? 0 : locations.getWord(chunkIndexes[index]);
        }
        loadSink = loadedWords;
    }

    private void addReplicas(SliceCursor slice, int length) {
        long[] slotOwners = table.getSlotOwners();
        for (int index = 0; index < length; index++) {
            FileLocations locations = findFile(fileIds[index]);
            int chunkIndex = chunkIndexes[index];
            if (locations == null || !locations.matchesReplica(chunkIndex, versions[index])) {
                slice.unmatchedReplicas.add(createSealedReport(index));
            } else if (locations.addReplica(chunkIndex, slice.slot, slotOwners)) {
                slice.digestChange ^= ChunkId.computeDigest(fileIds[index], chunkIndex);
            }
        }
    }

    private ReplicaReport createSealedReport(int index) {
        return ReplicaReport.newBuilder()
                .setFileId(fileIds[index])
                .setChunkIndex(chunkIndexes[index])
                .setState(ReplicaState.SEALED)
                .setVersion(versions[index])
                .build();
    }
}
