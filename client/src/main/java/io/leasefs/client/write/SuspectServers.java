package io.leasefs.client.write;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * The chunk servers that the writers of one client avoid, by storage id. Thread-safe. No guarantee depends on this
 * list.
 */
public final class SuspectServers {
    private static final long MAX_AGE_NANOS = Duration.ofSeconds(10).toNanos();

    enum Cause {
        /** The server failed a stream or did not answer a probe. Any answer clears this. */
        CONNECTION,
        /** The server has reported a slow disk. Only a prompt commit, or its next report, clears this. */
        DISK
    }

    private record Suspicion(Cause cause, long startNanos) {}

    private final LongSupplier clock;
    private final Map<Long, Suspicion> suspicions = new ConcurrentHashMap<>();

    public SuspectServers(LongSupplier nanoClock) {
        this.clock = nanoClock;
    }

    void addSuspect(long storageId, Cause cause) {
        suspicions.put(storageId, new Suspicion(cause, clock.getAsLong()));
    }

    /** Clears a suspicion whose cause is {@code maxCause} or {@code CONNECTION}. */
    void clearSuspect(long storageId, Cause maxCause) {
        suspicions.computeIfPresent(storageId, (key, entry) -> entry.cause.compareTo(maxCause) <= 0 ? null : entry);
    }

    void forgetSuspects(long minAgeNanos) {
        suspicions.values().removeIf(entry -> clock.getAsLong() - entry.startNanos > minAgeNanos);
    }

    /** Returns the suspects whose cause is {@code maxCause} or {@code CONNECTION}. */
    Set<Long> getSuspectIds(Cause maxCause) {

        forgetSuspects(MAX_AGE_NANOS);
        var storageIds = new TreeSet<Long>();
        suspicions.forEach((storageId, entry) -> {
            if (entry.cause.compareTo(maxCause) <= 0) {
                storageIds.add(storageId);
            }
        });
        return storageIds;
    }
}
