package io.leasefs.chunkserver.store.packet;

import io.leasefs.chunkserver.store.ReplicaMarks;
import io.leasefs.protocol.CaptureMarks;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.Progress;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, sparse map from file offsets to positions in the stored packets of a replica. It has an entry for the first packet, and
 * for each nonempty packet that starts at least {@link #ENTRY_SPACING_BYTES} after the previous entry. An empty packet is
 * thus in the range of the bytes before it.
 *
 * @param extent the offsets that the replica serves
 * @param packetBytes the position after the last packet
 * @param offsets the start offsets of the indexed packets; elements from {@code entryCount} on are ignored
 * @param positions the positions of the indexed packets
 * @param marks the capture times of all packets that have one
 */
@SuppressWarnings("ArrayRecordComponent") // Successive indexes of a growing replica share their arrays.
public record PacketIndex(
        Progress extent, long packetBytes, int entryCount, long[] offsets, long[] positions, CaptureMarks marks) {
    static final int ENTRY_SPACING_BYTES = 32 << 10;

    static final PacketIndex EMPTY =
            new PacketIndex(Progress.getDefaultInstance(), 0, 0, new long[0], new long[0], CaptureMarks.EMPTY);

    /** A range of the stored packets, which begins with the packet at {@code startOffset}. */
    public record StoredRange(long startOffset, long position, int lengthBytes) {}

    /**
     * Returns the range that holds the {@code length} bytes at {@code offset}, cut to the extent and to 2 MiB per 1 MiB, or
     * null if {@code offset} is outside the extent.
     */
    public @Nullable StoredRange findRange(long offset, int length) {
        if (offset < extent.getStartOffset() || offset >= extent.getEndOffset()) {
            return null;
        }
        int entryIndex = countEntriesUpTo(offset) - 1;
        long position = positions[entryIndex];
        long endPosition = findEndPosition(Math.min(offset + length, extent.getEndOffset()));
        return new StoredRange(offsets[entryIndex], position, (int)
                Math.min(endPosition - position, Math.max(Protocols.MAX_MESSAGE_PAYLOAD_BYTES, 2L * length)));
    }

    public ReplicaMarks getReplicaMarks() {
        return new ReplicaMarks(extent, marks);
    }

    /** Returns a packet boundary at or after the end of every packet that has bytes below {@code endOffset}. */
    private long findEndPosition(long endOffset) {
        int entryIndex = countEntriesUpTo(endOffset - 1);
        return entryIndex < entryCount ? positions[entryIndex] : packetBytes;
    }

    /** Compares two indexes of one replica: this one ends later, or else starts earlier or has fewer gaps. */
    boolean hasMorePackets(PacketIndex other) {
        if (packetBytes != other.packetBytes || entryCount == 0) {
            return packetBytes > other.packetBytes;
        }
        return entryCount > other.entryCount || positions[0] < other.positions[0];
    }

    public PacketIndex withExtent(long startOffset, long endOffset) {
        Progress sealedExtent = Progress.newBuilder()
                .setStartOffset(startOffset)
                .setEndOffset(endOffset)
                .build();
        return new PacketIndex(
                sealedExtent,
                packetBytes,
                entryCount,
                Arrays.copyOf(offsets, entryCount),
                Arrays.copyOf(positions, entryCount),
                marks.copyRange(startOffset, endOffset));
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
