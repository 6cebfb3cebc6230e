package io.leasefs.mount;

import io.leasefs.client.FileStatus;
import io.leasefs.mount.fuse.ErrnoException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;

/**
 * The files that the kernel knows, with their lookup counts. The kernel forgets a node only under memory pressure, so the least
 * recently used ones without a handle are evicted. A later lookup of such a file yields a new node, because an id is never
 * reused. Files have even node ids. A directory needs no entry: its odd node id contains its inode id. Thread-safe.
 */
final class NodeTable {
    private final int maxIdleNodeCount;
    private final Map<Long, Node> nodesById = new HashMap<>();
    private final Map<Node.Identity, Node> nodesByIdentity = new HashMap<>();
    private final LinkedHashSet<Node> idleNodes = new LinkedHashSet<>();
    private long lastId;

    NodeTable(int maxIdleNodeCount) {
        this.maxIdleNodeCount = maxIdleNodeCount;
    }

    static boolean isDirectoryNode(long nodeId) {
        return nodeId % 2 == 1;
    }

    /** Inode ids are positive, so the result is never the id of the root node. */
    static long toDirectoryNodeId(long directoryId) {
        return 2 * directoryId + 1;
    }

    static long toDirectoryId(long nodeId) {
        return nodeId / 2;
    }

    static ErrnoException createEvictedError(long nodeId) {
        return new ErrnoException(ErrnoException.ESTALE, "node " + nodeId + " was evicted");
    }

    synchronized Node recordLookup(long directoryId, FileStatus status, long requestNanos) {
        Node node = nodesByIdentity.computeIfAbsent(
                Node.Identity.fromStatus(status), _ -> new Node(lastId += 2, directoryId, status, requestNanos));
        nodesById.put(node.id, node);
        node.updateStatus(status, requestNanos);
        node.lookupCount++;
        markUsed(node);
        return node;
    }

    synchronized Node getNode(long id) throws ErrnoException {
        Node node = nodesById.get(id);
        if (node == null) {
            throw createEvictedError(id);
        }
        return node;
    }

    /** Keeps the node of {@code file} until {@link #removeHandle}. Returns false if it has been evicted. */
    synchronized boolean addHandle(OpenFile file) {
        Node node = file.node;
        if (!nodesById.containsKey(node.id)) {
            return false;
        }
        idleNodes.remove(node);
        node.handleCount++;
        if (file.input != null) {
            node.openStreams.add(file.input);
        }
        return true;
    }

    synchronized void removeHandle(OpenFile file) {
        file.node.handleCount--;
        if (file.input != null) {
            file.node.openStreams.remove(file.input);
        }
        markUsed(file.node);
    }

    synchronized void forgetLookups(long id, long lookupCount) {
        Node node = nodesById.get(id);
        if (node != null && (node.lookupCount -= lookupCount) <= 0) {
            removeNode(node);
        }
    }

    private void markUsed(Node node) {
        // A forget can overtake the release of the last handle.
        if (node.handleCount == 0 && nodesById.containsKey(node.id)) {
            idleNodes.addLast(node);
            if (idleNodes.size() > maxIdleNodeCount) {
                removeNode(idleNodes.getFirst());
            }
        }
    }

    private void removeNode(Node node) {
        nodesById.remove(node.id);
        nodesByIdentity.remove(node.identity);
        idleNodes.remove(node);
    }
}
