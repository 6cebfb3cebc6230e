package io.leasefs.metadata.namespace;

import com.google.common.primitives.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongIterators;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;

/**
 * The inode id of each child of a directory, in the order of {@link String#compareTo} of their names.
 *
 * <p>A tree with a node per child costs three cache misses per level: the node, its string and the string's bytes.
 * Here the tree holds leaves of up to 64 children, whose names are packed into one buffer. The tree is then small
 * enough to stay cached, and the garbage collector has no reference per child to trace.
 */
public final class DirectoryIndex {
    private static final int MAX_LEAF_SIZE = 64;
    private static final Charset CESU_8 = Charset.forName("CESU-8");

    /** Invariant: no leaf is empty, and each holds the names from its key up to the next key. */
    private final TreeMap<String, Leaf> leaves = new TreeMap<>();

    public boolean isEmpty() {
        return leaves.isEmpty();
    }

    /** Returns the id of the child with this name, or 0. */
    public long findId(String name) {
        Map.Entry<String, Leaf> entry = leaves.floorEntry(name);
        if (entry == null) {
            return 0;
        }
        int index = entry.getValue().searchName(name);
        return index < 0 ? 0 : entry.getValue().ids.getLong(index);
    }

    /** Iterates over the children whose names are above {@code name}. The index must not change meanwhile. */
    public LongIterator iterateIdsAfter(String name) {
        Iterator<Leaf> laterLeaves = leaves.tailMap(name, false).values().iterator();
        Map.Entry<String, Leaf> firstEntry = leaves.floorEntry(name);
        return new LongIterator() {
            private LongIterator ids = firstEntry == null
                    ? LongIterators.EMPTY_ITERATOR
                    : firstEntry.getValue().iterateIdsAfter(name);

            @Override
            public boolean hasNext() {
                return ids.hasNext() || laterLeaves.hasNext();
            }

            @Override
            public long nextLong() {
                if (!ids.hasNext()) {
                    ids = laterLeaves.next().ids.iterator();
                }
                return ids.nextLong();
            }
        };
    }

    /** Adds or replaces a child, and returns the replaced id or 0. */
    long putChild(String name, long id) {
        Map.Entry<String, Leaf> entry = leaves.floorEntry(name);
        Leaf leaf = entry == null ? leaves.computeIfAbsent("", _ -> new Leaf()) : entry.getValue();
        int index = leaf.searchName(name);
        if (index >= 0) {
            return leaf.ids.set(index, id);
        }
        leaf.insertChild(-index - 1, name, id);
        if (leaf.ids.size() > MAX_LEAF_SIZE) {
            Leaf upperLeaf = leaf.splitOffUpperHalf();
            leaves.put(upperLeaf.getName(0), upperLeaf);
        }
        return 0;
    }

    /** Removes a child that is present. */
    void removeChild(String name) {
        Map.Entry<String, Leaf> entry = leaves.floorEntry(name);
        Leaf leaf = entry.getValue();
        int index = leaf.searchName(name);
        leaf.removeChildren(index, index + 1);
        if (leaf.ids.isEmpty()) {
            leaves.remove(entry.getKey());
        }
    }

    private static final class Leaf {
        final LongArrayList ids = new LongArrayList(1);
        private byte[] names = new byte[0];

        /** The offset of each name in {@code names}, and then the end of the last. */
        private final IntArrayList offsets = IntArrayList.of(0);

        /** Returns the index of {@code name}, or its insertion index as {@link java.util.Arrays#binarySearch} encodes it. */
        int searchName(String name) {
            byte[] key = encodeName(name);
            int lowIndex = 0;
            int highIndex = ids.size() - 1;
            while (lowIndex <= highIndex) {
                int index = (lowIndex + highIndex) >>> 1;
                int order = Arrays.compareUnsigned(
                        names, offsets.getInt(index), offsets.getInt(index + 1), key, 0, key.length);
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

        /** CESU-8 sorts as UTF-16 does. For ASCII it equals UTF-8, whose encoder is far faster. */
        private static byte[] encodeName(String name) {
            byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
            return bytes.length == name.length() ? bytes : name.getBytes(CESU_8);
        }

        LongIterator iterateIdsAfter(String name) {
            return ids.listIterator(Math.abs(searchName(name) + 1));
        }

        String getName(int index) {
            int startOffset = offsets.getInt(index);
            return new String(names, startOffset, offsets.getInt(index + 1) - startOffset, CESU_8);
        }

        void insertChild(int index, String name, long id) {
            byte[] key = encodeName(name);
            int offset = offsets.getInt(index);
            names = Bytes.ensureCapacity(names, getEndOffset() + key.length, getEndOffset() / 4);
            System.arraycopy(names, offset, names, offset + key.length, getEndOffset() - offset);
            System.arraycopy(key, 0, names, offset, key.length);
            ids.add(index, id);
            offsets.add(index, offset);
            shiftOffsets(index + 1, key.length);
        }

        void removeChildren(int startIndex, int endIndex) {
            int startOffset = offsets.getInt(startIndex);
            int endOffset = offsets.getInt(endIndex);
            ids.removeElements(startIndex, endIndex);
            System.arraycopy(names, endOffset, names, startOffset, getEndOffset() - endOffset);
            offsets.removeElements(startIndex, endIndex);
            shiftOffsets(startIndex, startOffset - endOffset);
            if (ids.size() <= ids.elements().length / 2) {
                ids.trim();
                names = Arrays.copyOf(names, getEndOffset());
                offsets.trim();
            }
        }

        Leaf splitOffUpperHalf() {
            var upperLeaf = new Leaf();
            int startIndex = ids.size() / 2;
            int startOffset = offsets.getInt(startIndex);
            upperLeaf.ids.addAll(ids.subList(startIndex, ids.size()));
            upperLeaf.names = Arrays.copyOfRange(names, startOffset, getEndOffset());
            upperLeaf.offsets.addAll(offsets.subList(startIndex + 1, offsets.size()));
            upperLeaf.shiftOffsets(1, -startOffset);
            removeChildren(startIndex, ids.size());
            return upperLeaf;
        }

        private int getEndOffset() {
            return offsets.topInt();
        }

        private void shiftOffsets(int startIndex, int distance) {
            int[] elements = offsets.elements();
            for (int index = startIndex; index < offsets.size(); index++) {
                elements[index] += distance;
            }
        }
    }
}
