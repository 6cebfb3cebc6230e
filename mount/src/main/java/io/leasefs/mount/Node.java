package io.leasefs.mount;

import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsInputStream;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A directory, a live file, or a closed file at one length, for as long as the kernel refers to it. */
final class Node {
    /**
     * What distinguishes nodes. The kernel has one page cache and one length per node, so a file's successor needs
     * another node. So does a closed file after an append, which keeps every cached page valid forever.
     *
     * @param closedLength {@link #GROWING} for a live file
     */
    record Identity(long inodeId, long closedLength) {
        static final long GROWING = -1;

        static Identity fromStatus(FileStatus status) {
            return new Identity(status.inodeId(), status.isOpen() ? GROWING : status.length());
        }

        boolean isGrowing() {
            return closedLength == GROWING;
        }
    }

    final long id;
    final Identity identity;
    final Set<LeaseFsInputStream> openStreams = ConcurrentHashMap.newKeySet();

    /** The latest status, whose path is where the node was last seen. */
    volatile FileStatus status;

    /** Guarded by the {@link NodeTable}. */
    long lookupCount;

    Node(long id, FileStatus status) {
        this.id = id;
        this.identity = Identity.fromStatus(status);
        this.status = status;
    }

    String getChildPath(String name) {
        return (status.path().equals("/") ? "" : status.path()) + "/" + name;
    }
}
