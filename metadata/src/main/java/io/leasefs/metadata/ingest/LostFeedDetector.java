package io.leasefs.metadata.ingest;

import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.storage.LeaderContext;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.LostFeeds;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AssignmentVersion;
import io.leasefs.protocol.wire.IngestHeartbeat;
import io.leasefs.protocol.wire.ReceiverStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Logs the feeds that an ingest server got from a lost log, and that this log lacks. The server forgets them with its next assignment,
 * so that assignment waits until the server has reported every feed.
 */
final class LostFeedDetector {
    /** A server repeats each status after 2 s. */
    private static final long REPORT_PERIOD_NANOS = Duration.ofSeconds(3).toNanos();

    private final LeaderContext leader;
    private final MetadataState state;
    private final Map<String, Long> reportEndNanosByServerName = new HashMap<>();

    LostFeedDetector(LeaderContext leader, MetadataState state) {
        this.leader = leader;
        this.state = state;
    }

    int getGeneration() {
        return state.getIdAllocator().getGeneration();
    }

    /** Records the lost feeds of {@code heartbeat}, and returns whether its server must keep its assignment for now. */
    boolean inspectHeartbeat(IngestHeartbeat heartbeat) {
        AssignmentVersion version = heartbeat.getVersion();
        if (version.getTermNonce() == 0
                || version.getGeneration() == getGeneration()
                || state.getLogFormatVersion() < LogFormat.VERSION_9) {
            reportEndNanosByServerName.remove(heartbeat.getServerName());
            return false;
        }
        List<String> directories = heartbeat.getStatusesList().stream()
                .map(ReceiverStatus::getDirectory)
                .filter(directory ->
                        isNormalizedPath(directory) && state.getIngestTable().canAddLostFeed(directory))
                .toList();
        if (!directories.isEmpty()) {
            leader.proposeEdit(
                    Edit.newBuilder()
                            .setRecordLostFeeds(LostFeeds.newBuilder().addAllDirectories(directories))
                            .build(),
                    _ -> {});
        }
        long nowNanos = leader.getLeaseClockNanos();
        return nowNanos
                < reportEndNanosByServerName.computeIfAbsent(
                        heartbeat.getServerName(), _ -> nowNanos + REPORT_PERIOD_NANOS);
    }

    /** {@code feed rm} could name no other directory. */
    private static boolean isNormalizedPath(String directory) {
        try {
            return FilePath.parse(directory).toString().equals(directory);
        } catch (LeaseFsException _) {
            return false;
        }
    }
}
