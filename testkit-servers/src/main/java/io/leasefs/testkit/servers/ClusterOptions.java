package io.leasefs.testkit.servers;

import io.leasefs.chunkserver.ChunkServerSettings;
import io.leasefs.metadata.config.MetadataSettings;
import java.time.Duration;

/**
 * The topology and settings of a {@link SimulatedCluster}.
 *
 * @param diskCount the disks of each chunk server
 * @param failureDomainCount chunk servers are assigned to this many failure domains in turn
 * @param zoneCount those domains and the metadata servers are assigned to this many zones in turn, or to none
 * @param hasJournalDisk whether each chunk server has a device for its journals
 */
public record ClusterOptions(
        int metadataServerCount,
        int chunkServerCount,
        int diskCount,
        int failureDomainCount,
        int zoneCount,
        MetadataSettings metadataSettings,
        ChunkServerSettings chunkServerSettings,
        boolean hasJournalDisk) {

    /** Three metadata servers, six chunk servers, 64 KiB chunks, 10 s leases, and servers dead after 30 s. */
    public static final ClusterOptions DEFAULT = new ClusterOptions(
            3,
            6,
            1,
            6,
            0,
            new MetadataSettings(64 << 10, Duration.ofSeconds(10), Duration.ofSeconds(30), Duration.ofSeconds(120)),
            ChunkServerSettings.DEFAULT,
            false);

    public ClusterOptions withServerCounts(int metadataServerCount, int chunkServerCount) {
        return new ClusterOptions(
                metadataServerCount,
                chunkServerCount,
                diskCount,
                chunkServerCount,
                zoneCount,
                metadataSettings,
                chunkServerSettings,
                hasJournalDisk);
    }

    public ClusterOptions withLayout(int diskCount, int failureDomainCount) {
        return new ClusterOptions(
                metadataServerCount,
                chunkServerCount,
                diskCount,
                failureDomainCount,
                zoneCount,
                metadataSettings,
                chunkServerSettings,
                hasJournalDisk);
    }

    public ClusterOptions withZoneCount(int count) {
        return new ClusterOptions(
                metadataServerCount,
                chunkServerCount,
                diskCount,
                failureDomainCount,
                count,
                metadataSettings,
                chunkServerSettings,
                hasJournalDisk);
    }

    /** Returns the {@code failure.domain} of the chunk server at {@code index}. */
    String getFailureDomain(int index) {
        int rackIndex = index % failureDomainCount;
        return (zoneCount == 0 ? "" : getZone(rackIndex) + "/") + "rack-" + (rackIndex + 1);
    }

    /** Returns the zone of the rack or the metadata server at {@code index}. */
    String getZone(int index) {
        return "zone-" + (index % zoneCount + 1);
    }

    public ClusterOptions withSettings(MetadataSettings metadataSettings, ChunkServerSettings chunkServerSettings) {
        return new ClusterOptions(
                metadataServerCount,
                chunkServerCount,
                diskCount,
                failureDomainCount,
                zoneCount,
                metadataSettings,
                chunkServerSettings,
                hasJournalDisk);
    }

    public ClusterOptions withJournalDisk(boolean isPresent) {
        return new ClusterOptions(
                metadataServerCount,
                chunkServerCount,
                diskCount,
                failureDomainCount,
                zoneCount,
                metadataSettings,
                chunkServerSettings,
                isPresent);
    }
}
