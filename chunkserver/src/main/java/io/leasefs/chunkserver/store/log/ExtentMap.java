package io.leasefs.chunkserver.store.log;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.chunkserver.wire.ExtentList;
import io.leasefs.chunkserver.wire.MoveRecord;
import it.unimi.dsi.fastutil.ints.Int2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Maps the packet bytes of one replica, numbered from 0, to log addresses. Immutable. Successive maps of a growing
 * replica share their arrays, because an append writes only beyond the count of every older map.
 */
final class ExtentMap {
    static final ExtentMap EMPTY = new ExtentMap(new long[0], new long[0], 0, 0);

    /** A flush of a feed of 1 Mbit/s is smaller. A hard disk reads such extents at under 20 MB/s. */
    private static final int SMALL_EXTENT_BYTES = 132 << 10;

    /** Bounds the buffers of a move, which copies whole extents. */
    private static final int MAX_MERGED_BYTES = 2 << 20;

    private final long[] positions;
    private final long[] addresses;
    private final int count;
    private final long sizeBytes;

    private ExtentMap(long[] positions, long[] addresses, int count, long sizeBytes) {
        this.positions = positions;
        this.addresses = addresses;
        this.count = count;
        this.sizeBytes = sizeBytes;
    }

    static ExtentMap decodeExtents(ExtentList extents) {
        checkArgument(
                extents.getAddressesCount() == extents.getLengthsCount(),
                "the columns of an extent list differ in length");
        ExtentMap map = EMPTY;
        for (int index = 0; index < extents.getAddressesCount(); index++) {
            map = map.appendExtent(extents.getAddresses(index), extents.getLengths(index));
        }
        return map;
    }

    /** Encodes the extents of the first {@code limitBytes}. */
    ExtentList encodeExtents(long limitBytes) {
        ExtentList.Builder extents = ExtentList.newBuilder();
        for (int index = 0; index < count && positions[index] < limitBytes; index++) {
            extents.addAddresses(addresses[index])
                    .addLengths((int) Math.min(getLength(index), limitBytes - positions[index]));
        }
        return extents.build();
    }

    int getCount() {
        return count;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    long getPosition(int index) {
        return positions[index];
    }

    long getAddress(int index) {
        return addresses[index];
    }

    int getLength(int index) {
        return (int) ((index + 1 < count ? positions[index + 1] : sizeBytes) - positions[index]);
    }

    /** Returns the index of the extent that contains {@code position}, which is below the size. */
    int findExtent(long position) {
        int result = Arrays.binarySearch(positions, 0, count, position);
        return result >= 0 ? result : -result - 2;
    }

    ExtentMap appendExtent(long address, int length) {
        checkArgument(length > 0, "an extent has the length %s", length);
        boolean isFull = count == positions.length;
        long[] newPositions = isFull ? Arrays.copyOf(positions, 2 * count + 2) : positions;
        long[] newAddresses = isFull ? Arrays.copyOf(addresses, 2 * count + 2) : addresses;
        newPositions[count] = sizeBytes;
        newAddresses[count] = address;
        return new ExtentMap(newPositions, newAddresses, count + 1, sizeBytes + length);
    }

    ExtentMap moveExtents(MoveRecord move) {
        var newAddressesByOld = new Long2LongOpenHashMap();
        for (int index = 0; index < move.getOldAddressesCount(); index++) {
            newAddressesByOld.put(move.getOldAddresses(index), move.getNewAddresses(index));
        }
        ExtentMap map = EMPTY;
        for (int index = 0; index < count; index++) {
            map = map.appendExtent(
                    newAddressesByOld.getOrDefault(addresses[index], addresses[index]), getLength(index));
        }
        return map;
    }

    /** Returns the same mapping with adjacent extents joined. A move record of this map does not fit the result. */
    ExtentMap mergeAdjacentExtents() {
        ExtentMap map = EMPTY;
        int index = 0;
        while (index < count) {
            long address = addresses[index];
            int length = getLength(index++);
            while (index < count
                    && addresses[index] == address + length
                    && getLength(index) <= MAX_MERGED_BYTES - length) {
                length += getLength(index++);
            }
            map = map.appendExtent(address, length);
        }
        return map;
    }

    /** Returns whether an extent and one of its neighbors are small, so that joining them would save a seek. */
    boolean isFragment(int index) {
        return isSmall(index) && (isSmall(index - 1) || isSmall(index + 1));
    }

    int countFragments() {
        return (int) IntStream.range(0, count).filter(this::isFragment).count();
    }

    private boolean isSmall(int index) {
        return index >= 0 && index < count && getLength(index) < SMALL_EXTENT_BYTES;
    }

    /** Returns the bytes per segment, each as an address whose position is the byte count. */
    long[] computeFootprint() {
        var bytesBySegment = new Int2LongAVLTreeMap();
        for (int index = 0; index < count; index++) {
            bytesBySegment.addTo(Addresses.getSegment(addresses[index]), getLength(index));
        }
        return bytesBySegment.int2LongEntrySet().stream()
                .mapToLong(entry -> Addresses.createAddress(entry.getIntKey(), entry.getLongValue()))
                .toArray();
    }
}
