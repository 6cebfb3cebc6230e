package io.leasefs.metadata.config;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.protocol.Packets;
import java.time.Duration;

/**
 * Cluster policy. It takes effect while this server leads, so every metadata server should have the same values.
 *
 * @param chunkSizeBytes the most bytes that a writer puts in one chunk while it can replace its reserves
 * @param leaseTimeout lease clock time after which a silent session's leases are recovered
 * @param deadServerTimeout lease clock time after which a silent chunk server is declared dead
 * @param partitionHoldTimeout replaces {@code deadServerTimeout} while many servers are silent at once
 * @param replicaSetsPerServer the mean number of replica sets that contain a server, or 0 to place chunks on any servers
 * @param serversPerHeartbeatStep the chunk servers' heartbeat interval grows by its minimum for each so many servers. Only simulations change it
 */
public record MetadataSettings(
        long chunkSizeBytes,
        Duration leaseTimeout,
        Duration deadServerTimeout,
        Duration partitionHoldTimeout,
        TrashSettings trash,
        int replicaSetsPerServer,
        int serversPerHeartbeatStep) {
    /** This is 800 heartbeats per second. journal/report-traffic.md compares other values. */
    public static final int DEFAULT_SERVERS_PER_HEARTBEAT_STEP = 400;

    /** journal/replica-sets.md compares other values. */
    public static final int DEFAULT_REPLICA_SETS_PER_SERVER = 100;

    public static final int MAX_REPLICA_SETS_PER_SERVER = 400;
    public static final long MIN_CHUNK_SIZE_BYTES = 64 << 10;
    public static final long MAX_CHUNK_SIZE_BYTES = Packets.MAX_CHUNK_BYTES;

    public static final MetadataSettings DEFAULT =
            new MetadataSettings(64 << 20, Duration.ofSeconds(30), Duration.ofMinutes(5), Duration.ofMinutes(30));

    public MetadataSettings {
        checkArgument(
                chunkSizeBytes >= MIN_CHUNK_SIZE_BYTES && chunkSizeBytes <= MAX_CHUNK_SIZE_BYTES,
                "chunk size must be between 64KiB and 1GiB, got %s bytes",
                chunkSizeBytes);
        checkTimeout("lease timeout", leaseTimeout);
        checkTimeout("dead server timeout", deadServerTimeout);
        checkTimeout("partition hold timeout", partitionHoldTimeout);
        checkArgument(
                replicaSetsPerServer >= 0 && replicaSetsPerServer <= MAX_REPLICA_SETS_PER_SERVER,
                "replica sets per server must be between 0 and %s, got %s",
                MAX_REPLICA_SETS_PER_SERVER,
                replicaSetsPerServer);
        checkArgument(
                serversPerHeartbeatStep > 0,
                "servers per heartbeat step must be positive, got %s",
                serversPerHeartbeatStep);
    }

    public MetadataSettings(
            long chunkSizeBytes,
            Duration leaseTimeout,
            Duration deadServerTimeout,
            Duration partitionHoldTimeout,
            TrashSettings trash,
            int replicaSetsPerServer) {
        this(
                chunkSizeBytes,
                leaseTimeout,
                deadServerTimeout,
                partitionHoldTimeout,
                trash,
                replicaSetsPerServer,
                DEFAULT_SERVERS_PER_HEARTBEAT_STEP);
    }

    public MetadataSettings(
            long chunkSizeBytes,
            Duration leaseTimeout,
            Duration deadServerTimeout,
            Duration partitionHoldTimeout,
            TrashSettings trash) {
        this(
                chunkSizeBytes,
                leaseTimeout,
                deadServerTimeout,
                partitionHoldTimeout,
                trash,
                DEFAULT_REPLICA_SETS_PER_SERVER);
    }

    public MetadataSettings(
            long chunkSizeBytes, Duration leaseTimeout, Duration deadServerTimeout, Duration partitionHoldTimeout) {
        this(chunkSizeBytes, leaseTimeout, deadServerTimeout, partitionHoldTimeout, TrashSettings.DEFAULT);
    }

    public MetadataSettings withTrash(TrashSettings newTrash) {
        return new MetadataSettings(
                chunkSizeBytes,
                leaseTimeout,
                deadServerTimeout,
                partitionHoldTimeout,
                newTrash,
                replicaSetsPerServer,
                serversPerHeartbeatStep);
    }

    public MetadataSettings withReplicaSetsPerServer(int count) {
        return new MetadataSettings(
                chunkSizeBytes,
                leaseTimeout,
                deadServerTimeout,
                partitionHoldTimeout,
                trash,
                count,
                serversPerHeartbeatStep);
    }

    public MetadataSettings withServersPerHeartbeatStep(int count) {
        return new MetadataSettings(
                chunkSizeBytes,
                leaseTimeout,
                deadServerTimeout,
                partitionHoldTimeout,
                trash,
                replicaSetsPerServer,
                count);
    }

    private static void checkTimeout(String name, Duration timeout) {
        checkArgument(
                timeout.compareTo(Duration.ofSeconds(1)) >= 0 && timeout.compareTo(Duration.ofDays(30)) <= 0,
                "%s must be between 1s and 30d, got %s ms",
                name,
                timeout.toMillis());
    }
}
