package io.leasefs.metadata.ingest;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Schedules the additional receivers that test whether a feed's failure is one of its server, such as a cut link to the cameras. For
 * a camera that is really down, the interval doubles.
 */
final class ReceiverTrials {
    private static final long TRIAL_TIMEOUT_NANOS = Duration.ofSeconds(20).toNanos();
    private static final long MIN_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long MAX_INTERVAL_NANOS = Duration.ofMinutes(10).toNanos();

    /** @param server null if no server could take the trial */
    record Trial(@Nullable IngestMember server, long startNanos, long intervalNanos) {
        long getDeadlineNanos() {
            return startNanos + TRIAL_TIMEOUT_NANOS;
        }

        long getNextStartNanos() {
            return startNanos + intervalNanos;
        }
    }

    private final Map<String, Trial> trialsByDirectory = new HashMap<>();

    @Nullable
    Trial findLastTrial(String directory) {
        return trialsByDirectory.get(directory);
    }

    void recordTrial(String directory, @Nullable IngestMember server, long nowNanos) {
        Trial last = trialsByDirectory.get(directory);
        long intervalNanos = last == null || last.server() == null
                ? MIN_INTERVAL_NANOS
                : Math.min(2 * last.intervalNanos(), MAX_INTERVAL_NANOS);
        trialsByDirectory.put(directory, new Trial(server, nowNanos, intervalNanos));
    }

    void forgetFeed(String directory) {
        trialsByDirectory.remove(directory);
    }
}
