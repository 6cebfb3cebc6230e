package io.leasefs.metadata.storage;

import io.leasefs.metadata.namespace.ChunkServerTable;
import io.leasefs.metadata.report.ServerDirectory;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.ServerUsage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The raw space of the chunk servers in service. A silent server counts with its last report, as does a disk at the start
 * of an outage. One without a working disk
 * does not count, because no deletion gives it space. Nor does one in maintenance, because it gets no new chunk.
 *
 * @param writableServerCount the servers that have room for two chunks
 * @param repairFraction the share of the capacity that must be free for a waiting repair to continue, or 0
 * @param deletingSpace the space of the servers that can delete replicas now, or null if all of them can
 */
public record ClusterSpace(
        int serverCount,
        int writableServerCount,
        double availableBytes,
        double capacityBytes,
        double repairFraction,
        @Nullable ClusterSpace deletingSpace) {

    public ClusterSpace(int serverCount, int writableServerCount, double availableBytes, double capacityBytes) {
        this(serverCount, writableServerCount, availableBytes, capacityBytes, 0, null);
    }

    /** Returns the space of the servers whose next reports can show the effect of an eviction. */
    public ClusterSpace getDeletingSpace() {
        return deletingSpace == null ? this : deletingSpace;
    }

    /** Returns null while a server has not reported to this metadata server, or has a disk that just went offline. */
    static @Nullable ClusterSpace measureSpace(
            ChunkServerTable registrations, ServerDirectory directory, long chunkSizeBytes, double repairFraction) {
        var servers = new ArrayList<ServerState>();
        for (ChunkServerRecord registration : registrations.getServers()) {
            if (ChunkServerTable.isInService(registration)) {
                ServerState server = directory.findServer(registration.getStorageId());
                if (server == null
                        || (server.isResponsive()
                                && server.getUsage().hasDiskOfflineNanos()
                                && server.getUsage().getDiskOfflineNanos() < Protocols.DISK_OUTAGE_GRACE.toNanos())) {
                    return null;
                }
                if ((server.hasWorkingDisk() || server.getUsage().getRecentOutageCapacityBytes() > 0)
                        && !server.isInMaintenance()) {
                    servers.add(server);
                }
            }
        }
        List<ServerState> deletingServers = servers.stream()
                .filter(server -> canDeleteReplicas(server, directory))
                .toList();
        return sumSpace(
                servers,
                directory,
                chunkSizeBytes,
                repairFraction,
                deletingServers.size() == servers.size()
                        ? null
                        : sumSpace(deletingServers, directory, chunkSizeBytes, repairFraction, null));
    }

    private static boolean canDeleteReplicas(ServerState server, ServerDirectory directory) {
        ServerUsage usage = server.getUsage();
        // is_hung covers only the disks that have space, so a full server never sets it.
        boolean isHung = usage.getIsHung() || (usage.getAvailableBytes() == 0 && usage.getHungDisksCount() > 0);
        return server.isResponsive() && server.hasWorkingDisk() && !directory.isSuspended(server) && !isHung;
    }

    private static ClusterSpace sumSpace(
            List<ServerState> servers,
            ServerDirectory directory,
            long chunkSizeBytes,
            double repairFraction,
            @Nullable ClusterSpace deletingSpace) {
        int writableCount = 0;
        double availableBytes = 0;
        double capacityBytes = 0;
        for (ServerState server : servers) {
            ServerUsage usage = server.getUsage();
            if ((directory.hasSpace(server) && usage.getAvailableBytes() >= 2 * chunkSizeBytes)
                    || usage.getRecentOutageAvailableBytes() >= 2 * chunkSizeBytes) {
                writableCount++;
            }
            availableBytes += (double) (usage.getAvailableBytes() + usage.getRecentOutageAvailableBytes());
            capacityBytes += (double) (usage.getCapacityBytes() + usage.getRecentOutageCapacityBytes());
        }
        return new ClusterSpace(
                servers.size(), writableCount, availableBytes, capacityBytes, repairFraction, deletingSpace);
    }
}
