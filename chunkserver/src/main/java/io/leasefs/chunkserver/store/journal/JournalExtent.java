package io.leasefs.chunkserver.store.journal;

/**
 * Whole packets of one replica in a journal.
 *
 * @param position their position in the replica's file
 * @param address their address in the journal
 * @param batchAddress where a replay must start to find them
 */
public record JournalExtent(long position, int lengthBytes, long address, long batchAddress) {
    public long getEndPosition() {
        return position + lengthBytes;
    }
}
