package io.leasefs.chunkserver.store.migration;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.chunkserver.wire.ExtentList;
import io.leasefs.chunkserver.wire.MoveRecord;
import it.unimi.dsi.fastutil.ints.Int2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;

/**
 * Maps the packet bytes of one replica, numbered from 0, to log addresses. Immutable. Successive maps of a growing
 * replica share their arrays, because an append writes only beyond the count of every older map.
 */
final class ExtentMap {
    static final ExtentMap EMPTY = new ExtentMap(new long[0], new long[0], 0, 0);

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

    /** Appends {@code length} bytes, possibly none, whose read fails. */
    ExtentMap appendLostBytes(int length) {
        return length == 0 ? this : appendExtent(Addresses.LOST_ADDRESS, length);
    }

    /** Returns the extents of the bytes from {@code startPosition} on, numbered from 0. */
    ExtentMap skipBytes(long startPosition) {
        ExtentMap map = EMPTY;
        for (int index = 0; index < count; index++) {
            long skippedBytes = Math.max(0, startPosition - positions[index]);
            if (skippedBytes < getLength(index)) {
                map = map.appendExtent(addresses[index] + skippedBytes, getLength(index) - (int) skippedBytes);
            }
        }
        return map;
    }

    /** Returns the address of the byte at {@code position}, which is below the size. */
    long findAddress(long position) {
        int index = findExtent(position);
        return addresses[index] + position - positions[index];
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

    /** Returns how many of the {@code maxBytes} bytes at {@code position} are adjacent in the log. */
    int countContiguousBytes(long position, int maxBytes) {
        int index = findExtent(position);
        int endIndex = findRunEnd(index, position - positions[index] + maxBytes);
        return (int) Math.min(maxBytes, getEndPosition(endIndex - 1) - position);
    }

    /** Returns the index after the adjacent extents from {@code startIndex} on, or after {@code limitBytes} of them. */
    private int findRunEnd(int startIndex, long limitBytes) {
        int index = startIndex + 1;
        while (index < count
                && positions[index] - positions[startIndex] < limitBytes
                && addresses[index] == addresses[index - 1] + getLength(index - 1)) {
            index++;
        }
        return index;
    }

    private long getEndPosition(int index) {
        return positions[index] + getLength(index);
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
