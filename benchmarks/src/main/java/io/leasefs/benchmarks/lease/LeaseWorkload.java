package io.leasefs.benchmarks.lease;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * Sessions that each hold the lease of one file in {@code directory}. The first {@code writerCount} flush at a fixed
 * interval, and the others only renew.
 */
public record LeaseWorkload(
        String directory, int writerCount, int idleSessionCount, int flushSizeBytes, long flushIntervalNanos) {
    public LeaseWorkload {
        checkArgument(
                writerCount >= 0 && idleSessionCount >= 0 && writerCount + idleSessionCount > 0,
                "--writers %s and --idle-sessions %s must not be negative, nor both 0",
                writerCount,
                idleSessionCount);
        checkArgument(flushSizeBytes > 0 && flushSizeBytes <= 1 << 20, "--flush-size must be between 1 and 1MiB");
        checkArgument(flushIntervalNanos > 0, "--flush-interval must be positive");
    }

    public int countSessions() {
        return writerCount + idleSessionCount;
    }

    String getPath(int sessionIndex) {
        return directory + "/" + sessionIndex;
    }
}
