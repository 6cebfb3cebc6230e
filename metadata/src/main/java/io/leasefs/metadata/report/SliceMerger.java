package io.leasefs.metadata.report;

import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.report.SliceReader;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Records the slices of several servers in a {@link LocationTable}, in one pass in file id order.
 *
 * <p>One server's replicas lie several memory pages apart in the table, so a slice by itself costs a TLB miss and two
 * cache misses per replica. A shard run that many slices cover is therefore loaded sequentially first. Otherwise a short
 * loop loads only the reported words, so that their misses overlap.
 */
final class SliceMerger {
    private static final int MAX_REPLICAS_PER_LOCK = 256;
    private static final int PAGES_PER_RUN = 1 << (LocationTable.SHARD_RUN_SHIFT - LocationShard.PAGE_SHIFT);

    private static final int MIN_SLICES_FOR_RUN_PREFETCH = 64;
    private static final int MAX_PREFETCHED_CHUNKS_PER_FILE = 128;

    private final LocationTable table;
    private final long[] fileIds = new long[MAX_REPLICAS_PER_LOCK];
    private final int[] chunkIndexes = new int[MAX_REPLICAS_PER_LOCK];
    private final long[] versions = new long[MAX_REPLICAS_PER_LOCK];

    /** The pages of the current run. A page that was replaced since is empty, so its replicas become unmatched. */
    private final @Nullable FileLocations[][] pages = new FileLocations[PAGES_PER_RUN][];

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
        List<SliceCursor> runSlices = new ArrayList<>();
        while (!unfinishedSlices.isEmpty()) {
            long fileId = unfinishedSlices.element().reader.getFileId();
            while (!unfinishedSlices.isEmpty()
                    && LocationTable.isSameShardRun(
                            fileId, unfinishedSlices.element().reader.getFileId())) {
                runSlices.add(unfinishedSlices.remove());
            }
            LocationShard shard = table.getShard(fileId);
            boolean prefetchesRun = runSlices.size() >= MIN_SLICES_FOR_RUN_PREFETCH;
            synchronized (shard.mergeLock) {
                loadPages(shard, fileId, prefetchesRun);
                for (SliceCursor slice : runSlices) {
                    if (applyRun(slice, shard, prefetchesRun) && !slice.isAborted()) {
                        unfinishedSlices.add(slice);
                    }
                }
            }
            runSlices.clear();
        }
    }

    /** Records the current replica and the following ones of its shard run. Returns whether the slice has more. */
    private boolean applyRun(SliceCursor slice, LocationShard shard, boolean isRunPrefetched) {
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
        synchronized (shard) {
            if (!isRunPrefetched) {
                prefetchWords(length);
            }
            addReplicas(slice, length);
        }
        return hasReplica;
    }

    private void loadPages(LocationShard shard, long fileId, boolean prefetchesRun) {
        long firstPageNumber = (fileId >>> LocationTable.SHARD_RUN_SHIFT) * PAGES_PER_RUN;
        synchronized (shard) {
            for (int pageIndex = 0; pageIndex < PAGES_PER_RUN; pageIndex++) {
                pages[pageIndex] = shard.findPage((firstPageNumber + pageIndex) << LocationShard.PAGE_SHIFT);
                if (prefetchesRun) {
                    // The first pass loads the array headers, on which the loop bounds of the second depend.
                    prefetchPage(pages[pageIndex], 1);
                    prefetchPage(pages[pageIndex], MAX_PREFETCHED_CHUNKS_PER_FILE);
                }
            }
        }
    }

    private void prefetchPage(@Nullable FileLocations[] page, int chunkLimit) {
        for (FileLocations locations : page) {
            loadSink += locations == null ? 0 : locations.prefetchWords(chunkLimit);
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
