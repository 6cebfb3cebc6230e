package io.leasefs.chunkserver.store.packet;

import io.leasefs.protocol.ChunkId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The order in which the blocks of some replicas last failed a read. A read tries those blocks last, so repeated reads
 * reach every block although each gives up early. Thread-safe.
 */
public final class FailedBlocks {
    private static final int BLOCKS_PER_GROUP = 32;

    /** Covers 2 GiB, which exceeds the largest replica, in about 6 MiB of heap. */
    private static final int MAX_GROUP_COUNT = 1 << 14;

    private record Key(ChunkId chunkId, long groupIndex) {}

    private final SequencedMap<Key, long[]> failureNumbersByGroup = new LinkedHashMap<>();
    private long failureCount;

    /** Returns a number that is greater for a later failure, or 0 if the block has not failed since it was last read. */
    synchronized long getFailureNumber(ChunkId chunkId, long blockIndex) {
        long[] failureNumbers = failureNumbersByGroup.get(new Key(chunkId, blockIndex / BLOCKS_PER_GROUP));
        return failureNumbers == null ? 0 : failureNumbers[(int) (blockIndex % BLOCKS_PER_GROUP)];
    }

    synchronized void recordRead(ChunkId chunkId, long blockIndex, boolean isSuccess) {
        var key = new Key(chunkId, blockIndex / BLOCKS_PER_GROUP);
        long[] failureNumbers = failureNumbersByGroup.get(key);
        if (failureNumbers == null) {
            if (isSuccess) {
                return;
            }
            failureNumbers = new long[BLOCKS_PER_GROUP];
        }
        failureNumbers[(int) (blockIndex % BLOCKS_PER_GROUP)] = isSuccess ? 0 : ++failureCount;
        failureNumbersByGroup.putLast(key, failureNumbers);
        if (failureNumbersByGroup.size() > MAX_GROUP_COUNT) {
            failureNumbersByGroup.pollFirstEntry();
        }
    }
}
