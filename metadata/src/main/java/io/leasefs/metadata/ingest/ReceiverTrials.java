package io.leasefs.metadata.ingest;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The servers on which each feed has failed since it was last healthy, and the schedule of the additional receivers that test
 * whether the failure is one of its server, such as a cut link to the cameras. For a camera that is really down, the interval doubles.
 */
final class ReceiverTrials {
    static final long MIN_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

    private static final long MAX_INTERVAL_NANOS = Duration.ofMinutes(10).toNanos();
    private static final long MAX_UNTRIED_INTERVAL_NANOS =
            Duration.ofSeconds(30).toNanos();
    private static final int IMMEDIATE_TRIAL_COUNT = 3;

    private static final class History {
        final Map<String, Long> attemptNanosByServerName = new HashMap<>();
        int trialCount;
        long startNanos;
        long intervalNanos;
    }

    private final Map<String, History> historiesByDirectory = new HashMap<>();

    /** Returns {@link Long#MIN_VALUE} for a server that is untried. */
    long getAttemptNanos(String directory, IngestMember server) {
        History history = historiesByDirectory.get(directory);
        return history == null
                ? Long.MIN_VALUE
                : history.attemptNanosByServerName.getOrDefault(server.name, Long.MIN_VALUE);
    }

    boolean isUntried(String directory, IngestMember server) {
        return getAttemptNanos(directory, server) == Long.MIN_VALUE;
    }

    /** Returns the earliest time of a trial on {@code server}. */
    long getNextStartNanos(String directory, IngestMember server) {
        History history = getHistory(directory);
        if (!isUntried(directory, server)) {
            return history.startNanos + history.intervalNanos;
        }
        return history.trialCount < IMMEDIATE_TRIAL_COUNT
                ? history.startNanos
                : history.startNanos + Math.min(history.intervalNanos, MAX_UNTRIED_INTERVAL_NANOS);
    }

    void recordAttempt(String directory, IngestMember server, long nowNanos) {
        getHistory(directory).attemptNanosByServerName.put(server.name, nowNanos);
    }

    void recordTrial(String directory, IngestMember server, long nowNanos) {
        recordAttempt(directory, server, nowNanos);
        History history = getHistory(directory);
        history.trialCount++;
        history.startNanos = nowNanos;
        history.intervalNanos = Math.clamp(2 * history.intervalNanos, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    }

    void forgetFeed(String directory) {
        historiesByDirectory.remove(directory);
    }

    private History getHistory(String directory) {
        return historiesByDirectory.computeIfAbsent(directory, _ -> new History());
    }
}
