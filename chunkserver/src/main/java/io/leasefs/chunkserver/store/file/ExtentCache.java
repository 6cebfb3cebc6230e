package io.leasefs.chunkserver.store.file;

import io.leasefs.chunkserver.store.journal.JournalExtent;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies of one replica's extents that are not destaged yet, so that a step needs no seek per flush in a journal on the same disk.
 * Confined to the store's loop.
 */
final class ExtentCache {
    /** The memory that the caches of one disk share. */
    static final class Budget {
        private static final long SERVER_BYTES = 256 << 20;
        private static final int HEAP_DIVISOR = 8;

        private final long capacityBytes;
        private long usedBytes;

        Budget(int diskCount) {
            capacityBytes = Math.min(SERVER_BYTES, Runtime.getRuntime().maxMemory() / HEAP_DIVISOR) / diskCount;
        }
    }

    private final Budget budget;
    private final NavigableMap<Long, byte[]> copiesByEndPosition = new TreeMap<>();

    ExtentCache(Budget budget) {
        this.budget = budget;
    }

    /** Copies {@code packets} if the budget allows it. */
    void addExtent(JournalExtent extent, List<ByteBuffer> packets) {
        if (budget.usedBytes + extent.lengthBytes() <= budget.capacityBytes) {
            ByteBuffer copy = ByteBuffer.allocate(extent.lengthBytes());
            packets.forEach(part -> copy.put(part.duplicate()));
            copiesByEndPosition.put(extent.getEndPosition(), copy.array());
            budget.usedBytes += extent.lengthBytes();
        }
    }

    byte @Nullable [] findCopy(JournalExtent extent) {
        return copiesByEndPosition.get(extent.getEndPosition());
    }

    /** Removes the extents that end at or below {@code position}. */
    void removeExtents(long position) {
        NavigableMap<Long, byte[]> removed = copiesByEndPosition.headMap(position, true);
        removed.values().forEach(copy -> budget.usedBytes -= copy.length);
        removed.clear();
    }
}
