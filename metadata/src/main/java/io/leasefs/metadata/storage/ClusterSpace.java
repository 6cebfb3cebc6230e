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
    /** Returns null while a server has not reported to this metadata server. */
    static @Nullable ClusterSpace measureSpace(
            ChunkServerTable registrations, ServerDirectory directory, long chunkSizeBytes) {
        var usages = new ArrayList<ServerUsage>();
        for (ChunkServerRecord registration : registrations.getServers()) {
            if (ChunkServerTable.isInService(registration)) {
                ServerState server = directory.findServer(registration.getStorageId());
                if (server == null) {
                    return null;
                }
                if (server.getUsage().getCapacityBytes() > 0) {
                    usages.add(server.getUsage());
                }
            }
        }
        return new ClusterSpace(
                usages.size(),
                (int) usages.stream()
                        .filter(usage -> usage.getAvailableBytes() >= 2 * chunkSizeBytes)
                        .count(),
                usages.stream()
                        .mapToDouble(usage -> (double) usage.getAvailableBytes())
                        .sum(),
                usages.stream()
                        .mapToDouble(usage -> (double) usage.getCapacityBytes())
                        .sum());
    }
}
