package io.leasefs.metadata.storage;

import static io.leasefs.metadata.alert.Alerts.createAlert;
import static io.leasefs.metadata.alert.Alerts.joinNames;

import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ClusterStatus;
import java.util.List;

/** Derives the alerts about disks and space from the chunk servers of a status. */
final class CapacityAlerts {
    private CapacityAlerts() {}

    static void addAlerts(ClusterStatus.Builder status, long chunkSizeBytes) {
        List<ChunkServerStatus> liveServers = status.getStorage().getServersList().stream()
                .filter(server -> server.getState() == ChunkServerStatus.State.LIVE)
                .toList();
        List<String> failedDisks = liveServers.stream()
                .flatMap(server -> server.getFailedDisksList().stream().map(disk -> disk + " of " + server.getName()))
                .toList();
        if (!failedDisks.isEmpty()) {
            status.addAlerts(createAlert(
                    "disk_failed",
                    "These disks are out of service: " + joinNames(failedDisks) + ".",
                    "Their replicas are being replaced. Replace each disk, and restart its server with"
                            + " `leasefs chunk-server --format`."));
        }
        long writableCount = liveServers.stream()
                .filter(server -> server.getAvailableBytes() >= chunkSizeBytes)
                .count();
        if (liveServers.size() >= Protocols.REPLICA_COUNT && writableCount < Protocols.REPLICA_COUNT) {
            status.addAlerts(createAlert(
                    "cluster_full",
                    "%d chunk servers have space for a chunk, and a chunk needs %d."
                            .formatted(writableCount, Protocols.REPLICA_COUNT),
                    "Delete files with `leasefs rm`, or add chunk servers."));
        }
    }
}
