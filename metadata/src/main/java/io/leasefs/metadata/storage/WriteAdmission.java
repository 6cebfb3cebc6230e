package io.leasefs.metadata.storage;

import static io.leasefs.metadata.alert.Alerts.createAlert;
import static io.leasefs.metadata.alert.Alerts.joinNames;

import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.repair.SpaceBudget;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.config.ByteCounts;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FeedLoad;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Refuses the writers that would take the disk time or the space of the running feeds. It never refuses a feed that is running. */
final class WriteAdmission {
    /** The share of the headroom for {@link FirstSegments}. */
    private static final double FIRST_SEGMENT_SHARE = 0.25;

    private final LeaderScope scope;
    private final RecordingClassifier recordings;
    private final SpaceBudget budget;
    private final BooleanSupplier canDeleteReplicas;
    private List<ServerState> overloadedServers = List.of();
    private int usableServerCount;
    private long feedBytesPerSecond;
    private long excessBytesPerSecond;

    WriteAdmission(
            LeaderScope scope, RecordingClassifier recordings, SpaceBudget budget, BooleanSupplier canDeleteReplicas) {
        this.canDeleteReplicas = canDeleteReplicas;
        this.scope = scope;
        this.recordings = recordings;
        this.budget = budget;
    }

    /** Visits every server. */
    void runPeriodicWork() {
        List<ServerState> servers = scope.directory().getServers().stream()
                .filter(ServerState::isUsable)
                .toList();
        usableServerCount = servers.size();
        overloadedServers = servers.stream().filter(ServerState::isOverloaded).toList();
        feedBytesPerSecond = 0;
        excessBytesPerSecond = 0;
        for (ServerState server : servers) {
            FeedLoad load = server.getUsage().getFeedLoad();
            feedBytesPerSecond += load.getBytesPerSecond() / Protocols.REPLICA_COUNT;
            excessBytesPerSecond += load.getExcessBytesPerSecond() / Protocols.REPLICA_COUNT;
        }
        if (feedBytesPerSecond > 0) {
            recordings.recordFeedActivity(scope.getNanos());
        }
        if (!isHeadroomReached(0, 1)) {
            recordings.recordFreeHeadroom();
        }
    }

    void checkAllocation(AllocatePipeline request) throws LeaseFsException {
        if (request.getIsNewLoad() && isOverloaded()) {
            throw LeaseFsException.create(
                    ErrorCode.OVERLOADED, "the cluster is overloaded, and takes no new writers: %s", describeLoad());
        }
        // The trash counts as free, because it is purged when the feeds need its space.
        double share = getExcludedShare(request);
        if (share > 0 && isHeadroomReached(budget.getEvictableBytes(), share) && !tryAdmitFirstSegment(request)) {
            throw LeaseFsException.create(
                    ErrorCode.NO_SPACE,
                    "the last %s of the cluster's space are kept for live feeds",
                    ByteCounts.formatRounded((long) (share * budget.getHeadroomBytes())));
        }
        if (request.getIsBulk()
                && !canDeleteReplicas.getAsBoolean()
                && isHeadroomReached(0, 1)
                && !tryAdmitFirstSegment(request)) {
            throw LeaseFsException.create(
                    ErrorCode.NOT_ENOUGH_SERVERS,
                    "the remaining space is kept for live feeds, and the trash frees none until all chunk servers have reported");
        }
    }

    void addAlerts(ClusterStatus.Builder status) {
        if (!overloadedServers.isEmpty()) {
            List<String> names = overloadedServers.stream()
                    .map(server -> server.getHello().getName())
                    .toList();
            boolean hasSmallJournal = overloadedServers.stream()
                    .anyMatch(server -> server.getUsage().getFeedLoad().getHasSmallJournal());
            status.addAlerts(createAlert(
                    isOverloaded() ? AlertKind.CLUSTER_OVERLOADED : AlertKind.SERVER_OVERLOADED,
                    "The newest feeds fall behind on %s: %s.%s"
                            .formatted(
                                    joinNames(names),
                                    describeLoad(),
                                    isOverloaded() ? " New writers are refused, unless they are named feeds." : ""),
                    hasSmallJournal
                            ? "The journals limit the disks. Raise journal.size, stop the newest feeds, or add disks."
                            : "Stop the newest feeds, add disks, or put the journals on SSDs."));
        }
    }

    /** While most servers have room, the placement avoids the others. */
    private boolean isOverloaded() {
        int otherCount = usableServerCount - overloadedServers.size();
        return !overloadedServers.isEmpty() && otherCount < Math.max(Protocols.REPLICA_COUNT, overloadedServers.size());
    }

    /**
     * Returns the share of the headroom that the writer must leave. An input that may be a camera or a copy leaves up to half, in
     * proportion to its rate, so the fastest is refused first and the slower feeds go on. In a full cluster the allocation answers it, as
     * it does any recording, which then waits while the trash frees space.
     */
    private double getExcludedShare(AllocatePipeline request) {
        if (request.getIsBulk()) {
            return 1;
        }
        double rate = (double) Integer.toUnsignedLong(request.getUnnamedInputBytesPerSecond());
        return scope.directory().getPlacer().canPlacePipeline()
                ? Math.min(1, rate / Protocols.MAX_FEED_BYTES_PER_SECOND) / 2
                : 0;
    }

    private boolean tryAdmitFirstSegment(AllocatePipeline request) {
        return recordings.tryAdmitFirstSegment(
                request.getLease().getFileId(),
                budget.getHeadroomBytes() * FIRST_SEGMENT_SHARE,
                scope.directory().getChunkSizeBytes(),
                scope.getNanos());
    }

    private boolean isHeadroomReached(double trashBytes, double share) {
        return recordings.hasRecentFeed(scope.getNanos())
                && usableServerCount >= Protocols.REPLICA_COUNT
                && budget.getUsableBytes() + trashBytes < share * budget.getHeadroomBytes();
    }

    private String describeLoad() {
        return "feeds write %s/s, of which %s/s exceed what the disks of %d of %d chunk servers sustain"
                .formatted(
                        ByteCounts.formatRounded(feedBytesPerSecond),
                        ByteCounts.formatRounded(excessBytesPerSecond),
                        overloadedServers.size(),
                        usableServerCount);
    }
}
