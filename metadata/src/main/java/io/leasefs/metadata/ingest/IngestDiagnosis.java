package io.leasefs.metadata.ingest;

import static io.leasefs.metadata.alert.Alerts.createAlert;
import static io.leasefs.metadata.alert.Alerts.joinNames;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.namespace.IngestTable;
import io.leasefs.metadata.storage.LeaderContext;
import io.leasefs.protocol.FeedDefinitions;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.FeedPage;
import io.leasefs.protocol.wire.FeedStatus;
import io.leasefs.protocol.wire.IngestFeed;
import io.leasefs.protocol.wire.IngestState;
import io.leasefs.protocol.wire.IngestStateCount;
import io.leasefs.protocol.wire.ListFeeds;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Describes the feeds and the ingest servers to an operator. */
public final class IngestDiagnosis {
    private static final int MAX_PAGE_FEED_COUNT = 500;
    private static final long MIN_SUMMARY_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A summary visits every feed, so its lifetime grows with their number: 5 s for 100,000. */
    private static final long SUMMARY_LIFETIME_NANOS_PER_FEED = 50_000;

    /** For this long a second receiver may be starting without an alert. */
    private static final long MAX_STANDBY_START_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final EventLoop loop;
    private final LeaderContext leader;
    private final IngestTable table;
    private final Map<String, IngestMember> membersByName;
    private @Nullable ClusterStatus summary;
    private long summaryExpiryNanoTime;

    IngestDiagnosis(EventLoop loop, LeaderContext leader, IngestTable table, Map<String, IngestMember> membersByName) {
        this.loop = loop;
        this.leader = leader;
        this.table = table;
        this.membersByName = membersByName;
    }

    public FeedPage listFeeds(ListFeeds request) throws LeaseFsException {
        Iterator<IngestFeed> feeds = table.listFeeds(
                        FilePath.parse(request.getPath()), request.getStartAfterDirectory())
                .iterator();
        FeedPage.Builder page = FeedPage.newBuilder();
        while (feeds.hasNext() && page.getFeedsCount() < MAX_PAGE_FEED_COUNT) {
            page.addFeeds(describeFeed(feeds.next()));
        }
        return page.setHasMore(feeds.hasNext()).build();
    }

    /** Describes each feed when the iterator reaches it. Other work may run between two steps, and the term may end. */
    public Iterator<FeedStatus> iterateFeeds() {
        return new AbstractIterator<>() {
            private String lastDirectory = "";

            @Override
            protected @Nullable FeedStatus computeNext() {
                IngestFeed feed = Iterables.getFirst(table.listFeeds(FilePath.ROOT, lastDirectory), null);
                if (feed == null
                        || !membersByName
                                .keySet()
                                .containsAll(feed.getAssignment().getReceiversList())) {
                    return endOfData();
                }
                lastDirectory = feed.getDefinition().getDirectory();
                return describeFeed(feed);
            }
        };
    }

    /** Returns the {@code ingest} status and its {@code alerts}. */
    public ClusterStatus summarizeFeeds() {
        if (summary == null
                || loop.getNanoTime() - summaryExpiryNanoTime >= 0
                || table.getFeeds().isEmpty()) {
            summary = createSummary();
            summaryExpiryNanoTime = loop.getNanoTime()
                    + Math.max(
                            MIN_SUMMARY_LIFETIME_NANOS,
                            SUMMARY_LIFETIME_NANOS_PER_FEED * table.getFeeds().size());
        }
        return summary;
    }

    private ClusterStatus createSummary() {
        ClusterStatus.Builder status = ClusterStatus.newBuilder();
        membersByName.values().forEach(member -> status.getIngestBuilder().addServers(member.describeServer()));
        var directoriesByState = new EnumMap<IngestState, List<String>>(IngestState.class);
        var unprotectedDirectories = new ArrayList<String>();
        for (IngestFeed feed : table.getFeeds()) {
            IngestState state = judgeFeed(feed);
            String directory = feed.getDefinition().getDirectory();
            directoriesByState.computeIfAbsent(state, _ -> new ArrayList<>()).add(directory);
            if (state == IngestState.RECORDING && feed.getDefinition().getReceiverCount() > 1 && !hasStandby(feed)) {
                unprotectedDirectories.add(directory);
            }
        }
        directoriesByState.forEach((state, directories) -> {
            status.getIngestBuilder()
                    .addStates(IngestStateCount.newBuilder().setState(state).setFeedCount(directories.size()));
            Alert alert = createStateAlert(state, joinNames(directories));
            if (alert != null) {
                status.addAlerts(alert);
            }
        });
        if (!unprotectedDirectories.isEmpty()) {
            status.addAlerts(
                    createAlert(
                            AlertKind.INGEST_NO_STANDBY,
                            "These feeds lack a working second receiver in another failure domain: %s."
                                    .formatted(joinNames(unprotectedDirectories)),
                            "Run `leasefs feed show DIRECTORY`. Start an ingest server in another failure domain, or let the camera accept two connections."));
        }
        List<String> failedServerNames = membersByName.values().stream()
                .filter(member -> member.getStatuses().isEmpty()
                        && !member.isStopping
                        && (!member.isLive || member.hasSpoolFault(leader.getLeaseClockNanos())))
                .map(member -> member.name)
                .toList();
        if (!failedServerNames.isEmpty()) {
            status.addAlerts(createAlert(
                    AlertKind.INGEST_SERVER_FAILED,
                    "These ingest servers are silent, or their spools have failed: %s."
                            .formatted(joinNames(failedServerNames)),
                    "Check their logs and spool disks, and restart them."));
        }
        List<String> stalledServerNames = membersByName.values().stream()
                .filter(member -> member.isLive && member.hasStalledDrain)
                .map(member -> member.name)
                .toList();
        if (!stalledServerNames.isEmpty()) {
            status.addAlerts(
                    createAlert(
                            AlertKind.INGEST_SERVER_FAILED,
                            "These ingest servers have been unable to upload an earlier spool for 1 min: %s."
                                    .formatted(joinNames(stalledServerNames)),
                            "The spool may hold the only copy of footage. Check their logs, spool disks and links to the chunk servers."));
        }
        return status.build();
    }

    private static @Nullable Alert createStateAlert(IngestState state, String names) {
        return switch (state) {
            case CAMERA_UNREACHABLE, CAMERA_SILENT, PASSWORD_REFUSED, BAD_STREAM ->
                createAlert(
                        AlertKind.INGEST_CAMERA_FAILED,
                        describeState(state, names),
                        "Run `leasefs feed show DIRECTORY` for the error. Repair the camera, or run `leasefs feed set` or `leasefs feed pause`.");
            case RECORDER_STALLED, RECORDER_FAILED, SPOOL_FULL ->
                createAlert(
                        AlertKind.INGEST_RECORDER_FAILED,
                        describeState(state, names),
                        "Run `leasefs feed show DIRECTORY` for the error and the server, and check that server's log and spool disk.");
            case CLUSTER_SLOW ->
                createAlert(
                        AlertKind.INGEST_CLUSTER_SLOW,
                        describeState(state, names),
                        "Their input waits in the spools. Check the other alerts, and the links to the chunk servers.");
            case UNASSIGNED, SERVER_SILENT ->
                createAlert(
                        AlertKind.INGEST_UNASSIGNED,
                        describeState(state, names),
                        "Start an ingest server, or raise `max.feeds`.");
            case STARTING, RECORDING, STANDBY, PAUSED, UNRECOGNIZED -> null;
        };
    }

    private static String describeState(IngestState state, String names) {
        return "These feeds have the state %s: %s.".formatted(FeedDefinitions.formatState(state), names);
    }

    private FeedStatus describeFeed(IngestFeed feed) {
        String directory = feed.getDefinition().getDirectory();
        FeedStatus.Builder status = FeedStatus.newBuilder()
                .setDefinition(feed.getDefinition().toBuilder().clearSource())
                .setRedactedSource(redactSource(feed))
                .setState(judgeFeed(feed));
        for (String name : feed.getAssignment().getReceiversList()) {
            status.addReceivers(getMember(name).getStatus(directory).toBuilder()
                    .clearDirectory()
                    .clearStoredKeyFrame()
                    .setServerName(name)
                    .setState(judgeReceiver(name, directory)));
        }
        return status.build();
    }

    private static String redactSource(IngestFeed feed) {
        try {
            return FeedDefinitions.parseSource(feed.getDefinition()).toString();
        } catch (LeaseFsException error) {
            throw new IllegalStateException("the log has an invalid source", error);
        }
    }

    private IngestState judgeFeed(IngestFeed feed) {
        if (feed.getDefinition().getIsPaused()) {
            return IngestState.PAUSED;
        }
        if (feed.getAssignment().getReceiversCount() == 0) {
            return IngestState.UNASSIGNED;
        }
        IngestState state = judgeReceiver(
                feed.getAssignment().getReceivers(0), feed.getDefinition().getDirectory());
        return state == IngestState.STANDBY ? IngestState.STARTING : state;
    }

    private IngestState judgeReceiver(String name, String directory) {
        IngestMember member = getMember(name);
        IngestState state = member.getStatus(directory).getState();
        if (!member.isLive) {
            return IngestState.SERVER_SILENT;
        }
        return state == IngestState.UNRECOGNIZED ? IngestState.STARTING : state;
    }

    private boolean hasStandby(IngestFeed feed) {
        List<String> names = feed.getAssignment().getReceiversList();
        IngestMember writer = getMember(names.getFirst());
        String directory = feed.getDefinition().getDirectory();
        long nowNanos = leader.getLeaseClockNanos();
        return names.stream().skip(1).anyMatch(name -> {
            IngestMember member = getMember(name);
            IngestState state = judgeReceiver(name, directory);
            // A trial does not count before it has input, or the alert would end with each attempt.
            boolean isStarting = state == IngestState.STARTING
                    && names.indexOf(name) == 1
                    && !member.isSuspected(nowNanos)
                    && nowNanos - member.getChangeNanos(directory) < MAX_STANDBY_START_NANOS;
            return (state == IngestState.STANDBY || isStarting)
                    && !member.isUploadBlocked
                    && !member.failureDomain.equals(writer.failureDomain);
        });
    }

    private IngestMember getMember(String name) {
        return requireNonNull(membersByName.get(name));
    }
}
