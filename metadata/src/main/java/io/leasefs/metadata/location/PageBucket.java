package io.leasefs.metadata.location;

import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The replicas that a batch of slices reports for one page of a {@link LocationShard}, until they are recorded. */
final class PageBucket {
    private static final int INITIAL_CAPACITY = 64;

    /** With fewer replicas, most cache lines of the page are not needed. */
    private static final int MIN_REPLICAS_FOR_PAGE_PREFETCH = 256;

    private static final int MAX_PREFETCHED_CHUNKS_PER_FILE = 128;
    private static final int FILE_INDEX_MASK = (1 << LocationShard.PAGE_SHIFT) - 1;
    private static final int SLICE_INDEX_SHIFT = Integer.SIZE + LocationShard.PAGE_SHIFT;

    /** Two values per replica: a key that packs its slice, file and chunk indexes, and its version. */
    private long[] values = new long[INITIAL_CAPACITY];

    private int valueCount;

    /** Never read. The store keeps the compiler from removing the loads that fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long loadSink;

    boolean isEmpty() {
        return valueCount == 0;
    }

    /** Adds a replica whose digest the caller has included in its slice's {@code digestChange}. */
    void addReplica(int sliceIndex, long fileId, int chunkIndex, long version) {
        int index = valueCount;
        if (index == values.length) {
            values = Arrays.copyOf(values, 2 * index);
        }
        values[index] =
                ((long) sliceIndex << SLICE_INDEX_SHIFT) | ((fileId & FILE_INDEX_MASK) << Integer.SIZE) | chunkIndex;
        values[index + 1] = version;
        valueCount = index + 2;
    }

    /**
     * Moves the replicas into {@code page}, and removes the digest of each unmatched or repeated one from its slice.
     * The caller holds the shard's monitor.
     *
     * @param slots the slot of each of {@code slices}
     */
    void recordReplicas(
            @Nullable FileLocations[] page, long firstFileId, SliceCursor[] slices, int[] slots, long[] slotOwners) {
        if (valueCount >= 2 * MIN_REPLICAS_FOR_PAGE_PREFETCH) {
            // The first pass loads the array headers, on which the loop bounds of the second depend.
            prefetchPage(page, 1);
            prefetchPage(page, MAX_PREFETCHED_CHUNKS_PER_FILE);
        } else {
            prefetchReportedWords(page);
        }
        long[] currentValues = values;
        for (int index = 0, endIndex = valueCount; index < endIndex; index += 2) {
            long key = currentValues[index];
            long version = currentValues[index + 1];
            int sliceIndex = (int) (key >>> SLICE_INDEX_SHIFT);
            FileLocations locations = page[unpackFileIndex(key)];
            boolean isMatched = locations != null && locations.matchesReplica((int) key, version);
            if (locations == null || !isMatched || !locations.addReplica((int) key, slots[sliceIndex], slotOwners)) {
                skipReplica(slices[sliceIndex], firstFileId + unpackFileIndex(key), (int) key, version, isMatched);
            }
        }
        valueCount = 0;
    }

    private static void skipReplica(SliceCursor slice, long fileId, int chunkIndex, long version, boolean isMatched) {
        slice.digestChange ^= ChunkId.computeDigest(fileId, chunkIndex);
        if (!isMatched) {
            slice.unmatchedReplicas.add(ReplicaReport.newBuilder()
                    .setFileId(fileId)
                    .setChunkIndex(chunkIndex)
                    .setState(ReplicaState.SEALED)
                    .setVersion(version)
                    .build());
        }
    }

    private void prefetchPage(@Nullable FileLocations[] page, int chunkLimit) {
        long loadedWords = 0;
        for (FileLocations locations : page) {
            loadedWords += locations == null ? 0 : locations.prefetchWords(chunkLimit);
        }
        loadSink = loadedWords;
    }

    /** The loop is short, so that its cache misses overlap. */
    private void prefetchReportedWords(@Nullable FileLocations[] page) {
        long loadedWords = 0;
        for (int index = 0; index < valueCount; index += 2) {
            FileLocations locations = page[unpackFileIndex(values[index])];
            loadedWords += locations == null ? 0 : locations.getWord((int) values[index]);
        }
        loadSink = loadedWords;
    }

    private static int unpackFileIndex(long key) {
        return (int) (key >>> Integer.SIZE) & FILE_INDEX_MASK;
    }
}
