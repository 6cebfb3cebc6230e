package io.leasefs.chunkserver.store.journal;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the end of a journal on a hard disk, so that destaging needs no seek per flush even if the page cache has evicted it.
 * Memory is allocated as the journal grows. Thread-safe.
 */
final class RecentBytes {
    static final int MAX_CAPACITY_BYTES = 64 << 20;

    private static final int PAGE_BYTES = 128 << 10;

    private final @Nullable ByteBuffer[] pages;
    private long startAddress;
    private long endAddress;

    RecentBytes(long journalBytes) {
        pages = new ByteBuffer[(int) (Math.min(MAX_CAPACITY_BYTES, journalBytes) / PAGE_BYTES)];
    }

    /** Adds a synced batch, and leaves the positions of {@code sources} unchanged. */
    synchronized void addBatch(long address, List<ByteBuffer> sources) {
        if (address != endAddress) {
            startAddress = address;
            endAddress = address;
        }
        for (ByteBuffer source : sources) {
            for (int index = source.position(); index < source.limit(); ) {
                int pageIndex = (int) (endAddress % PAGE_BYTES);
                int length = Math.min(source.limit() - index, PAGE_BYTES - pageIndex);
                getPage(endAddress).put(pageIndex, source, index, length);
                index += length;
                endAddress += length;
            }
        }
        startAddress = Math.max(startAddress, endAddress - (long) pages.length * PAGE_BYTES);
    }

    /** Fills {@code target} and returns true, if the whole range is present. */
    synchronized boolean tryReadBytes(ByteBuffer target, long address) {
        if (address < startAddress || address + target.remaining() > endAddress) {
            return false;
        }
        for (long nextAddress = address; target.hasRemaining(); ) {
            int pageIndex = (int) (nextAddress % PAGE_BYTES);
            int length = Math.min(target.remaining(), PAGE_BYTES - pageIndex);
            target.put(getPage(nextAddress).slice(pageIndex, length));
            nextAddress += length;
        }
        return true;
    }

    private ByteBuffer getPage(long address) {
        int index = (int) (address / PAGE_BYTES % pages.length);
        ByteBuffer page = pages[index];
        if (page == null) {
            page = ByteBuffer.allocateDirect(PAGE_BYTES);
            pages[index] = page;
        }
        return page;
    }
}
