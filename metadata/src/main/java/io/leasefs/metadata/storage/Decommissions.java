package io.leasefs.metadata.storage;

import static io.leasefs.metadata.alert.Alerts.createAlert;
import static io.leasefs.metadata.alert.Alerts.joinNames;

import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.liveness.DomainMaintenance;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ChunkServerStatus.Decommission;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.ServerUsage;

/**
 * Tells chunk servers that the log has decommissioned them, and reports their progress.
 *
 * <p>A decommissioned server ends its write streams, and repair deletes each of its replicas once three other servers
 * are confirmed to hold the chunk. Invariant: a server that refuses writes and is empty on all disks can therefore be removed, and
 * no list of its chunks is needed. An open chunk is sealed by its writer or by recovery, which treat the server as any
 * other.
 */
final class Decommissions {
    private final LeaderScope scope;

    Decommissions(LeaderScope scope) {
        this.scope = scope;
    }

    /** Sends the {@code decommission_id} of a decommission or a maintenance to each server whose heartbeat shows another one. */
    void notifyServers(DomainMaintenance maintenance) {
        for (ServerState server : scope.directory().getServers()) {
            long decommissionId =
                    server.isDecommissioned() ? server.getDecommissionId() : maintenance.getDrainId(server);
            if (server.isResponsive() && server.getUsage().getDecommissionId() != decommissionId) {
                scope.commands().addCommand(server.getStream(), command -> command.setDecommissionId(decommissionId));
            }
        }
    }

    /** Completes the servers that {@code status} already lists, and adds an alert for each decommissioned one. */
    void describeDecommissions(ClusterStatus.Builder status) {
        for (ChunkServerStatus.Builder server : status.getStorageBuilder().getServersBuilderList()) {
            ChunkServerRecord record = scope.state().getChunkServers().findServerByName(server.getName());
            if (record == null || record.getDecommissionId() == 0) {
                continue;
            }
            String name = record.getName();
            if (isDrained(record)) {
                server.setDecommission(Decommission.DRAINED);
                status.addAlerts(createAlert(
                        AlertKind.SERVER_DRAINED,
                        "Decommissioned chunk server " + name + " holds no replica and can be removed.",
                        "Stop it, and run `leasefs admin remove-server " + name + "`."));
            } else if (server.getState() == ChunkServerStatus.State.LIVE && server.getFailedDisksCount() > 0) {
                server.setDecommission(Decommission.DRAINING);
                status.addAlerts(createAlert(
                        AlertKind.SERVER_DRAINING,
                        "Decommissioned chunk server %s holds %d replicas, and its offline disks may hold more: %s."
                                .formatted(name, server.getReplicaCount(), joinNames(server.getFailedDisksList())),
                        "Mount those disks. If one is destroyed, restart the server without its directory."));
            } else {
                server.setDecommission(Decommission.DRAINING);
                status.addAlerts(
                        createAlert(
                                AlertKind.SERVER_DRAINING,
                                server.getState() == ChunkServerStatus.State.LIVE
                                        ? "Decommissioned chunk server %s still holds %d replicas."
                                                .formatted(name, server.getReplicaCount())
                                        : "Decommissioned chunk server " + name
                                                + " is not live, so its progress is unknown.",
                                "Keep it running until it is drained, or run `leasefs admin recommission " + name
                                        + "`. If the other servers are nearly full, add servers or run `leasefs trash empty`."));
            }
        }
    }

    private boolean isDrained(ChunkServerRecord record) {
        ReportStream stream = scope.directory().findResponsiveStream(record.getStorageId());
        if (stream == null || !scope.isLive(stream)) {
            return false;
        }
        ServerUsage usage = stream.getServer().getUsage();
        return usage.getDecommissionId() == record.getDecommissionId()
                && usage.getReplicaCount() == 0
                && usage.getFailedDisksCount() == 0
                && !usage.getHasProvisionalInventory();
    }
}
