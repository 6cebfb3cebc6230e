package io.leasefs.protocol.pipeline;

import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ServerEndpoint;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The peers that a chunk server has failed to reach. The leader stops using such a link, so the server connects
 * again by itself until the peer answers. Confined to one loop.
 */
final class UnreachablePeers {
    private static final int MAX_PEER_COUNT = 16;
    private static final long RETRY_NANOS = Duration.ofSeconds(2).toNanos();

    /** A peer may have left the cluster. If it has not, the next pipeline finds the fault again. */
    private static final long MAX_AGE_NANOS = Duration.ofHours(1).toNanos();

    private record Entry(ServerEndpoint peer, long startNanos) {}

    private final EventLoop loop;
    private final Consumer<ServerEndpoint> connector;

    /** Oldest first. */
    private final Map<String, Entry> entriesByAddress = new LinkedHashMap<>();

    private boolean isRetryScheduled;

    /** {@code connector} opens a connection to a peer unless there is one. */
    UnreachablePeers(EventLoop loop, Consumer<ServerEndpoint> connector) {
        this.loop = loop;
        this.connector = connector;
    }

    void addPeer(ServerEndpoint peer) {
        entriesByAddress.compute(
                peer.getAddress(),
                (address, entry) ->
                        entry != null && entry.peer.equals(peer) ? entry : new Entry(peer, loop.getNanoTime()));
        if (entriesByAddress.size() > MAX_PEER_COUNT) {
            entriesByAddress.remove(entriesByAddress.keySet().iterator().next());
        }
        scheduleRetry();
    }

    void removeAddress(String address) {
        entriesByAddress.remove(address);
    }

    void clear() {
        entriesByAddress.clear();
    }

    List<ServerEndpoint> listPeers() {
        return entriesByAddress.values().stream().map(Entry::peer).toList();
    }

    private void scheduleRetry() {
        if (!isRetryScheduled && !entriesByAddress.isEmpty()) {
            isRetryScheduled = true;
            loop.schedule(RETRY_NANOS, this::retryPeers);
        }
    }

    private void retryPeers() {
        isRetryScheduled = false;
        entriesByAddress.values().removeIf(entry -> loop.getNanoTime() - entry.startNanos > MAX_AGE_NANOS);
        listPeers().forEach(connector);
        scheduleRetry();
    }
}
