package io.leasefs.metadata.liveness;

import static io.leasefs.metadata.alert.Alerts.createAlert;
import static io.leasefs.metadata.alert.Alerts.joinNames;
import static java.util.Objects.requireNonNull;

import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.report.AvailabilityScan;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.LocationSweeper;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.Maintenance;
import io.leasefs.protocol.wire.MaintenanceStatus;
import io.leasefs.protocol.wire.ServerUsage;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares the failure domain that the log has put in maintenance for a restart, and ends an expired maintenance.
 *
 * <p>Its servers get no new replica, and are not declared dead, so their absence starts no repair. One after another
 * they end their write streams, which a writer handles as the failure of one server without a timeout. The domain is
 * ready once none has a stream and each of their chunks has a replica on a responsive server elsewhere.
 */
public final class DomainMaintenance {
    private static final Logger LOG = LoggerFactory.getLogger(DomainMaintenance.class);

    // Draining all servers at once could break a writer's chunk together with all of its reserved ones.
    private static final long MAX_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long MAX_DRAIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final LeaderScope scope;
    private final BooleanSupplier isViewComplete;
    private final LocationSweeper sweeper;
    private final Long2LongOpenHashMap drainNanosByStorageId = new Long2LongOpenHashMap();
    /** The other servers that have responded since the scans began, each with its disk fault count at that time. */
    private final Map<ReportStream, Integer> faultCountsByOutsideStream = new HashMap<>();

    private Maintenance maintenance = Maintenance.getDefaultInstance();
    private long expiryNanos;
    private long nextScanNanos;
    private long dependentChunkCount;
    private @Nullable AvailabilityScan scan;
    private @Nullable TrackedChunkScan trackedScan;

    public DomainMaintenance(LeaderScope scope, BooleanSupplier isViewComplete, LocationSweeper sweeper) {
        this.scope = scope;
        this.isViewComplete = isViewComplete;
        this.sweeper = sweeper;
    }

    /** Returns the {@code decommission_id} that makes {@code server} refuse writes for the maintenance, or 0. */
    public long getDrainId(ServerState server) {
        if (!server.isInMaintenance()) {
            return 0;
        }
        // If no other pipeline is possible, the servers keep their write streams, because the writers could not
        // continue elsewhere.
        boolean isDue = server.getUsage().getDecommissionId() == maintenance.getId()
                || (scope.getNanos() >= drainNanosByStorageId.get(server.getStorageId())
                        && scope.directory().getPlacer().canPlacePipeline());
        return isDue ? maintenance.getId() : 0;
    }

    public void runPeriodicWork() {
        followLog();
        if (maintenance.getId() == 0) {
            return;
        }
        if (scope.getNanos() >= expiryNanos) {
            LOG.warn("The maintenance of failure domain {} has expired", maintenance.getFailureDomain());
            expiryNanos = scope.getNanos() + RETRY_INTERVAL_NANOS;
            scope.proposeEdit(Edit.newBuilder().setEndMaintenanceId(maintenance.getId()), _ -> {});
        }
        if (findDiskProblem().isPresent() || isScanOutdated()) {
            // A scan counts the replicas of a failing disk. If the disk fails, their removal needs time to arrive.
            discardScan();
            nextScanNanos = scope.getNanos() + RETRY_INTERVAL_NANOS;
        }
        if (scan == null && trackedScan != null && trackedScan.isFinished()) {
            // It comes second, because a replica that is sealed meanwhile moves from the tracked ones to the table.
            scan = sweeper.startAvailabilityScan(ServerState::isInMaintenance);
        }
        if (isScanFinished()) {
            dependentChunkCount = countDependentChunks();
        }
        if (isScanFinished() && dependentChunkCount > 0) {
            discardScan();
            nextScanNanos = scope.getNanos() + RETRY_INTERVAL_NANOS;
        }
        if (trackedScan == null
                && scope.getNanos() >= nextScanNanos
                && findPrerequisite().isEmpty()) {
            trackedScan = TrackedChunkScan.startScan(scope);
        }
        if (trackedScan != null && !isScanFinished()) {
            scope.directory().getServers().stream()
                    .filter(server -> server.isResponsive() && server.isMember() && !server.isInMaintenance())
                    .forEach(server ->
                            faultCountsByOutsideStream.putIfAbsent(server.getStream(), server.getDiskFaultCount()));
        }
    }

    /** Follows a report that a replica is removed, stale, corrupt or unsealed, in which case it may be damaged. */
    public void onReplicaLost(ChunkId chunkId) {
        if (trackedScan != null && TrackedChunkScan.isDependent(scope, chunkId)) {
            discardScan();
            nextScanNanos = scope.getNanos() + RETRY_INTERVAL_NANOS;
        }
    }

    public void describeMaintenance(ClusterStatus.Builder status) {
        followLog();
        if (maintenance.getId() == 0) {
            return;
        }
        String obstacle = findPrerequisite().orElseGet(this::describeScan);
        status.getStorageBuilder()
                .setMaintenance(MaintenanceStatus.newBuilder()
                        .setMaintenance(maintenance)
                        .setObstacle(obstacle));
        status.addAlerts(createAlert(
                AlertKind.MAINTENANCE,
                "Failure domain %s is in maintenance for at most %d more seconds. %s."
                        .formatted(
                                maintenance.getFailureDomain(),
                                TimeUnit.NANOSECONDS.toSeconds(expiryNanos - scope.getNanos()),
                                obstacle.isEmpty()
                                        ? "Its chunk servers may be stopped"
                                        : "It is not ready: " + obstacle),
                "When its chunk servers run again, run `leasefs admin maintenance end`."));
    }

    /** Counts the logged duration from now. */
    public void restartDuration() {
        expiryNanos = scope.getNanos() + TimeUnit.SECONDS.toNanos(maintenance.getDurationSeconds());
    }

    /** A new leader starts the duration again, so a failover never shortens it. */
    private void followLog() {
        Maintenance loggedMaintenance = scope.state().getChunkServers().getMaintenance();
        if (loggedMaintenance.equals(maintenance)) {
            return;
        }
        maintenance = loggedMaintenance;
        restartDuration();
        dependentChunkCount = 0;
        discardScan();
        List<ChunkServerRecord> servers = scope.state().getChunkServers().getServers().stream()
                .filter(ChunkServerRecord::hasMaintenance)
                .toList();
        drainNanosByStorageId.clear();
        for (int index = 0; index < servers.size(); index++) {
            long intervalNanos = Math.min(MAX_DRAIN_INTERVAL_NANOS, MAX_DRAIN_NANOS / servers.size());
            drainNanosByStorageId.put(servers.get(index).getStorageId(), scope.getNanos() + index * intervalNanos);
        }
    }

    private boolean isScanFinished() {
        return scan != null && scan.isFinished();
    }

    /** Returns whether a server on which the scans rely has become silent, has reconnected, or has had a disk fault. */
    private boolean isScanOutdated() {
        return faultCountsByOutsideStream.entrySet().stream()
                .anyMatch(entry -> !entry.getKey().isResponsive()
                        || entry.getKey().getServer().getDiskFaultCount() != entry.getValue());
    }

    private long countDependentChunks() {
        return requireNonNull(scan).getDependentChunkCount()
                + requireNonNull(trackedScan).getDependentChunkCount();
    }

    private void discardScan() {
        trackedScan = null;
        faultCountsByOutsideStream.clear();
        if (scan != null) {
            scan.cancelScan();
            scan = null;
        }
    }

    /** Returns what must happen before the location table is complete and stops changing for these servers. */
    private Optional<String> findPrerequisite() {
        if (!isViewComplete.getAsBoolean()) {
            return Optional.of("the leader's view is incomplete");
        }
        if (!scope.directory().getPlacer().canPlacePipeline()) {
            return Optional.of(
                    "fewer than %d other chunk servers can take new chunks".formatted(Protocols.REPLICA_COUNT));
        }
        List<String> writingNames = scope.directory().getServers().stream()
                .filter(server -> server.isInMaintenance() && server.isResponsive())
                .filter(server -> server.getUsage().getDecommissionId() == 0
                        || server.getUsage().getReceivingReplicaCount() > 0)
                .map(server -> server.getHello().getName())
                .toList();
        return writingNames.isEmpty()
                ? findDiskProblem()
                : Optional.of("writers have not left " + joinNames(writingNames));
    }

    private Optional<String> findDiskProblem() {
        return findOtherServers(usage -> usage.getHasFailingDisk() || usage.getHungDisksCount() > 0)
                .map(names -> "a disk is failing or hung on " + names)
                .or(() -> findOtherServers(ServerUsage::getHasUnverifiedReplicas)
                        .map(names -> "open replicas are being verified on " + names));
    }

    private Optional<String> findOtherServers(Predicate<ServerUsage> filter) {
        List<String> names = scope.directory().getServers().stream()
                .filter(server -> server.isResponsive() && server.isMember() && !server.isInMaintenance())
                .filter(server -> filter.test(server.getUsage()))
                .map(server -> server.getHello().getName())
                .toList();
        return names.isEmpty() ? Optional.empty() : Optional.of(joinNames(names));
    }

    private String describeScan() {
        if (scan != null && scan.isFinished() && countDependentChunks() == 0 && !isScanOutdated()) {
            return "";
        }
        return dependentChunkCount > 0
                ? dependentChunkCount + " chunks have no replica on a responsive server in another failure domain"
                : "the leader is checking the replicas of its chunks";
    }
}
