package io.leasefs.metadata.namespace;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * The inode id of each child of a directory, in the order of {@link String#compareTo} of their names.
 *
 * <p>A binary tree costs three cache misses per level: the node, its string and the string's bytes. This is a B+ tree
 * whose nodes pack up to 64 names into one buffer, so the garbage collector has no reference per child to trace either.
 * Nodes are not merged: their arrays shrink, and an empty node is dropped.
 */
public final class DirectoryIndex {
    private static final int MAX_NODE_SIZE = 64;
    private static final int SPLIT_INDEX = MAX_NODE_SIZE / 2;
    private static final Charset CESU_8 = Charset.forName("CESU-8");

    /** Like the index, it is shared by all versions of the directory. */
    final TreeUsage usage = new TreeUsage();

    /** These two belong to {@link TreeHeights}. The parent counts the directory at this height, and the array is sorted. */
    int height = 1;

    long[] subdirectoryHeights = LongArrays.EMPTY_ARRAY;

    private Node root = new Leaf();

    public boolean isEmpty() {
        return root.getNameCount() == 0;
    }

    /** Returns the id of the child with this name, or 0. */
    public long findId(String name) {
        byte[] key = encodeName(name);
        Node node = root;
        while (node instanceof Branch branch) {
            node = branch.children.get(branch.findChildIndex(key));
        }
        int index = node.searchName(key, 0);
        return index < 0 ? 0 : ((Leaf) node).ids[index];
    }

    /** Iterates over the children whose names are above {@code name}. The index must not change meanwhile. */
    public LongIterator iterateIdsAfter(String name) {
        return new IdIterator(encodeName(name));
    }

    /** Adds or replaces a child, and returns the replaced id or 0. */
    long putChild(String name, long id) {
        long replacedId = root.putEntry(encodeName(name), id);
        if (root.getNameCount() > MAX_NODE_SIZE) {
            var newRoot = new Branch();
            newRoot.insertChild(0, root);
            newRoot.insertChild(1, root.splitOffUpperHalf());
            root = newRoot;
        }
        return replacedId;
    }

    /** Removes a child that is present. */
    void removeChild(String name) {
        root.removeEntry(encodeName(name));
        while (root instanceof Branch branch && branch.getNameCount() == 1) {
            root = branch.children.getFirst();
        }
    }

    /** CESU-8 sorts as UTF-16 does. For ASCII it equals UTF-8, whose encoder is far faster. */
    private static byte[] encodeName(String name) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        return bytes.length == name.length() ? bytes : name.getBytes(CESU_8);
    }

    private abstract static sealed class Node extends PackedNames {
        /** Returns the replaced id or 0. The caller splits a node that has grown above {@link #MAX_NODE_SIZE}. */
        abstract long putEntry(byte[] key, long id);

        abstract void removeEntry(byte[] key);

        /** Returns the leaf of the lowest name above {@code key}, or null. */
        abstract @Nullable Leaf findLeafAfter(byte[] key);

        abstract Node splitOffUpperHalf();
    }

    /** Each name is a lower bound of one child, except the first, which no search reads. */
    private static final class Branch extends Node {
        final List<Node> children = new ArrayList<>();

        int findChildIndex(byte[] key) {
            int index = searchName(key, 1);
            return index >= 0 ? index : -index - 2;
        }

        void insertChild(int index, Node child) {
            insertName(index, child.getName(0));
            children.add(index, child);
        }

        @Override
        long putEntry(byte[] key, long id) {
            int index = findChildIndex(key);
            Node child = children.get(index);
            long replacedId = child.putEntry(key, id);
            if (child.getNameCount() > MAX_NODE_SIZE) {
                insertChild(index + 1, child.splitOffUpperHalf());
            }
            return replacedId;
        }

        @Override
        void removeEntry(byte[] key) {
            int index = findChildIndex(key);
            Node child = children.get(index);
            child.removeEntry(key);
            if (child.getNameCount() == 0) {
                removeNames(index, index + 1);
                children.remove(index);
            }
        }

        @Override
        @Nullable
        Leaf findLeafAfter(byte[] key) {
            int index = findChildIndex(key);
            Leaf leaf = children.get(index).findLeafAfter(key);
            return leaf == null && index + 1 < children.size()
                    ? children.get(index + 1).findLeafAfter(key)
                    : leaf;
        }

        @Override
        Branch splitOffUpperHalf() {
            var upperBranch = new Branch();
            List<Node> movedChildren = children.subList(SPLIT_INDEX, children.size());
            upperBranch.children.addAll(movedChildren);
            movedChildren.clear();
            moveNames(SPLIT_INDEX, upperBranch);
            return upperBranch;
        }
    }

    private static final class Leaf extends Node {
        long[] ids = LongArrays.EMPTY_ARRAY;

        int findIndexAfter(byte[] key) {
            return Math.abs(searchName(key, 0) + 1);
        }

        @Override
        long putEntry(byte[] key, long id) {
            int index = searchName(key, 0);
            if (index >= 0) {
                long replacedId = ids[index];
                ids[index] = id;
                return replacedId;
            }
            index = -index - 1;
            ids = Longs.ensureCapacity(ids, getNameCount() + 1, getNameCount() / 4);
            System.arraycopy(ids, index, ids, index + 1, getNameCount() - index);
            ids[index] = id;
            insertName(index, key);
            return 0;
        }

        @Override
        void removeEntry(byte[] key) {
            int index = searchName(key, 0);
            removeNames(index, index + 1);
            System.arraycopy(ids, index + 1, ids, index, getNameCount() - index);
            trimIds();
        }

        @Override
        @Nullable
        Leaf findLeafAfter(byte[] key) {
            return findIndexAfter(key) < getNameCount() ? this : null;
        }

        @Override
        Leaf splitOffUpperHalf() {
            var upperLeaf = new Leaf();
            upperLeaf.ids = Arrays.copyOfRange(ids, SPLIT_INDEX, getNameCount());
            moveNames(SPLIT_INDEX, upperLeaf);
            trimIds();
            return upperLeaf;
        }

        private void trimIds() {
            if (getNameCount() <= ids.length / 2) {
                ids = Arrays.copyOf(ids, getNameCount());
            }
        }
    }

    private final class IdIterator implements LongIterator {
        private @Nullable Leaf leaf;
        private int index;

        IdIterator(byte[] startAfterKey) {
            seekAfter(startAfterKey);
        }

        @Override
        public boolean hasNext() {
            return leaf != null;
        }

        @Override
        public long nextLong() {
            if (leaf == null) {
                throw new NoSuchElementException();
            }
            long id = leaf.ids[index++];
            if (index == leaf.getNameCount()) {
                seekAfter(leaf.getName(index - 1));
            }
            return id;
        }

        private void seekAfter(byte[] key) {
            leaf = root.findLeafAfter(key);
            index = leaf == null ? 0 : leaf.findIndexAfter(key);
        }
    }
}
