package io.leasefs.mount;

import static java.util.Objects.requireNonNull;

import io.leasefs.client.FileStatus;
import io.leasefs.mount.fuse.FuseOperations;
import java.util.HashMap;
import java.util.Map;

/** The nodes that the kernel knows, with their lookup counts. An id is never reused. Thread-safe. */
final class NodeTable {
    private final Map<Long, Node> nodesById = new HashMap<>();
    private final Map<Node.Identity, Node> nodesByIdentity = new HashMap<>();
    private long nextId = FuseOperations.ROOT_NODE_ID;

    NodeTable(FileStatus root) {
        recordLookup(root);
    }

    synchronized Node recordLookup(FileStatus status) {
        Node node = nodesByIdentity.computeIfAbsent(Node.Identity.fromStatus(status), _ -> new Node(nextId++, status));
        nodesById.put(node.id, node);
        node.status = status;
        node.lookupCount++;
        return node;
    }

    synchronized Node getNode(long id) {
        return requireNonNull(nodesById.get(id), "the kernel used a node that it has forgotten");
    }

    synchronized void forgetLookups(long id, long lookupCount) {
        Node node = getNode(id);
        node.lookupCount -= lookupCount;
        if (node.lookupCount <= 0 && id != FuseOperations.ROOT_NODE_ID) {
            nodesById.remove(id);
            nodesByIdentity.remove(node.identity);
        }
    }
}
