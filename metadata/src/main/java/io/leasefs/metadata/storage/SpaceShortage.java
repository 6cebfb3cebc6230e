package io.leasefs.metadata.storage;

import com.google.common.math.LongMath;
import io.leasefs.metadata.namespace.ChunkServerTable;
import io.leasefs.metadata.report.ServerDirectory;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.Protocols;

/** Decides when the trash must give up space so that recordings can continue. */
final class SpaceShortage {
    /** At the default chunk size this is 512 MiB, or 50 s of writes to a server of the design load. */
    private static final int HEADROOM_CHUNKS_PER_SERVER = 8;

    private SpaceShortage() {}

    /**
     * Returns the file bytes to purge, or 0 unless the cluster is nearly full. A silent server counts with its last
     * reported space and an unreported one prevents a decision, so that a partition purges nothing.
     */
    static long computeShortageBytes(ChunkServerTable registrations, ServerDirectory directory, long chunkSizeBytes) {
        long serverCount = 0;
        long writableCount = 0;
        long availableBytes = 0;
        for (ChunkServerRecord registration : registrations.getServers()) {
            if (registration.getIsDead() || registration.getDecommissionId() != 0) {
                continue;
            }
            ServerState server = directory.findServer(registration.getStorageId());
            if (server == null) {
                return 0;
            }
            serverCount++;
            availableBytes =
                    LongMath.saturatedAdd(availableBytes, server.getUsage().getAvailableBytes());
            writableCount += server.getUsage().getAvailableBytes() >= 2 * chunkSizeBytes ? 1 : 0;
        }
        long headroomBytes = serverCount * HEADROOM_CHUNKS_PER_SERVER * chunkSizeBytes;
        boolean isNearlyFull = availableBytes < headroomBytes || writableCount < Protocols.REPLICA_COUNT;
        return isNearlyFull && serverCount >= Protocols.REPLICA_COUNT ? headroomBytes / Protocols.REPLICA_COUNT : 0;
    }
}
