package io.leasefs.chunkserver.store.packet;

import io.leasefs.protocol.wire.Progress;
import java.util.Arrays;

/**
 * An immutable, sparse map from file offsets to positions in the stored packets of a replica. It has an entry for the first packet, and
 * for each packet that starts at least {@link #ENTRY_SPACING_BYTES} after the previous entry.
 *
 * @param extent the offsets that the replica serves
 * @param packetBytes the position after the last packet
 * @param offsets the start offsets of the indexed packets; elements from {@code entryCount} on are ignored
 * @param positions the positions of the indexed packets
 */
@SuppressWarnings("ArrayRecordComponent") // Successive indexes of a growing replica share their arrays.
public record PacketIndex(Progress extent, long packetBytes, int entryCount, long[] offsets, long[] positions) {
    static final int ENTRY_SPACING_BYTES = 32 << 10;

    static final PacketIndex EMPTY = new PacketIndex(Progress.getDefaultInstance(), 0, 0, new long[0], new long[0]);

    /** Returns a packet boundary at or before the packet that contains {@code offset}, which is within the extent. */
    long findStartPosition(long offset) {
        return positions[countEntriesUpTo(offset) - 1];
    }

    /** Returns a packet boundary at or after the end of every packet that has bytes below {@code endOffset}. */
    long findEndPosition(long endOffset) {
        int entryIndex = countEntriesUpTo(endOffset - 1);
        return entryIndex < entryCount ? positions[entryIndex] : packetBytes;
    }

    PacketIndex withExtent(long startOffset, long endOffset) {
        Progress sealedExtent = Progress.newBuilder()
                .setStartOffset(startOffset)
                .setEndOffset(endOffset)
                .build();
        return new PacketIndex(
                sealedExtent,
                packetBytes,
                entryCount,
                Arrays.copyOf(offsets, entryCount),
                Arrays.copyOf(positions, entryCount));
    }

    /** Empty packets can give several entries one offset, so {@link Arrays#binarySearch} does not apply. */
    private int countEntriesUpTo(long offset) {
        int low = 0;
        int high = entryCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (offsets[middle] <= offset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
