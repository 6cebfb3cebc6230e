package io.leasefs.chunkserver.store.packet;

import io.leasefs.protocol.ChunkId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The order in which the blocks of one store's replicas last failed a read. A read tries those blocks last, so repeated reads
 * reach every block although each gives up early. Thread-safe.
 */
public final class FailedBlocks {
    /** Covers a replica of 64 MiB that is unreadable throughout, in about 2 MiB of heap. */
    private static final int MAX_BLOCK_COUNT = 1 << 14;

    private record Key(ChunkId chunkId, long blockIndex) {}

    private final SequencedMap<Key, Long> failureNumbers = new LinkedHashMap<>();
    private long failureCount;

    /** Returns a number that is greater for a later failure, or 0 if the block has not failed since it was last read. */
    synchronized long getFailureNumber(ChunkId chunkId, long blockIndex) {
        return failureNumbers.getOrDefault(new Key(chunkId, blockIndex), 0L);
    }

    synchronized void recordRead(ChunkId chunkId, long blockIndex, boolean isSuccess) {
        var key = new Key(chunkId, blockIndex);
        if (isSuccess) {
            failureNumbers.remove(key);
            return;
        }
        failureNumbers.putLast(key, ++failureCount);
        if (failureNumbers.size() > MAX_BLOCK_COUNT) {
            failureNumbers.pollFirstEntry();
        }
    }
}
