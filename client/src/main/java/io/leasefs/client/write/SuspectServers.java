package io.leasefs.client.write;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/** The chunk servers that the writers of one client avoid, by storage id. Thread-safe, and only ever a hint. */
public final class SuspectServers {
    static final long MAX_AGE_NANOS = Duration.ofSeconds(10).toNanos();

    enum Cause {
        /** The server failed a stream or did not answer a probe. Any answer clears this. */
        CONNECTION,
        /** The server answers, but stores packets late. Only a prompt commit, or its own report, clears this. */
        DISK
    }

    private record Suspicion(Cause cause, long startNanos) {}

    private final LongSupplier clock;
    private final Map<Long, Suspicion> suspicions = new LinkedHashMap<>();
    private volatile boolean isEmpty = true;

    public SuspectServers(LongSupplier nanoClock) {
        this.clock = nanoClock;
    }

    synchronized void addSuspect(long storageId, Cause cause) {
        suspicions.put(storageId, new Suspicion(cause, clock.getAsLong()));
        isEmpty = false;
    }

    /** Clears a suspicion whose cause is {@code refutedCause} or {@code CONNECTION}. */
    void clearSuspect(long storageId, Cause refutedCause) {
        if (!isEmpty) {
            synchronized (this) {
                suspicions.computeIfPresent(
                        storageId, (key, entry) -> entry.cause.compareTo(refutedCause) <= 0 ? null : entry);
            }
        }
    }

    /** Returns the servers that were last suspected at most {@code maxAgeNanos} ago. */
    Set<Long> getSuspectIds(long maxAgeNanos) {
        if (isEmpty) {
            return Set.of();
        }
        synchronized (this) {
            long nowNanos = clock.getAsLong();
            suspicions.values().removeIf(entry -> nowNanos - entry.startNanos > MAX_AGE_NANOS);
            isEmpty = suspicions.isEmpty();
            var storageIds = new LinkedHashSet<Long>();
            suspicions.forEach((storageId, entry) -> {
                if (nowNanos - entry.startNanos <= maxAgeNanos) {
                    storageIds.add(storageId);
                }
            });
            return storageIds;
        }
    }
}
