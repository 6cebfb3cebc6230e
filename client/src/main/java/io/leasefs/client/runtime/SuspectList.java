package io.leasefs.client.runtime;

import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.ServerEndpoint;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The chunk servers that recently failed or were late. Thread-safe. The list only affects the order in which replicas
 * are tried.
 *
 * <p>A delay gives points to every server that may have caused it, and more if there is only one. A slow server
 * collects points from every pipeline that crosses it, and the others lose theirs when they next respond.
 */
public final class SuspectList {
    private static final long EXPIRY_NANOS = Duration.ofSeconds(10).toNanos();

    /** The score of a server that has failed. Delays give lower ones. */
    public static final long FAILURE_SCORE = 1L << 32;

    private record Suspicion(long score, long startNanos) {}

    private final LongSupplier clock;

    /** By storage id, oldest first. */
    private final Map<Long, Suspicion> suspicions = new LinkedHashMap<>();

    private volatile boolean isEmpty = true;

    public SuspectList(LongSupplier nanoClock) {
        this.clock = nanoClock;
    }

    /** Records that a server failed or fell silent. Only expiry clears this. */
    public synchronized void recordFailure(long storageId) {
        setScore(storageId, FAILURE_SCORE);
    }

    /** Records that one of {@code servers} is late. */
    public synchronized void recordDelay(List<ServerEndpoint> servers) {
        for (ServerEndpoint server : servers) {
            long score = getScore(List.of(server));
            if (score < FAILURE_SCORE) {
                setScore(server.getStorageId(), score + Math.max(1, Protocols.REPLICA_COUNT / servers.size()));
            }
        }
    }

    /** Records that all of {@code servers} responded in time. */
    public void recordResponse(List<ServerEndpoint> servers) {
        if (isEmpty) {
            return;
        }
        synchronized (this) {
            for (ServerEndpoint server : servers) {
                suspicions.computeIfPresent(
                        server.getStorageId(), (storageId, entry) -> entry.score < FAILURE_SCORE ? null : entry);
            }
            removeExpired();
        }
    }

    /** Returns the highest score among {@code servers}, which is 0 if none is suspected. */
    public long getScore(List<ServerEndpoint> servers) {
        if (isEmpty) {
            return 0;
        }
        synchronized (this) {
            removeExpired();
            long score = 0;
            for (ServerEndpoint server : servers) {
                Suspicion entry = suspicions.get(server.getStorageId());
                score = Math.max(score, entry == null ? 0 : entry.score);
            }
            return score;
        }
    }

    private void setScore(long storageId, long score) {
        suspicions.remove(storageId);
        suspicions.put(storageId, new Suspicion(score, clock.getAsLong()));
        isEmpty = false;
    }

    private void removeExpired() {
        long nowNanos = clock.getAsLong();
        Iterator<Suspicion> entries = suspicions.values().iterator();
        while (entries.hasNext() && nowNanos - entries.next().startNanos > EXPIRY_NANOS) {
            entries.remove();
        }
        isEmpty = suspicions.isEmpty();
    }
}
