package io.leasefs.metadata.ingest;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.storage.LeaderContext;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.FeedRecord;
import io.leasefs.protocol.wire.IngestFeed;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes a pause or a removal of a feed hold for the servers that still receive it, because they have not heard of it. Their open files
 * are fenced, and they later learn when the feed was stopped. Times are those of the lease clock, for one term.
 */
final class FeedStops {
    /** A server that is not silent has learned of the stop by then. */
    private static final long FENCE_DELAY_NANOS = Duration.ofMillis(2500).toNanos();

    private static final long NOT_STOPPED = Long.MAX_VALUE;
    private static final int MAX_FENCES_PER_TICK = 1000;

    private final LeaderContext leader;
    private final MetadataState state;

    /** By server name and directory: the feeds that a server may not know it has lost, with the times of their stops. */
    private final Table<String, String, Long> stopNanosByReceiver = HashBasedTable.create();

    private final LinkedHashMap<String, Long> fenceNanosByDirectory = new LinkedHashMap<>();

    FeedStops(LeaderContext leader, MetadataState state) {
        this.leader = leader;
        this.state = state;
    }

    void recordChange(String directory, @Nullable IngestFeed before, @Nullable IngestFeed after) {
        List<String> names = after == null ? List.of() : after.getAssignment().getReceiversList();
        for (String name :
                before == null ? List.<String>of() : before.getAssignment().getReceiversList()) {
            if (isActive(before) && !(isActive(after) && names.contains(name))) {
                stopNanosByReceiver.put(name, directory, NOT_STOPPED);
            }
        }
        if (isActive(before) == isActive(after)) {
            return;
        }
        long nowNanos = leader.getLeaseClockNanos();
        stopNanosByReceiver.column(directory).replaceAll((_, _) -> isActive(after) ? NOT_STOPPED : nowNanos);
        fenceNanosByDirectory.remove(directory);
        if (!isActive(after)) {
            fenceNanosByDirectory.put(directory, nowNanos + FENCE_DELAY_NANOS);
        }
    }

    /** The server has its current list of feeds. */
    void recordAcknowledgement(String serverName) {
        stopNanosByReceiver.row(serverName).clear();
    }

    /** Returns, by directory, for how many milliseconds the feeds that the server may still receive have been stopped. */
    Map<String, Long> listStops(String serverName) {
        var millisByDirectory = new LinkedHashMap<String, Long>();
        stopNanosByReceiver.row(serverName).forEach((directory, stopNanos) -> {
            if (stopNanos != NOT_STOPPED) {
                millisByDirectory.put(
                        directory, TimeUnit.NANOSECONDS.toMillis(leader.getLeaseClockNanos() - stopNanos));
            }
        });
        return millisByDirectory;
    }

    /** A server without a leader could otherwise flush to its open files for minutes. */
    void fenceDueFeeds(long nowNanos) {
        for (int count = 0;
                count < MAX_FENCES_PER_TICK
                        && !fenceNanosByDirectory.isEmpty()
                        && fenceNanosByDirectory.firstEntry().getValue() <= nowNanos;
                count++) {
            String directory = fenceNanosByDirectory.pollFirstEntry().getKey();
            FeedRecord feed = state.getFeeds().findFeed(directory);
            if (feed != null
                    && feed.getOpenFileIdsCount() > 0
                    && stopNanosByReceiver.containsColumn(directory)
                    && state.getLogFormatVersion() >= LogFormat.VERSION_9) {
                leader.proposeEdit(
                        Edit.newBuilder().setFenceStoppedFeed(directory).build(), _ -> {});
            }
        }
    }

    private static boolean isActive(@Nullable IngestFeed feed) {
        return feed != null && !feed.getDefinition().getIsPaused();
    }
}
