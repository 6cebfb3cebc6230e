package io.leasefs.mount;

import io.leasefs.client.AsyncClient;
import io.leasefs.mount.fuse.FuseOperations.Capacity;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ClusterStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The space of the live chunk servers, in bytes of files. A cluster's status is costly, so it is cached. Thread-safe. */
final class ClusterCapacity {
    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(10);

    /** A {@code df} of all file systems must not block while the cluster has no leader. */
    private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(2);

    private final AsyncClient client;
    private volatile Capacity capacity = new Capacity(0, 0, 0);
    private CompletableFuture<Void> refresh = CompletableFuture.completedFuture(null);
    private long refreshStartNanos = System.nanoTime() - REFRESH_INTERVAL.toNanos();

    ClusterCapacity(AsyncClient client) {
        this.client = client;
    }

    /** Returns the previous result if the leader does not answer within {@link #REFRESH_TIMEOUT}. */
    Capacity getCapacity() {
        startRefreshIfDue()
                .copy()
                .orTimeout(REFRESH_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                .exceptionally(_ -> null)
                .join();
        return capacity;
    }

    private synchronized CompletableFuture<Void> startRefreshIfDue() {
        if (refresh.isDone() && System.nanoTime() - refreshStartNanos >= REFRESH_INTERVAL.toNanos()) {
            refreshStartNanos = System.nanoTime();
            refresh = client.getClusterStatus().thenAccept(status -> capacity = sumCapacity(status));
        }
        return refresh;
    }

    private static Capacity sumCapacity(ClusterStatus status) {
        long totalBytes = 0;
        long usedBytes = 0;
        long availableBytes = 0;
        for (ChunkServerStatus server : status.getStorage().getServersList()) {
            if (server.getState() == ChunkServerStatus.State.LIVE) {
                totalBytes += server.getCapacityBytes() / Protocols.REPLICA_COUNT;
                usedBytes += server.getUsedBytes() / Protocols.REPLICA_COUNT;
                availableBytes += server.getAvailableBytes() / Protocols.REPLICA_COUNT;
            }
        }
        return new Capacity(totalBytes, Math.max(0, totalBytes - usedBytes), availableBytes);
    }
}
