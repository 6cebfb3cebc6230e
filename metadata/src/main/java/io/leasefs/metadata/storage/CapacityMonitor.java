package io.leasefs.metadata.storage;

import static io.leasefs.metadata.alert.Alerts.createAlert;
import static io.leasefs.metadata.alert.Alerts.joinNames;

import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.alert.Alerts;
import io.leasefs.metadata.repair.CopyPriority;
import io.leasefs.metadata.repair.CopyScheduler;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.config.ByteCounts;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.RepairStatus;
import io.leasefs.protocol.wire.ServerUsage;
import io.leasefs.protocol.wire.StorageStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Forecasts a cluster's space: when it will be full, whether repair has enough, and whether the loss of a domain would fit. */
final class CapacityMonitor {
    private static final long SAMPLE_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

    /** A purge for repair frees this much beyond the headroom, so that every server can run its copies. */
    private static final int REPAIR_CHUNKS_PER_DISK = 4;

    /** The space of some servers, in raw bytes. {@code spareBytes} is what they have beyond the headroom. */
    private record DomainSpace(int serverCount, double replicaBytes, double spareBytes) {
        DomainSpace add(DomainSpace other) {
            return new DomainSpace(
                    serverCount + other.serverCount, replicaBytes + other.replicaBytes, spareBytes + other.spareBytes);
        }
    }

    private final LeaderScope scope;
    private final CopyScheduler copies;
    private final ConsumptionHistory history = new ConsumptionHistory();
    private Map<Long, ServerUsage> sampledUsagesByStorageId = Map.of();
    private double sampledExcludedBytes;
    private long nextSampleNanos;

    CapacityMonitor(LeaderScope scope, CopyScheduler copies) {
        this.scope = scope;
        this.copies = copies;
    }

    /** Counts neither repair, which ends by itself, nor the trash, which gives way, nor servers and disks that come and go. */
    void runPeriodicWork() {
        if (scope.getNanos() < nextSampleNanos) {
            return;
        }
        nextSampleNanos = scope.getNanos() + SAMPLE_INTERVAL_NANOS;
        double excludedBytes = (double) copies.getRepairedBytes() + getTrashBytes();
        double consumedBytes = sampledExcludedBytes - excludedBytes;
        Map<Long, ServerUsage> usagesByStorageId = new HashMap<>();
        for (ServerState server : scope.directory().getServers()) {
            ServerUsage usage = server.getUsage();
            ServerUsage previous = sampledUsagesByStorageId.get(server.getStorageId());
            if (previous != null && previous.getCapacityBytes() == usage.getCapacityBytes()) {
                consumedBytes += (double) (usage.getUsedBytes() - previous.getUsedBytes());
            }
            usagesByStorageId.put(server.getStorageId(), usage);
        }
        sampledUsagesByStorageId = usagesByStorageId;
        sampledExcludedBytes = excludedBytes;
        history.addSample(scope.getNanos(), consumedBytes);
    }

    /** See {@link ClusterSpace#repairFraction}. */
    double getRepairFraction() {
        if (copies.getWait() != RepairStatus.Wait.SPACE) {
            return 0;
        }
        double requiredBytes = 0;
        double capacityBytes = 1;
        for (ServerState server : listUsableServers()) {
            requiredBytes += copies.getBudget().computeHeadroomBytes(server, CopyPriority.REPAIR)
                    + (double) scope.directory().getChunkSizeBytes()
                            * REPAIR_CHUNKS_PER_DISK
                            * server.getWorkingDiskCount();
            capacityBytes += (double) server.getUsage().getCapacityBytes();
        }
        return requiredBytes / capacityBytes;
    }

    /** Requires the counters of repair in {@code status}. */
    void describeCapacity(ClusterStatus.Builder status) {
        List<ServerState> servers = listUsableServers();
        StorageStatus.Builder storage = status.getStorageBuilder();
        history.estimateSeconds(copies.getBudget().getUsableBytes() + getTrashBytes())
                .ifPresent(storage::setSecondsUntilFull);
        if (storage.getRepair().getWait() == RepairStatus.Wait.SPACE) {
            status.addAlerts(createAlert(
                    AlertKind.REPAIR_WAITS_FOR_SPACE,
                    "Repair waits for space, because it leaves %s free for live feeds. A chunk whose other holders are dead may use half of that.%s"
                            .formatted(
                                    ByteCounts.formatRounded(storage.getRepair().getHeadroomBytes()),
                                    Alerts.describeTimeUntilFull(storage)),
                    "Restore the dead chunk servers, add servers, shorten retention periods, or delete files."));
        }
        if (copies.isUrgentCopyWaiting()) {
            status.addAlerts(createAlert(
                    AlertKind.LAST_REPLICAS_WAIT_FOR_SPACE,
                    "Chunks with one replica are not copied, because that would leave the live feeds less than %s, which is half of their headroom."
                            .formatted(
                                    ByteCounts.formatRounded(storage.getRepair().getHeadroomBytes() / 2)),
                    "Restore the absent chunk servers, add servers, or delete files."));
        }
        List<String> shortages = listDomainShortages(servers);
        if (!shortages.isEmpty()) {
            status.addAlerts(
                    createAlert(
                            AlertKind.DOMAIN_LOSS_EXCEEDS_SPACE,
                            "After the loss of one of these failure domains, the others could not take all its replicas: "
                                    + joinNames(shortages) + ".",
                            "Add chunk servers, or shorten retention periods. Otherwise such a loss leaves chunks with one or two replicas, and the feeds with half of their headroom or more."));
        }
    }

    /** Describes the domains of all levels whose replicas would not fit elsewhere, the greatest shortage first. */
    private List<String> listDomainShortages(List<ServerState> servers) {
        Map<FailureDomain, DomainSpace> spacesByDomain = new LinkedHashMap<>();
        for (ServerState server : servers) {
            ServerUsage usage = server.getUsage();
            // used_bytes includes the files of other programs.
            double replicaBytes = Math.min(
                    (double) usage.getUsedBytes(),
                    (double) usage.getReplicaCount() * scope.directory().getChunkSizeBytes());
            double spareBytes = (double) usage.getAvailableBytes()
                    - copies.getBudget().computeHeadroomBytes(server, CopyPriority.REPAIR);
            for (int depth = 0; depth <= server.getFailureDomain().getDepth(); depth++) {
                spacesByDomain.merge(
                        server.getFailureDomain().getAncestor(depth),
                        new DomainSpace(1, replicaBytes, spareBytes),
                        DomainSpace::add);
            }
        }
        DomainSpace total = spacesByDomain.getOrDefault(FailureDomain.ROOT, new DomainSpace(0, 0, 0));
        Map<FailureDomain, Double> shortageBytesByDomain = new LinkedHashMap<>();
        spacesByDomain.forEach((domain, space) -> {
            double shortageBytes = space.replicaBytes - (total.spareBytes - space.spareBytes) - getTrashBytes();
            // Fewer remaining servers cannot hold three replicas, however much space they have.
            if (shortageBytes > 0
                    && space.replicaBytes > 0
                    && total.serverCount - space.serverCount >= Protocols.REPLICA_COUNT) {
                shortageBytesByDomain.put(domain, shortageBytes);
            }
        });
        return shortageBytesByDomain.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .map(entry -> "%s (%s short)"
                        .formatted(
                                entry.getKey(),
                                ByteCounts.formatRounded(entry.getValue().longValue())))
                .toList();
    }

    private List<ServerState> listUsableServers() {
        return scope.directory().getServers().stream()
                .filter(ServerState::isUsable)
                .toList();
    }

    private double getTrashBytes() {
        return copies.getBudget().getEvictableBytes();
    }
}
