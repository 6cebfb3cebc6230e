package io.leasefs.metadata.namespace;

import com.google.common.base.Strings;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;

/**
 * Sums a weight of trash entries by original directory and by its ancestors, so that the directory that fills the
 * trash is the one that loses entries. A chain of directories with one child each is a single node, so an entry costs at
 * most two nodes at any depth, and no copy of its path. An update costs O(log n) for each ancestor that has several children.
 */
public final class TrashUsage {
    /** The name of the child that holds a directory's own entries. No path component is empty. */
    private static final String OWN_ENTRIES = "";

    /** A node with its collections and its entries in those of its parent, without the characters of its name. */
    private static final long NODE_BYTES = 300;

    private static final Comparator<Node> WEIGHT_ORDER =
            Comparator.<Node>comparingLong(node -> node.weight).thenComparing(node -> node.name);
    private static final Comparator<TrashEntry> AGE_ORDER = Comparator.comparingLong(TrashEntry::id);

    private final ToLongFunction<TrashEntry> weigher;
    private final Branch root = new Branch("/", 1);
    private long nodeBytes;
    private long entryBytes;

    /** An entry of weight 0 is left out. */
    TrashUsage(ToLongFunction<TrashEntry> weigher) {
        this.weigher = weigher;
    }

    public long getTotalWeight() {
        return root.weight;
    }

    /**
     * Estimates the heap that the counted entries take in addition to their files and directories. They have similar nodes in
     * {@link TrashIndex#getBytes}.
     */
    public long getEntryHeapBytes() {
        return entryBytes + 2 * nodeBytes;
    }

    long getNodeHeapBytes() {
        return nodeBytes;
    }

    /**
     * Returns whether a directory on the way from {@code treePath} down to {@code entry} weighs less than its share.
     * The share of {@code treePath} is {@code treeShare}, and a directory's share is divided equally among its
     * children.
     */
    public boolean isBelowShare(TrashEntry entry, String treePath, long treeShare) {
        String directory = getDirectory(entry);
        int treeLength = treePath.endsWith("/") ? treePath.length() : treePath.length() + 1;
        double share = (double) treeShare;
        for (Node node = root; ; ) {
            int commonLength = node.findCommonLength(directory);
            int childCount = 1;
            Node child = null;
            if (commonLength == node.pathLength && node instanceof Branch branch) {
                childCount = branch.childrenByName.size();
                child = branch.childrenByName.get(branch.getChildName(directory, directory.length()));
            } else if (commonLength == node.pathLength && commonLength == directory.length()) {
                return node.weight < share;
            }
            if (commonLength >= treeLength) {
                if (node.weight < share) {
                    return true;
                }
                share /= childCount + (child == null ? 1 : 0);
            }
            if (child == null) {
                return share >= 1;
            }
            node = child;
        }
    }

    /** Descends to the heaviest child at each level, and returns the id of the oldest entry there, or 0 without one. */
    public long findEntryIdToEvict() {
        Node node = root;
        while (node instanceof Branch branch && !branch.childrenByWeight.isEmpty()) {
            node = branch.childrenByWeight.last();
        }
        return node instanceof Leaf leaf ? leaf.entries.first().id() : 0;
    }

    /** Counts an entry that is not counted. */
    public void addEntry(TrashEntry entry) {
        updateWeights(entry, weigher.applyAsLong(entry));
    }

    /** Stops counting an entry. The trash index expects it to be counted again before the next edit. */
    public void removeEntry(TrashEntry entry) {
        updateWeights(entry, -weigher.applyAsLong(entry));
    }

    private void updateWeights(TrashEntry entry, long delta) {
        if (delta == 0) {
            return;
        }
        entryBytes += Long.signum(delta) * TrashEntry.estimateHeapBytes(entry.name());
        String directory = getDirectory(entry);
        // A node's weight is its key in the parent, so the nodes on the way are detached while it changes.
        Deque<Branch> ancestors = new ArrayDeque<>();
        Node node = root;
        while (node instanceof Branch branch) {
            ancestors.push(branch);
            node = findOrCreateChild(branch, directory);
        }
        TreeSet<TrashEntry> entries = ((Leaf) node).entries;
        if (delta > 0) {
            entries.add(entry);
        } else {
            entries.remove(entry);
        }
        node.path = entries.isEmpty() ? directory : entries.first().name();
        node.weight += delta;
        for (Branch parent : ancestors) {
            parent.weight += delta;
            attachChild(parent, node);
            if (!parent.childrenByWeight.isEmpty()) {
                parent.path = parent.childrenByWeight.first().path;
            }
            node = parent;
        }
    }

    /**
     * Returns the detached child on the way to the entries of {@code directory}. It splits a chain of directories that
     * diverges from the path to {@code directory}.
     */
    private Node findOrCreateChild(Branch parent, String directory) {
        Node child = parent.childrenByName.get(parent.getChildName(directory, directory.length()));
        if (child == null) {
            return new Leaf(directory);
        }
        detachChild(parent, child);
        int commonLength = child.findCommonLength(directory);
        if (commonLength == child.pathLength && (child instanceof Branch || commonLength == directory.length())) {
            return child;
        }
        var branch = new Branch(directory, commonLength);
        branch.weight = child.weight;
        attachChild(branch, child);
        return branch;
    }

    private void detachChild(Branch parent, Node child) {
        parent.childrenByName.remove(child.name);
        parent.childrenByWeight.remove(child);
        nodeBytes -= child.estimateHeapBytes();
    }

    /** Drops a node without weight, and replaces one that has a single child with that child. */
    private void attachChild(Branch parent, Node node) {
        if (node.weight == 0) {
            return;
        }
        Node child = node;
        if (node instanceof Branch branch && branch.childrenByName.size() == 1) {
            child = branch.childrenByWeight.first();
            detachChild(branch, child);
        }
        child.name = parent.getChildName(child.path, child.pathLength);
        parent.childrenByName.put(child.name, child);
        parent.childrenByWeight.add(child);
        nodeBytes += child.estimateHeapBytes();
    }

    private static String getDirectory(TrashEntry entry) {
        return entry.name().substring(0, entry.name().lastIndexOf('/') + 1);
    }

    /** The directory {@code path.substring(0, pathLength)}, which ends with a slash. */
    private abstract static sealed class Node {
        final int pathLength;

        /** Between updates it is the path of a counted entry, so that a node keeps no other string alive. */
        String path;

        /** The first path component below the parent. */
        String name = OWN_ENTRIES;

        long weight;

        Node(String path, int pathLength) {
            this.path = path;
            this.pathLength = pathLength;
        }

        long estimateHeapBytes() {
            return NODE_BYTES + 2L * name.length();
        }

        /** Returns the path length of the deepest directory that contains both this one and {@code directory}. */
        int findCommonLength(String directory) {
            if (path.regionMatches(0, directory, 0, pathLength)) {
                return pathLength;
            }
            return Strings.commonPrefix(path, directory).lastIndexOf('/') + 1;
        }
    }

    /** The own entries of a directory. */
    private static final class Leaf extends Node {
        final TreeSet<TrashEntry> entries = new TreeSet<>(AGE_ORDER);

        Leaf(String directory) {
            super(directory, directory.length());
        }
    }

    /** The root, or a directory with several children. */
    private static final class Branch extends Node {
        final Map<String, Node> childrenByName = new TreeMap<>();
        final TreeSet<Node> childrenByWeight = new TreeSet<>(WEIGHT_ORDER);

        Branch(String path, int pathLength) {
            super(path, pathLength);
        }

        /** The first {@code directoryLength} characters of {@code descendantPath} must be this directory or one below it. */
        String getChildName(String descendantPath, int directoryLength) {
            return directoryLength == pathLength
                    ? OWN_ENTRIES
                    : descendantPath.substring(pathLength, descendantPath.indexOf('/', pathLength));
        }
    }
}
