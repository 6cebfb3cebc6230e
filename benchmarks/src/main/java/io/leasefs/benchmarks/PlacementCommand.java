package io.leasefs.benchmarks;

import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.benchmarks.placement.PlacementBenchmark;
import io.leasefs.benchmarks.placement.PlacementSettings;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.repair.ChunkMover;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command line of {@link PlacementBenchmark}. */
@Command(
        name = "placement",
        description = {
            "Place, repair and move chunks on modelled servers through a year of growth and failures, and print the probability of a loss.",
            "It needs 8 bytes of heap and a few microseconds per chunk."
        })
final class PlacementCommand extends ReportCommand {
    @Option(
            names = "--chunk-servers",
            paramLabel = "N",
            description = "The servers at the start, each with one disk of 24 TB. Default: ${DEFAULT-VALUE}.")
    int serverCount = 2500;

    @Option(
            names = "--chunks",
            paramLabel = "N",
            description = "The stored chunks. The year replaces each once. Default: ${DEFAULT-VALUE}.")
    int chunkCount = 5_000_000;

    @Option(
            names = "--zones",
            paramLabel = "N",
            description = "The zones that contain the racks, or 0. Default: ${DEFAULT-VALUE}.")
    int zoneCount = 3;

    @Option(
            names = "--replica-sets",
            paramLabel = "N",
            description = "The setting replica.sets. Default: ${DEFAULT-VALUE}.")
    int setsPerServer = MetadataSettings.DEFAULT_REPLICA_SETS_PER_SERVER;

    @Option(
            names = "--growth",
            paramLabel = "FRACTION",
            description = "The servers that the year adds. Default: ${DEFAULT-VALUE}.")
    double growthFraction = 0.1;

    @Option(
            names = "--failures",
            paramLabel = "FRACTION",
            description = "The servers that the year destroys and replaces. Default: ${DEFAULT-VALUE}.")
    double failureFraction = 0.02;

    @Option(
            names = "--move-rate",
            paramLabel = "SIZE",
            description =
                    "The bytes per second and server that move into the replica sets. Default: 1MiB, as without `admin rebalance`.")
    Long moveBytesPerSecond = ChunkMover.BACKGROUND_BYTES_PER_SECOND;

    @Option(names = "--seed", paramLabel = "NUMBER", description = "The random seed. Default: ${DEFAULT-VALUE}.")
    int seed = 1;

    @Override
    Report runBenchmark() {
        PlacementSettings settings;
        try {
            settings = new PlacementSettings(
                    serverCount,
                    chunkCount,
                    zoneCount,
                    setsPerServer,
                    growthFraction,
                    failureFraction,
                    moveBytesPerSecond,
                    seed);
        } catch (IllegalArgumentException error) {
            throw createUsageError(String.valueOf(error.getMessage()));
        }
        return new PlacementBenchmark(settings).runBenchmark();
    }
}
