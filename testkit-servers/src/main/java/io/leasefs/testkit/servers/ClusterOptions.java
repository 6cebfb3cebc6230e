package io.leasefs.testkit.servers;

import io.leasefs.chunkserver.ChunkServerSettings;
import io.leasefs.chunkserver.store.StoreType;
import io.leasefs.metadata.config.MetadataSettings;
import java.time.Duration;

/**
 * The topology and settings of a {@link SimulatedCluster}.
 *
 * @param diskCount the disks of each chunk server
 * @param failureDomainCount chunk servers are assigned to this many failure domains in turn
 */
public record ClusterOptions(
        int metadataServerCount,
        int chunkServerCount,
        int diskCount,
        int failureDomainCount,
        MetadataSettings metadataSettings,
        ChunkServerSettings chunkServerSettings,
        StoreType storeType) {

    /** Three metadata servers, six chunk servers, 64 KiB chunks, 10 s leases, and servers dead after 30 s. */
    public static final ClusterOptions DEFAULT = new ClusterOptions(
            3,
            6,
            1,
            6,
            new MetadataSettings(64 << 10, Duration.ofSeconds(10), Duration.ofSeconds(30), Duration.ofSeconds(120)),
            ChunkServerSettings.DEFAULT,
            StoreType.LOG);

    public ClusterOptions withServerCounts(int metadataServerCount, int chunkServerCount) {
        return new ClusterOptions(
                metadataServerCount,
                chunkServerCount,
                diskCount,
                chunkServerCount,
                metadataSettings,
                chunkServerSettings,
                storeType);
    }

    public ClusterOptions withLayout(int diskCount, int failureDomainCount) {
        return new ClusterOptions(
                metadataServerCount,
                chunkServerCount,
                diskCount,
                failureDomainCount,
                metadataSettings,
                chunkServerSettings,
                storeType);
    }

    public ClusterOptions withSettings(MetadataSettings metadataSettings, ChunkServerSettings chunkServerSettings) {
        return new ClusterOptions(
                metadataServerCount,
                chunkServerCount,
                diskCount,
                failureDomainCount,
                metadataSettings,
                chunkServerSettings,
                storeType);
    }

    public ClusterOptions withStoreType(StoreType storeType) {
        return new ClusterOptions(
                metadataServerCount,
                chunkServerCount,
                diskCount,
                failureDomainCount,
                metadataSettings,
                chunkServerSettings,
                storeType);
    }
}
