package io.leasefs.metadata.namespace;

import com.google.common.base.Strings;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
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
 * most three nodes at any depth. An update costs O(log n) for each ancestor that has several children.
 */
public final class TrashUsage {
    /** The name of the child that holds a directory's own entries. No path component is empty. */
    private static final String OWN_ENTRIES = "";

    private static final Comparator<Node> WEIGHT_ORDER =
            Comparator.<Node>comparingLong(node -> node.weight).thenComparing(node -> node.name);

    private final ToLongFunction<TrashEntry> weigher;
    private final Node root = new Node("/", 1);

    /** An entry of weight 0 is left out. */
    TrashUsage(ToLongFunction<TrashEntry> weigher) {
        this.weigher = weigher;
    }

    public long getTotalWeight() {
        return root.weight;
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
            boolean hasDiverged = commonLength < node.pathLength;
            Node child = hasDiverged ? null : node.childrenByName.get(node.getChildName(directory));
            if (commonLength >= treeLength) {
                if (node.weight < share) {
                    return true;
                }
                share /= (hasDiverged ? 1 : node.childrenByName.size()) + (child == null ? 1 : 0);
            }
            if (child == null) {
                return share >= 1;
            }
            if (child.name.equals(OWN_ENTRIES)) {
                return child.weight < share;
            }
            node = child;
        }
    }

    /** Descends to the heaviest child at each level, and returns the id of the oldest entry there, or 0 without one. */
    public long findEntryIdToEvict() {
        Node node = root;
        while (!node.childrenByWeight.isEmpty()) {
            node = node.childrenByWeight.last();
        }
        return node.entryIds.isEmpty() ? 0 : node.entryIds.firstLong();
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
        String directory = getDirectory(entry);
        // A node's weight is its key in the parent, so the nodes on the way are detached while it changes.
        Deque<Node> ancestors = new ArrayDeque<>();
        Node node = root;
        for (boolean isLeaf = false; !isLeaf; ) {
            ancestors.push(node);
            isLeaf = node.pathLength == directory.length();
            node = node.detachChild(directory);
        }
        if (delta > 0) {
            node.entryIds.add(entry.id());
        } else {
            node.entryIds.remove(entry.id());
        }
        node.weight += delta;
        for (Node parent : ancestors) {
            parent.weight += delta;
            parent.attachChild(node);
            node = parent;
        }
    }

    private static String getDirectory(TrashEntry entry) {
        return entry.name().substring(0, entry.name().lastIndexOf('/') + 1);
    }

    /** The directory {@code path.substring(0, pathLength)}, which ends with a slash, or the own entries of that directory. */
    private static final class Node {
        final String path;
        final int pathLength;
        final Map<String, Node> childrenByName = new TreeMap<>();
        final TreeSet<Node> childrenByWeight = new TreeSet<>(WEIGHT_ORDER);
        final LongAVLTreeSet entryIds = new LongAVLTreeSet();

        /** The first path component below the parent. */
        String name = OWN_ENTRIES;

        long weight;

        Node(String path, int pathLength) {
            this.path = path;
            this.pathLength = pathLength;
        }

        /** Returns the path length of the deepest directory that contains both this one and {@code directory}. */
        int findCommonLength(String directory) {
            if (path.regionMatches(0, directory, 0, pathLength)) {
                return pathLength;
            }
            return Strings.commonPrefix(path, directory).lastIndexOf('/') + 1;
        }

        /** {@code directory} must be this one or a descendant. */
        String getChildName(String directory) {
            return directory.length() == pathLength
                    ? OWN_ENTRIES
                    : directory.substring(pathLength, directory.indexOf('/', pathLength));
        }

        /**
         * Removes or creates the child on the way to the own entries of {@code directory}. It splits a chain of
         * directories that diverges from the path to {@code directory}.
         */
        Node detachChild(String directory) {
            Node child = childrenByName.remove(getChildName(directory));
            if (child == null) {
                return new Node(directory, directory.length());
            }
            childrenByWeight.remove(child);
            int commonLength = child.findCommonLength(directory);
            if (commonLength == child.pathLength) {
                return child;
            }
            var branch = new Node(directory, commonLength);
            branch.weight = child.weight;
            branch.attachChild(child);
            return branch;
        }

        /** Drops a child without weight, and skips one that only leads to a single subdirectory. */
        void attachChild(Node node) {
            if (node.weight == 0) {
                return;
            }
            boolean isChain = node.childrenByName.size() == 1 && !node.childrenByName.containsKey(OWN_ENTRIES);
            Node child = isChain ? node.childrenByWeight.first() : node;
            child.name = child.pathLength == pathLength ? OWN_ENTRIES : getChildName(child.path);
            childrenByName.put(child.name, child);
            childrenByWeight.add(child);
        }
    }
}
