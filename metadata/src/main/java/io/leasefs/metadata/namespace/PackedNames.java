package io.leasefs.metadata.namespace;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * The sorted names of one {@link DirectoryIndex} node, in one buffer. Nodes inherit from it, because a further object
 * would cost each search a cache miss.
 *
 * <p>Each step of a binary search would wait for the cache misses of the step before. A search therefore scans the
 * <em>abbreviations</em>, the eight bytes of each name that follow the common prefix, and compares only the names that tie.
 */
class PackedNames {
    private byte[] names = ByteArrays.EMPTY_ARRAY;

    /** The offset of each name in {@code names}, and then the end of the last. */
    private int[] offsets = new int[1];

    private long[] abbreviations = LongArrays.EMPTY_ARRAY;
    private int commonPrefixLength;
    private int nameCount;

    final int getNameCount() {
        return nameCount;
    }

    final byte[] getName(int index) {
        return Arrays.copyOfRange(names, offsets[index], offsets[index + 1]);
    }

    /** Searches the names from {@code startIndex} on, and encodes the result as {@link Arrays#binarySearch} does. */
    final int searchName(byte[] name, int startIndex) {
        int prefixOrder = comparePrefix(name);
        if (prefixOrder != 0) {
            return -(prefixOrder < 0 ? nameCount : startIndex) - 1;
        }
        long abbreviation = abbreviateName(name, 0, name.length);
        int lowIndex = startIndex;
        long[] values = abbreviations;
        if (nameCount > startIndex && abbreviation > values[nameCount - 1]) {
            // Recordings are mostly created, and therefore loaded, in ascending name order.
            return -nameCount - 1;
        }
        for (int index = startIndex, endIndex = nameCount; index < endIndex; index++) {
            lowIndex += (int) ((values[index] - abbreviation) >>> (Long.SIZE - 1));
        }
        int highIndex = lowIndex - 1;
        while (highIndex + 1 < nameCount && values[highIndex + 1] == abbreviation) {
            highIndex++;
        }
        while (lowIndex <= highIndex) {
            int index = (lowIndex + highIndex) >>> 1;
            int order = Arrays.compareUnsigned(names, offsets[index], offsets[index + 1], name, 0, name.length);
            if (order == 0) {
                return index;
            } else if (order < 0) {
                lowIndex = index + 1;
            } else {
                highIndex = index - 1;
            }
        }
        return -lowIndex - 1;
    }

    final void insertName(int index, byte[] name) {
        boolean keepsPrefix = nameCount > 0 && comparePrefix(name) == 0;
        int offset = offsets[index];
        int endOffset = offsets[nameCount];
        names = Bytes.ensureCapacity(names, endOffset + name.length, endOffset / 4);
        System.arraycopy(names, offset, names, offset + name.length, endOffset - offset);
        System.arraycopy(name, 0, names, offset, name.length);
        offsets = Ints.ensureCapacity(offsets, nameCount + 2, nameCount / 4);
        for (int movedIndex = nameCount; movedIndex >= index; movedIndex--) {
            offsets[movedIndex + 1] = offsets[movedIndex] + name.length;
        }
        abbreviations = Longs.ensureCapacity(abbreviations, nameCount + 1, nameCount / 4);
        System.arraycopy(abbreviations, index, abbreviations, index + 1, nameCount - index);
        nameCount++;
        if (keepsPrefix) {
            abbreviations[index] = abbreviateName(name, 0, name.length);
        } else {
            rebuildAbbreviations();
        }
    }

    final void removeNames(int startIndex, int endIndex) {
        int removedBytes = offsets[endIndex] - offsets[startIndex];
        int removedCount = endIndex - startIndex;
        System.arraycopy(names, offsets[endIndex], names, offsets[startIndex], offsets[nameCount] - offsets[endIndex]);
        for (int movedIndex = endIndex; movedIndex <= nameCount; movedIndex++) {
            offsets[movedIndex - removedCount] = offsets[movedIndex] - removedBytes;
        }
        System.arraycopy(abbreviations, endIndex, abbreviations, startIndex, nameCount - endIndex);
        nameCount -= removedCount;
        commonPrefixLength = nameCount == 0 ? 0 : commonPrefixLength;
        if (nameCount <= offsets.length / 2) {
            offsets = Arrays.copyOf(offsets, nameCount + 1);
            names = Arrays.copyOf(names, offsets[nameCount]);
            abbreviations = Arrays.copyOf(abbreviations, nameCount);
        }
    }

    /** Moves the names from {@code startIndex} on to {@code target}, which has none. */
    final void moveNames(int startIndex, PackedNames target) {
        target.names = Arrays.copyOfRange(names, offsets[startIndex], offsets[nameCount]);
        target.nameCount = nameCount - startIndex;
        target.offsets = new int[target.nameCount + 1];
        Arrays.setAll(target.offsets, index -> offsets[startIndex + index] - offsets[startIndex]);
        target.rebuildAbbreviations();
        removeNames(startIndex, nameCount);
        rebuildAbbreviations();
    }

    /** Returns 0 if {@code name} starts with the common prefix, and otherwise the order of the prefix and the name. */
    private int comparePrefix(byte[] name) {
        return commonPrefixLength == 0
                ? 0
                : Arrays.compareUnsigned(
                        names, 0, commonPrefixLength, name, 0, Math.min(name.length, commonPrefixLength));
    }

    private void rebuildAbbreviations() {
        commonPrefixLength = offsets[1];
        for (int index = 1; index < nameCount; index++) {
            int mismatchIndex =
                    Arrays.mismatch(names, 0, commonPrefixLength, names, offsets[index], offsets[index + 1]);
            commonPrefixLength = mismatchIndex < 0 ? commonPrefixLength : mismatchIndex;
        }
        abbreviations = new long[nameCount];
        Arrays.setAll(abbreviations, index -> abbreviateName(names, offsets[index], offsets[index + 1]));
    }

    /** Drops the last bit, so that the difference of two abbreviations cannot overflow. */
    private long abbreviateName(byte[] bytes, int startOffset, int endOffset) {
        long abbreviation = 0;
        for (int index = 0, offset = startOffset + commonPrefixLength; index < Long.BYTES; index++, offset++) {
            abbreviation = (abbreviation << Byte.SIZE) | (offset < endOffset ? Byte.toUnsignedLong(bytes[offset]) : 0);
        }
        return abbreviation >>> 1;
    }
}
