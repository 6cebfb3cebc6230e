package io.leasefs.benchmarks.lease;

import io.leasefs.cli.common.Deadline;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.wire.ClusterStatus;
import java.io.IOException;
import java.time.Duration;

/**
 * The timeline of a mass recovery, from polls of the leader's status. Times count from the death of the writers.
 *
 * @param firstExpirySeconds the last poll before any file was in recovery
 * @param settledSeconds the first poll at which every file was closed
 * @param longestRecoverySeconds the longest time between two polls that found no file in recovery, which bounds every
 *     file's time from its expiry to its close
 */
public record RecoveryTimeline(double firstExpirySeconds, double settledSeconds, double longestRecoverySeconds) {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    /** Polls until only {@code survivingSessionCount} sessions remain, and no file is in recovery. */
    static RecoveryTimeline observeRecovery(
            LeaseFsClient client, long deathNanos, int fileCount, long survivingSessionCount, RecoveryFaults faults)
            throws IOException {
        var deadline = new Deadline(TIMEOUT);
        double firstExpirySeconds = 0;
        double lastIdleSeconds = 0;
        double longestRecoverySeconds = 0;
        boolean isInterrupted = false;
        while (true) {
            double pollSeconds = (System.nanoTime() - deathNanos) / 1e9;
            ClusterStatus status = client.getClusterStatus();
            double responseSeconds = (System.nanoTime() - deathNanos) / 1e9;
            long openCount = Math.max(0, status.getSessionCount() - survivingSessionCount)
                    + status.getStorage().getRecoveringFileCount();
            if (status.getStorage().getRecoveringFileCount() == 0) {
                firstExpirySeconds = openCount >= fileCount ? pollSeconds : firstExpirySeconds;
                longestRecoverySeconds = Math.max(longestRecoverySeconds, responseSeconds - lastIdleSeconds);
                lastIdleSeconds = pollSeconds;
            }
            // A moment at which files are in recovery is preferred, but a small run may have none between two polls.
            long interruptionCount = (status.getStorage().getRecoveringFileCount() > 0 ? 2L : 1L) * fileCount / 3;
            if (!isInterrupted && openCount <= interruptionCount) {
                isInterrupted = true;
                System.err.printf(
                        "%d files are open, and %d of them in recovery%n",
                        openCount, status.getStorage().getRecoveringFileCount());
                faults.interruptRecovery(status.getServer().getAddress());
            }
            if (openCount == 0) {
                return new RecoveryTimeline(firstExpirySeconds, responseSeconds, longestRecoverySeconds);
            }
            deadline.waitForNextPoll(openCount + " files are still open");
        }
    }
}
