package io.leasefs.metadata.liveness;

import static io.leasefs.metadata.alert.Alerts.createAlert;
import static io.leasefs.metadata.alert.Alerts.joinNames;

import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.namespace.ChunkServerTable;
import io.leasefs.metadata.placement.Topology;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.LocationSweeper;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.protocol.wire.ServerHello;
import io.leasefs.protocol.wire.ServerUsage;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's view of the chunk servers: registration, liveness, the partition hold and the complete view. */
public final class ServerMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(ServerMonitor.class);

    // A partition is assumed while at least this many servers, and this share of the members, are absent.
    private static final int HOLD_MIN_SERVER_COUNT = 3;
    private static final int HOLD_MIN_PERCENT = 20;

    /**
     * The longest time after which a server counts as absent, and for which a partition hold continues after the
     * servers have returned.
     */
    private static final long MAX_ABSENCE_THRESHOLD_NANOS = 5_000_000_000L;

    private static final long MIN_STABILITY_PERIOD_NANOS = 10_000_000_000L;

    /** A check visits every server and delays edits meanwhile, so a large cluster is checked less often. */
    private static final long CHECK_INTERVAL_NANOS_PER_SERVER = 300_000;

    private final LeaderScope scope;
    private final ChunkServerTable registrations;
    private final long deadTimeoutNanos;
    private final long holdTimeoutNanos;
    private final long absenceThresholdNanos;
    private final long startNanos;
    private final Long2LongOpenHashMap lastLiveNanos = new Long2LongOpenHashMap();
    private final StabilityMonitor stability;
    private final LocationSweeper sweeper;

    /** The members that have been live in this term. A report stays in the index until the next one is complete. */
    private final LongSet reportedStorageIds = new LongOpenHashSet();

    private final Set<String> namesWithPendingEdit = new HashSet<>();
    private final List<String> duplicateNames = new ArrayList<>();
    private final List<ChunkServerRecord> absentServers = new ArrayList<>();
    private Set<ServerState> unreachableServers = Set.of();
    private long nextCheckNanos;
    private long holdEndNanos;
    private boolean isViewComplete;

    public ServerMonitor(LeaderScope scope, MetadataSettings settings, LocationSweeper sweeper) {
        this.sweeper = sweeper;
        this.scope = scope;
        registrations = scope.state().getChunkServers();
        deadTimeoutNanos = settings.deadServerTimeout().toNanos();
        holdTimeoutNanos =
                Math.max(deadTimeoutNanos, settings.partitionHoldTimeout().toNanos());
        absenceThresholdNanos = Math.min(deadTimeoutNanos / 2, MAX_ABSENCE_THRESHOLD_NANOS);
        stability = new StabilityMonitor(scope, Math.max(deadTimeoutNanos, MIN_STABILITY_PERIOD_NANOS));
        startNanos = scope.getNanos();
    }

    /** Returns whether each member has been live in this term, although not necessarily at the same time. */
    public boolean isViewComplete() {
        return isViewComplete;
    }

    /** Restarts the timeout of a server whose record has changed. */
    public void resetTimeout(long storageId) {
        lastLiveNanos.remove(storageId);
        reportedStorageIds.remove(storageId);
    }

    public void checkServers() {
        if (isViewComplete && scope.getNanos() < nextCheckNanos) {
            return;
        }
        nextCheckNanos = scope.getNanos() + registrations.getServers().size() * CHECK_INTERVAL_NANOS_PER_SERVER;
        duplicateNames.clear();
        scope.directory().getServers().forEach(this::registerServer);
        stability.observeServers();

        long nowNanos = scope.getNanos();
        long memberCount = 0;
        absentServers.clear();
        for (ChunkServerRecord server : registrations.getServers()) {
            if (server.getIsDead()) {
                continue;
            }
            memberCount++;
            if (getState(server) == ChunkServerStatus.State.LIVE) {
                reportedStorageIds.add(server.getStorageId());
                lastLiveNanos.put(server.getStorageId(), nowNanos);
            } else if (!server.hasMaintenance()
                    && nowNanos - lastLiveNanos.computeIfAbsent(server.getStorageId(), _ -> nowNanos)
                            > absenceThresholdNanos) {
                absentServers.add(server);
            }
        }
        markAbsentServers();
        if (!isViewComplete && listUnreportedServers().isEmpty()) {
            LOG.info("The view is complete, with {} chunk servers", memberCount);
            isViewComplete = true;
        }
        long absentCount =
                absentServers.stream().filter(this::suggestsPartition).count();
        if (absentCount >= HOLD_MIN_SERVER_COUNT && absentCount * 100 >= memberCount * HOLD_MIN_PERCENT) {
            // Servers do not return from a partition at the same instant, so the hold outlasts it.
            holdEndNanos = nowNanos + absenceThresholdNanos;
        }
        long timeoutNanos = nowNanos < holdEndNanos ? holdTimeoutNanos : deadTimeoutNanos;
        for (ChunkServerRecord server : absentServers) {
            if (nowNanos - lastLiveNanos.get(server.getStorageId()) > timeoutNanos
                    && proposeOnce(
                            server.getName(), Edit.newBuilder().setDeclareDeadStorageId(server.getStorageId()))) {
                LOG.warn("Declaring chunk server {} dead", server.getName());
            }
        }
    }

    /** Has the chunks sought that are left with one reachable replica. Those that lack a replica are in the repair queue already. */
    private void markAbsentServers() {
        Set<Long> absentIds =
                absentServers.stream().map(ChunkServerRecord::getStorageId).collect(Collectors.toSet());
        scope.directory().getServers().forEach(server -> server.setAbsent(absentIds.contains(server.getStorageId())));
        Set<ServerState> servers = scope.directory().getServers().stream()
                .filter(ServerState::isUnreachable)
                .collect(Collectors.toSet());
        if (servers.size() >= Protocols.REPLICA_COUNT - 1
                && !absentIds.isEmpty()
                && !unreachableServers.containsAll(servers)) {
            sweeper.requestSweep();
        }
        unreachableServers = servers;
    }

    /** A flapping server counts only once it stays away, which is still before any server of a partition is declared dead. */
    private boolean suggestsPartition(ChunkServerRecord absentServer) {
        return !stability.isFlapping(absentServer.getStorageId())
                || scope.getNanos() - lastLiveNanos.get(absentServer.getStorageId()) > deadTimeoutNanos / 2;
    }

    private List<ChunkServerRecord> listUnreportedServers() {
        return registrations.getServers().stream()
                .filter(server -> !server.getIsDead() && !reportedStorageIds.contains(server.getStorageId()))
                .toList();
    }

    public ChunkServerStatus.State getState(ChunkServerRecord server) {
        if (server.getIsDead()) {
            return ChunkServerStatus.State.DEAD;
        }
        ReportStream stream = scope.directory().findResponsiveStream(server.getStorageId());
        if (stream == null) {
            return ChunkServerStatus.State.SILENT;
        }
        return scope.isLive(stream) ? ChunkServerStatus.State.LIVE : ChunkServerStatus.State.REPORTING;
    }

    public void describeServers(ClusterStatus.Builder status) {
        registrations.getServers().stream()
                .sorted(Comparator.comparing(ChunkServerRecord::getName))
                .forEach(server -> status.getStorageBuilder().addServers(describeServer(server)));
        stability.describeStability(status);
        List<String> awaitedNames =
                absentServers.stream().map(ChunkServerRecord::getName).toList();
        status.getStorageBuilder().setIsViewComplete(isViewComplete);
        String remedy = "Restore those servers, or run `leasefs admin declare-dead` to replace their replicas now.";
        // A server in maintenance is never absent, but a new leader lacks its report all the same.
        List<String> unreportedNames = listUnreportedServers().stream()
                .filter(server -> scope.getNanos() - startNanos > absenceThresholdNanos
                        || (server.hasMaintenance() && getState(server) == ChunkServerStatus.State.SILENT))
                .map(ChunkServerRecord::getName)
                .toList();
        if (!isViewComplete && !unreportedNames.isEmpty()) {
            status.addAlerts(createAlert(
                    AlertKind.VIEW_INCOMPLETE,
                    "Deletion and re-replication wait for the reports of " + joinNames(unreportedNames) + ".",
                    remedy));
        }
        if (scope.getNanos() < holdEndNanos && !awaitedNames.isEmpty()) {
            status.addAlerts(createAlert(
                    AlertKind.PARTITION_SUSPECTED,
                    "Many chunk servers are absent at once, so they are declared dead only after the partition hold"
                            + " timeout: " + joinNames(awaitedNames) + ".",
                    remedy));
        }
        Topology topology = scope.directory().getTopology();
        List<String> mismatchedNames = registrations.getServers().stream()
                .filter(server -> topology.isMismatched(topology.getDomain(server.getStorageId())))
                .map(server -> server.getName() + " (" + server.getFailureDomain() + ")")
                .toList();
        if (!mismatchedNames.isEmpty()) {
            status.addAlerts(
                    createAlert(
                            AlertKind.FAILURE_DOMAIN_MISMATCH,
                            "The failure.domain of these chunk servers does not fit the levels of the others, so they count for no zone: "
                                    + joinNames(mismatchedNames) + ".",
                            "Correct its failure.domain, and restart it. If it is the only server of another site, add a second one there."));
        }
        if (!duplicateNames.isEmpty()) {
            status.addAlerts(createAlert(
                    AlertKind.DUPLICATE_SERVER_NAME,
                    "Several connected chunk servers use each of these names: " + joinNames(duplicateNames) + ".",
                    "Give each chunk server its own name. Until then only the registered one is used."));
        }
    }

    /**
     * Logs a server's record if it is missing or differs. The server must have accepted this term: a registration can
     * remove another storage id, so it must not rest on a delayed message from a server that was since replaced.
     */
    private void registerServer(ServerState server) {
        ReportStream stream = server.getStream();
        ServerHello hello = server.getHello();
        ChunkServerRecord registration = server.getRegistration();
        if (!stream.isResponsive() || !stream.hasAcceptedTerm(scope.term())) {
            return;
        }
        if (registration != null
                && (registration.getIsDead() ? !stream.isReportComplete() : matchesServer(registration, server))) {
            return;
        }
        ChunkServerRecord nameOwner = registrations.findServerByName(hello.getName());
        if (nameOwner != null
                && nameOwner.getStorageId() != server.getStorageId()
                && scope.directory().findResponsiveStream(nameOwner.getStorageId()) != null) {
            duplicateNames.add(hello.getName());
            return;
        }
        ChunkServerRecord.Builder record = ChunkServerRecord.newBuilder()
                .setStorageId(server.getStorageId())
                .setName(hello.getName())
                .setAddress(hello.getEndpoint().getAddress())
                .setFailureDomain(hello.getFailureDomain())
                .setDiskCount(server.getDiskCountToRegister());
        if (proposeOnce(hello.getName(), Edit.newBuilder().setRegisterServer(record))) {
            LOG.info("Registering chunk server {} at {}", record.getName(), record.getAddress());
        }
    }

    private static boolean matchesServer(ChunkServerRecord registration, ServerState server) {
        ServerHello hello = server.getHello();
        return registration.getName().equals(hello.getName())
                && registration.getDiskCount() == server.getDiskCountToRegister()
                && registration.getAddress().equals(hello.getEndpoint().getAddress())
                && registration.getFailureDomain().equals(hello.getFailureDomain());
    }

    /** Proposes an edit unless one is in flight for that server name, and returns whether it did. */
    private boolean proposeOnce(String name, Edit.Builder edit) {
        if (!namesWithPendingEdit.add(name)) {
            return false;
        }
        scope.proposeEdit(edit, _ -> namesWithPendingEdit.remove(name));
        return true;
    }

    private ChunkServerStatus describeServer(ChunkServerRecord record) {
        ServerState server = scope.directory().findServer(record.getStorageId());
        ServerUsage usage = server == null ? ServerUsage.getDefaultInstance() : server.getUsage();
        return ChunkServerStatus.newBuilder()
                .setName(record.getName())
                .setEndpoint(ServerEndpoint.newBuilder()
                        .setStorageId(record.getStorageId())
                        .setAddress(record.getAddress()))
                .setFailureDomain(record.getFailureDomain())
                .setState(getState(record))
                .setCapacityBytes(usage.getCapacityBytes())
                .setUsedBytes(usage.getUsedBytes())
                .setAvailableBytes(usage.getAvailableBytes())
                .setIsFull(server != null && !scope.directory().hasSpace(server))
                .setReplicaCount(usage.getReplicaCount())
                .addAllFailedDisks(usage.getFailedDisksList())
                .addAllHungDisks(usage.getHungDisksList())
                .setHasFailingDisk(usage.getHasFailingDisk())
                .setHasUnverifiedReplicas(usage.getHasUnverifiedReplicas())
                .setJournal(usage.getJournal())
                .setUnmigratedBytes(usage.getUnmigratedBytes())
                .build();
    }
}
