package io.leasefs.metadata.report;

import io.leasefs.protocol.ChunkId;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Remembers which sealed replicas vanished from each server since one of its disks went offline. Repair waits as long
 * for such a disk to return as for a silent server. The answers only delay copies, and never count as replicas.
 */
public final class OfflineDisks {
    /** About 32 MB in all. The chunks beyond it are copied without a delay. */
    private static final int MAX_CHUNK_COUNT = 2_000_000;

    private final long timeoutNanos;
    private final Map<ServerState, LongSet> chunkDigestsByServer = new LinkedHashMap<>();
    /** The servers for whose offline disks an operator has ended the wait. */
    private final Set<ServerState> abandonedServers = new HashSet<>();

    private int chunkCount;

    OfflineDisks(Duration timeout) {
        timeoutNanos = timeout.toNanos();
    }

    /**
     * Returns whether a disk that may return soon held a replica of the chunk. A metadata server that has never seen a disk's
     * replicas, as after a power cut, assumes that of every chunk.
     */
    public boolean isReplicaAwaited(ChunkId chunkId) {
        for (Map.Entry<ServerState, LongSet> entry : chunkDigestsByServer.entrySet()) {
            ServerState server = entry.getKey();
            LongSet digests = entry.getValue();
            if (server.isResponsive()
                    && !abandonedServers.contains(server)
                    && (digests.contains(chunkId.computeDigest())
                            || (digests.isEmpty() && !server.hasReportedAllDisks))) {
                return true;
            }
        }
        return false;
    }

    /** Stops awaiting the disks that are offline now. A later leader waits again, until the timeout. */
    public void endWaits() {
        abandonedServers.addAll(chunkDigestsByServer.keySet());
    }

    /** Returns whether a disk of {@code server} has been offline for less than the timeout. */
    public boolean hasOfflineDisk(ServerState server) {
        return chunkDigestsByServer.containsKey(server);
    }

    /** Returns whether {@link #hasOfflineDisk} holds, and no operator has ended the wait. */
    public boolean isDiskAwaited(ServerState server) {
        return hasOfflineDisk(server) && !abandonedServers.contains(server);
    }

    /** Follows a change of the server's usage. */
    void updateServer(ServerState server) {
        if (!server.usage.hasDiskOfflineNanos()) {
            server.hasReportedAllDisks |= server.getStream().isReportComplete;
            removeServer(server);
        } else if (server.usage.getDiskOfflineNanos() < timeoutNanos) {
            chunkDigestsByServer.computeIfAbsent(server, _ -> new LongOpenHashSet());
        } else {
            removeServer(server);
        }
    }

    void removeServer(ServerState server) {
        abandonedServers.remove(server);
        LongSet digests = chunkDigestsByServer.remove(server);
        chunkCount -= digests == null ? 0 : digests.size();
    }

    /** Records that {@code server} no longer has its sealed replica of the chunk. */
    void recordLoss(ServerState server, ChunkId chunkId) {
        LongSet digests = chunkDigestsByServer.get(server);
        if (digests != null && chunkCount < MAX_CHUNK_COUNT && digests.add(chunkId.computeDigest())) {
            chunkCount++;
        }
    }
}
