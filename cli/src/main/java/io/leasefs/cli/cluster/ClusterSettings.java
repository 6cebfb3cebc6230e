package io.leasefs.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import io.leasefs.cli.node.NodeConfigFiles;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.config.ConfigException;
import io.leasefs.protocol.config.PropertiesFile;
import io.leasefs.protocol.config.Units;
import java.time.Duration;

/**
 * The node counts and policy settings of a {@link LocalCluster}.
 *
 * @param diskCount the data directories of each chunk server
 * @param basePort the first of one consecutive port per node, or 0 for any free range
 * @param zoneCount the nodes of each role are assigned to this many zones in turn, or to none
 */
public record ClusterSettings(
        int metadataServerCount,
        int chunkServerCount,
        int diskCount,
        int basePort,
        MetadataSettings policy,
        int gatewayCount,
        boolean hasTls,
        int zoneCount,
        int ingestServerCount,
        JournalSettings journal) {

    static final String METADATA_SERVERS = "metadata.servers";
    static final String CHUNK_SERVERS = "chunk.servers";
    static final String GATEWAYS = "gateways";
    static final String INGEST_SERVERS = "ingest.servers";
    static final String TLS = "tls";
    static final String ZONES = "zones";
    static final String DISKS = "disks";
    static final String BASE_PORT = "base.port";

    private static final int MAX_CHUNK_SERVER_COUNT = 1000;
    private static final int MAX_GATEWAY_COUNT = 16;
    private static final int MAX_INGEST_SERVER_COUNT = 64;
    private static final int MAX_DISK_COUNT = 64;

    /** Has no gateway and no ingest server. {@code cluster start} adds them. */
    public static final ClusterSettings DEFAULT = new ClusterSettings(
                    3, 6, 1, 0, MetadataSettings.DEFAULT, 0, false, 0, 0, JournalSettings.DEFAULT)
            .withDeadServerTimeout(Duration.ofSeconds(30));

    public ClusterSettings {
        checkArgument(
                metadataServerCount == 1 || metadataServerCount == 3 || metadataServerCount == 5,
                "the number of metadata servers must be 1, 3 or 5, got %s",
                metadataServerCount);
        checkRange("the number of chunk servers", chunkServerCount, Protocols.REPLICA_COUNT, MAX_CHUNK_SERVER_COUNT);
        checkRange("the number of disks", diskCount, 1, MAX_DISK_COUNT);
        checkRange("the number of gateways", gatewayCount, 0, MAX_GATEWAY_COUNT);
        checkRange("the number of zones", zoneCount, 0, chunkServerCount);
        checkRange("the number of ingest servers", ingestServerCount, 0, MAX_INGEST_SERVER_COUNT);
        checkRange("the base port", basePort, 0, 65_536 - metadataServerCount - chunkServerCount - gatewayCount);
    }

    /** Counts the nodes that have a port, which an ingest server does not. */
    public int getNodeCount() {
        return metadataServerCount + chunkServerCount + gatewayCount;
    }

    public ClusterSettings withMetadataServerCount(int count) {
        return new ClusterSettings(
                count,
                chunkServerCount,
                diskCount,
                basePort,
                policy,
                gatewayCount,
                hasTls,
                zoneCount,
                ingestServerCount,
                journal);
    }

    public ClusterSettings withChunkServerCount(int count) {
        return new ClusterSettings(
                metadataServerCount,
                count,
                diskCount,
                basePort,
                policy,
                gatewayCount,
                hasTls,
                zoneCount,
                ingestServerCount,
                journal);
    }

    public ClusterSettings withDiskCount(int count) {
        return new ClusterSettings(
                metadataServerCount,
                chunkServerCount,
                count,
                basePort,
                policy,
                gatewayCount,
                hasTls,
                zoneCount,
                ingestServerCount,
                journal);
    }

    public ClusterSettings withBasePort(int port) {
        return new ClusterSettings(
                metadataServerCount,
                chunkServerCount,
                diskCount,
                port,
                policy,
                gatewayCount,
                hasTls,
                zoneCount,
                ingestServerCount,
                journal);
    }

    public ClusterSettings withChunkSizeBytes(long sizeBytes) {
        return withPolicy(new MetadataSettings(
                sizeBytes,
                policy.leaseTimeout(),
                policy.deadServerTimeout(),
                policy.partitionHoldTimeout(),
                policy.trash()));
    }

    public ClusterSettings withLeaseTimeout(Duration timeout) {
        return withPolicy(new MetadataSettings(
                policy.chunkSizeBytes(),
                timeout,
                policy.deadServerTimeout(),
                policy.partitionHoldTimeout(),
                policy.trash()));
    }

    public ClusterSettings withDeadServerTimeout(Duration timeout) {
        return withPolicy(new MetadataSettings(
                policy.chunkSizeBytes(),
                policy.leaseTimeout(),
                timeout,
                policy.partitionHoldTimeout(),
                policy.trash()));
    }

    public ClusterSettings withTrashPeriod(Duration period) {
        return withPolicy(policy.withTrash(policy.trash().withPeriod(period)));
    }

    public ClusterSettings withPolicy(MetadataSettings newPolicy) {
        return new ClusterSettings(
                metadataServerCount,
                chunkServerCount,
                diskCount,
                basePort,
                newPolicy,
                gatewayCount,
                hasTls,
                zoneCount,
                ingestServerCount,
                journal);
    }

    public ClusterSettings withGatewayCount(int count) {
        return new ClusterSettings(
                metadataServerCount,
                chunkServerCount,
                diskCount,
                basePort,
                policy,
                count,
                hasTls,
                zoneCount,
                ingestServerCount,
                journal);
    }

    public ClusterSettings withIngestServerCount(int count) {
        return new ClusterSettings(
                metadataServerCount,
                chunkServerCount,
                diskCount,
                basePort,
                policy,
                gatewayCount,
                hasTls,
                zoneCount,
                count,
                journal);
    }

    public ClusterSettings withTls(boolean isEnabled) {
        return new ClusterSettings(
                metadataServerCount,
                chunkServerCount,
                diskCount,
                basePort,
                policy,
                gatewayCount,
                isEnabled,
                zoneCount,
                ingestServerCount,
                journal);
    }

    public ClusterSettings withZoneCount(int count) {
        return new ClusterSettings(
                metadataServerCount,
                chunkServerCount,
                diskCount,
                basePort,
                policy,
                gatewayCount,
                hasTls,
                count,
                ingestServerCount,
                journal);
    }

    public ClusterSettings withJournal(JournalSettings newJournal) {
        return new ClusterSettings(
                metadataServerCount,
                chunkServerCount,
                diskCount,
                basePort,
                policy,
                gatewayCount,
                hasTls,
                zoneCount,
                ingestServerCount,
                newJournal);
    }

    static ClusterSettings readFrom(PropertiesFile file) throws ConfigException {
        try {
            return new ClusterSettings(
                    file.getValue(METADATA_SERVERS, Integer::parseInt),
                    file.getValue(CHUNK_SERVERS, Integer::parseInt),
                    file.getValue(DISKS, Integer::parseInt),
                    file.getValue(BASE_PORT, Integer::parseInt),
                    NodeConfigFiles.readMetadataSettings(file),
                    file.getValue(GATEWAYS, Integer::parseInt),
                    file.getValue(TLS, ClusterSettings::parseBoolean),
                    file.getInteger(ZONES, 0),
                    file.getInteger(INGEST_SERVERS, 0),
                    JournalSettings.readFrom(file));
        } catch (IllegalArgumentException error) {
            throw file.createError(error);
        }
    }

    /** Each key is the name of an option of {@code cluster start}, with dots for dashes. */
    ImmutableMap<String, String> toProperties() {
        return ImmutableMap.<String, String>builder()
                .put(METADATA_SERVERS, Integer.toString(metadataServerCount))
                .put(CHUNK_SERVERS, Integer.toString(chunkServerCount))
                .put(GATEWAYS, Integer.toString(gatewayCount))
                .put(INGEST_SERVERS, Integer.toString(ingestServerCount))
                .put(TLS, Boolean.toString(hasTls))
                .put(ZONES, Integer.toString(zoneCount))
                .put(DISKS, Integer.toString(diskCount))
                .put(BASE_PORT, Integer.toString(basePort))
                .putAll(journal.toProperties(""))
                .putAll(toPolicyProperties())
                .buildOrThrow();
    }

    ImmutableMap<String, String> toPolicyProperties() {
        return ImmutableMap.of(
                NodeConfigFiles.CHUNK_SIZE,
                Units.formatSize(policy.chunkSizeBytes()),
                NodeConfigFiles.LEASE_TIMEOUT,
                Units.formatDuration(policy.leaseTimeout()),
                NodeConfigFiles.DEAD_SERVER_TIMEOUT,
                Units.formatDuration(policy.deadServerTimeout()),
                NodeConfigFiles.PARTITION_HOLD_TIMEOUT,
                Units.formatDuration(policy.partitionHoldTimeout()),
                NodeConfigFiles.TRASH_PERIOD,
                Units.formatDuration(policy.trash().period()));
    }

    private static boolean parseBoolean(String text) {
        checkArgument(text.equals("true") || text.equals("false"), "\"%s\" is neither true nor false", text);
        return Boolean.parseBoolean(text);
    }

    private static void checkRange(String name, int value, int minValue, int maxValue) {
        checkArgument(
                value >= minValue && value <= maxValue,
                "%s must be between %s and %s, got %s",
                name,
                minValue,
                maxValue,
                value);
    }
}
