package io.leasefs.benchmarks.placement;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.metadata.config.MetadataSettings;

/** The options of {@code bench placement}. */
public record PlacementSettings(
        int serverCount,
        int chunkCount,
        int zoneCount,
        int setsPerServer,
        double growthFraction,
        double failureFraction,
        long moveBytesPerSecond,
        int seed) {
    public PlacementSettings {
        checkArgument(
                serverCount >= 4 && serverCount <= 100_000,
                "--chunk-servers must be between 4 and 100000, got %s",
                serverCount);
        checkArgument(chunkCount >= 1, "--chunks must be positive, got %s", chunkCount);
        long maxChunkCount = Runtime.getRuntime().maxMemory() / 10;
        checkArgument(
                chunkCount <= maxChunkCount,
                "--chunks must be at most %s with this heap; raise -Xmx in LEASEFS_JAVA_OPTIONS",
                maxChunkCount);
        checkArgument(
                zoneCount >= 0 && zoneCount <= serverCount,
                "--zones must be between 0 and --chunk-servers, got %s",
                zoneCount);
        checkArgument(
                setsPerServer >= 0 && setsPerServer <= MetadataSettings.MAX_REPLICA_SETS_PER_SERVER,
                "--replica-sets must be between 0 and %s, got %s",
                MetadataSettings.MAX_REPLICA_SETS_PER_SERVER,
                setsPerServer);
        checkArgument(
                growthFraction >= 0 && growthFraction <= 4, "--growth must be between 0 and 4, got %s", growthFraction);
        checkArgument(
                failureFraction >= 0 && failureFraction <= 1,
                "--failures must be between 0 and 1, got %s",
                failureFraction);
    }
}
