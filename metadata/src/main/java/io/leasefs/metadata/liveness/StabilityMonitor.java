package io.leasefs.metadata.liveness;

import static io.leasefs.metadata.alert.Alerts.createAlert;
import static io.leasefs.metadata.alert.Alerts.joinNames;

import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ClusterStatus;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.function.Predicate;

/** Finds the chunk servers that flap or are persistently slow, so that placement avoids them and the status names them. */
final class StabilityMonitor {
    private final LeaderScope scope;
    private final long periodNanos;
    private final Long2ObjectOpenHashMap<ServerStability> stabilitiesByStorageId = new Long2ObjectOpenHashMap<>();

    StabilityMonitor(LeaderScope scope, long periodNanos) {
        this.scope = scope;
        this.periodNanos = periodNanos;
    }

    /** The restarts of a maintenance are expected, so they are forgotten. */
    void observeServers() {
        stabilitiesByStorageId.keySet().removeIf((long storageId) -> {
            ChunkServerRecord record = scope.state().getChunkServers().findServer(storageId);
            return record == null || record.hasMaintenance();
        });
        long nowNanos = scope.getNanos();
        for (ChunkServerRecord record : scope.state().getChunkServers().getServers()) {
            ServerState server = scope.directory().findServer(record.getStorageId());
            ReportStream stream = scope.directory().findResponsiveStream(record.getStorageId());
            ServerStability stability = stabilitiesByStorageId.computeIfAbsent(
                    record.getStorageId(), _ -> new ServerStability(periodNanos, nowNanos));
            stability.addObservation(nowNanos, stream, server != null && server.isSlow());
            if (server != null) {
                server.setUnstable(stability.isFlapping() || stability.isPersistentlySlow());
            }
        }
    }

    boolean isFlapping(long storageId) {
        ServerStability stability = stabilitiesByStorageId.get(storageId);
        return stability != null && stability.isFlapping();
    }

    /** Completes the servers that {@code status} already lists, and adds the alerts. */
    void describeStability(ClusterStatus.Builder status) {
        for (ChunkServerStatus.Builder server : status.getStorageBuilder().getServersBuilderList()) {
            ServerStability stability =
                    stabilitiesByStorageId.get(server.getEndpoint().getStorageId());
            if (stability != null && server.getState() != ChunkServerStatus.State.DEAD) {
                server.setIsFlapping(stability.isFlapping()).setIsPersistentlySlow(stability.isPersistentlySlow());
            }
        }
        List<String> flappingNames = listNames(status, ChunkServerStatus::getIsFlapping);
        if (!flappingNames.isEmpty()) {
            status.addAlerts(
                    createAlert(
                            AlertKind.CHUNK_SERVER_FLAPPING,
                            "These chunk servers keep restarting or disconnecting, and get new chunks only for lack of other servers: "
                                    + joinNames(flappingNames) + ".",
                            "Check their logs, power and network. Their replicas still count, until `leasefs admin decommission NAME` moves them."));
        }
        List<String> slowNames = listNames(status, ChunkServerStatus::getIsPersistentlySlow);
        if (!slowNames.isEmpty()) {
            status.addAlerts(createAlert(
                    AlertKind.CHUNK_SERVER_SLOW,
                    "The disks of these chunk servers are persistently slow, so they get new chunks only for lack of other servers: "
                            + joinNames(slowNames) + ".",
                    "Check their disks and their load, or run `leasefs admin decommission NAME`."));
        }
    }

    private static List<String> listNames(ClusterStatus.Builder status, Predicate<ChunkServerStatus> filter) {
        return status.getStorage().getServersList().stream()
                .filter(filter)
                .map(ChunkServerStatus::getName)
                .toList();
    }
}
