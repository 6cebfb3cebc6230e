package io.leasefs.metadata.namespace;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;

/**
 * Sums a weight of trash entries by original directory and by its ancestors, so that the directory that fills the
 * trash is the one that loses entries. An update costs O(log n) for each of at most {@link #MAX_DEPTH} levels.
 */
public final class TrashUsage {
    /** Bounds the memory per entry. A deeper directory counts as its ancestor at this depth. */
    private static final int MAX_DEPTH = 6;

    /** The name of the child that holds a directory's own entries. No path component is empty. */
    private static final String OWN_ENTRIES = "";

    private static final Splitter PATH_SPLITTER = Splitter.on('/').omitEmptyStrings();
    private static final Comparator<Node> WEIGHT_ORDER =
            Comparator.<Node>comparingLong(node -> node.weight).thenComparing(node -> node.name);

    private final ToLongFunction<TrashEntry> weigher;
    private final Node root = new Node("/");

    /** An entry of weight 0 is left out. */
    TrashUsage(ToLongFunction<TrashEntry> weigher) {
        this.weigher = weigher;
    }

    public long getTotalWeight() {
        return root.weight;
    }

    /**
     * Returns whether a directory on the way from {@code treePath} down to {@code entry} weighs less than its share. That
     * of {@code treePath} is {@code treeShare}, and a directory's share is divided equally among its children.
     */
    public boolean isBelowShare(TrashEntry entry, String treePath, long treeShare) {
        int treeDepth = Iterables.size(splitPath(treePath));
        double share = (double) treeShare;
        int depth = 0;
        Node node = root;
        for (String name : listNames(entry)) {
            Node child = node.childrenByName.get(name);
            if (depth++ >= treeDepth) {
                if (node.weight < share) {
                    return true;
                }
                share /= node.childrenByName.size() + (child == null ? 1 : 0);
            }
            if (child == null) {
                return share >= 1;
            }
            node = child;
        }
        return node.weight < share;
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
        Node node = root;
        root.weight += delta;
        for (String name : listNames(entry)) {
            node = node.updateChild(name, delta);
        }
        if (delta > 0) {
            node.entryIds.add(entry.id());
        } else {
            node.entryIds.remove(entry.id());
        }
    }

    private static Iterable<String> listNames(TrashEntry entry) {
        return Iterables.concat(
                splitPath(entry.name().substring(0, entry.name().lastIndexOf('/') + 1)), List.of(OWN_ENTRIES));
    }

    private static Iterable<String> splitPath(String directoryPath) {
        return Iterables.limit(PATH_SPLITTER.split(directoryPath), MAX_DEPTH);
    }

    private static final class Node {
        final String name;
        final Map<String, Node> childrenByName = new TreeMap<>();
        final TreeSet<Node> childrenByWeight = new TreeSet<>(WEIGHT_ORDER);
        final LongAVLTreeSet entryIds = new LongAVLTreeSet();
        long weight;

        Node(String name) {
            this.name = name;
        }

        Node updateChild(String childName, long delta) {
            Node child = childrenByName.computeIfAbsent(childName, Node::new);
            childrenByWeight.remove(child);
            child.weight += delta;
            if (child.weight == 0) {
                childrenByName.remove(childName);
            } else {
                childrenByWeight.add(child);
            }
            return child;
        }
    }
}
