package io.leasefs.metadata.storage;

import io.leasefs.metadata.namespace.ChunkServerTable;
import io.leasefs.metadata.report.ServerDirectory;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.Protocols;

/** Decides when the trash must give up space so that recordings can continue. */
final class SpaceShortage {
    /** At the default chunk size this is 512 MiB, or 50 s of writes to a server of the design load. */
    private static final int HEADROOM_CHUNKS_PER_SERVER = 8;

    /** On large disks the headroom also covers the time that compaction takes. */
    private static final double HEADROOM_FRACTION = 0.01;

    private SpaceShortage() {}

    /**
     * Returns the file bytes to purge, or 0 unless the cluster is nearly full. A silent server counts with its last
     * reported space and an unreported one prevents a decision, so that a partition purges nothing.
     */
    static long computeShortageBytes(ChunkServerTable registrations, ServerDirectory directory, long chunkSizeBytes) {
        long serverCount = 0;
        long writableCount = 0;
        double availableBytes = 0;
        double capacityBytes = 0;
        for (ChunkServerRecord registration : registrations.getServers()) {
            if (registration.getIsDead() || registration.getDecommissionId() != 0) {
                continue;
            }
            ServerState server = directory.findServer(registration.getStorageId());
            if (server == null) {
                return 0;
            }
            serverCount++;
            availableBytes += (double) server.getUsage().getAvailableBytes();
            capacityBytes += (double) server.getUsage().getCapacityBytes();
            writableCount += server.getUsage().getAvailableBytes() >= 2 * chunkSizeBytes ? 1 : 0;
        }
        long headroomBytes = serverCount * HEADROOM_CHUNKS_PER_SERVER * chunkSizeBytes;
        boolean isNearlyFull = availableBytes < Math.max((double) headroomBytes, capacityBytes * HEADROOM_FRACTION)
                || writableCount < Protocols.REPLICA_COUNT;
        return isNearlyFull && serverCount >= Protocols.REPLICA_COUNT ? headroomBytes / Protocols.REPLICA_COUNT : 0;
    }
}
