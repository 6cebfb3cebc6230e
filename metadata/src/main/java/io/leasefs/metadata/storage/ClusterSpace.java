package io.leasefs.metadata.storage;

import io.leasefs.metadata.namespace.ChunkServerTable;
import io.leasefs.metadata.report.ServerDirectory;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.wire.ServerUsage;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The raw space of the chunk servers in service. A silent server counts with its last report. One without a working disk
 * does not count, because no deletion gives it space.
 *
 * @param writableServerCount the servers that have room for two chunks
 */
public record ClusterSpace(int serverCount, int writableServerCount, double availableBytes, double capacityBytes) {
    /** For this long an offline disk is neither empty nor full. It is well below the time for which a flush waits. */
    private static final long DISK_OUTAGE_GRACE_NANOS = 20_000_000_000L;

    /** Returns null while a server has not reported to this metadata server, or has a disk that just went offline. */
    static @Nullable ClusterSpace measureSpace(
            ChunkServerTable registrations, ServerDirectory directory, long chunkSizeBytes) {
        var usages = new ArrayList<ServerUsage>();
        int writableCount = 0;
        for (ChunkServerRecord registration : registrations.getServers()) {
            if (ChunkServerTable.isInService(registration)) {
                ServerState server = directory.findServer(registration.getStorageId());
                if (server == null
                        || (server.isResponsive()
                                && server.getUsage().hasDiskOfflineNanos()
                                && server.getUsage().getDiskOfflineNanos() < DISK_OUTAGE_GRACE_NANOS)) {
                    return null;
                }
                if (server.getUsage().getCapacityBytes() > 0) {
                    usages.add(server.getUsage());
                    writableCount +=
                            directory.hasSpace(server) && server.getUsage().getAvailableBytes() >= 2 * chunkSizeBytes
                                    ? 1
                                    : 0;
                }
            }
        }
        return new ClusterSpace(
                usages.size(),
                writableCount,
                usages.stream()
                        .mapToDouble(usage -> (double) usage.getAvailableBytes())
                        .sum(),
                usages.stream()
                        .mapToDouble(usage -> (double) usage.getCapacityBytes())
                        .sum());
    }
}
