package io.leasefs.benchmarks;

import io.leasefs.benchmarks.emulation.ClusterSize;
import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.benchmarks.scale.BackgroundBenchmark;
import io.leasefs.benchmarks.scale.FailoverBenchmark;
import io.leasefs.benchmarks.scale.ScaleSettings;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.metadata.config.MetadataSettings;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A benchmark of three real metadata servers with emulated chunk servers. The field values are the defaults. */
abstract class ScaleCommand extends ReportCommand {
    /** Gives each day directory a file. */
    private static final long MIN_CHUNK_COUNT = 1000;

    @Mixin
    ClusterSizeOptions sizeOptions = new ClusterSizeOptions();

    @Option(names = "--rate", paramLabel = "N", description = "Namespace edits per second. Default: ${DEFAULT-VALUE}.")
    int editsPerSecond = 200;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first of consecutive loopback ports. Default: any free range.")
    int basePort;

    abstract Report measureCluster(ClusterSize size, ScaleSettings settings) throws IOException, InterruptedException;

    @Override
    final Report runBenchmark() throws IOException, InterruptedException {
        if (findConfigFile().isPresent()) {
            throw createUsageError("--config does not apply: this benchmark starts its own cluster");
        }
        if (sizeOptions.chunkCount < MIN_CHUNK_COUNT) {
            throw createUsageError(
                    "--chunks must be at least %d, got %d".formatted(MIN_CHUNK_COUNT, sizeOptions.chunkCount));
        }
        if (editsPerSecond <= 0) {
            throw createUsageError("--rate must be positive, got " + editsPerSecond);
        }
        ClusterSettings cluster;
        try {
            cluster = ClusterSettings.DEFAULT
                    .withBasePort(basePort)
                    .withTls(hasTls)
                    .withPolicy(MetadataSettings.DEFAULT);
        } catch (IllegalArgumentException error) {
            throw createUsageError(String.valueOf(error.getMessage()));
        }
        return measureCluster(
                sizeOptions.createNamespace().getSize(),
                new ScaleSettings(temporaryDirectory, cluster, editsPerSecond));
    }

    @Command(
            name = "failover",
            description =
                    "Measure hot failovers, a cold start and the memory of three metadata servers with emulated chunk servers.")
    static final class FailoverCommand extends ScaleCommand {
        @Override
        Report measureCluster(ClusterSize size, ScaleSettings settings) throws IOException, InterruptedException {
            return FailoverBenchmark.runBenchmark(size, settings);
        }
    }

    @Command(
            name = "background",
            description =
                    "Measure edit waits during a listing, fsck, a mass deletion and repairs, with emulated chunk servers.")
    static final class BackgroundCommand extends ScaleCommand {
        @Option(
                names = "--duration",
                paramLabel = "TIME",
                description = "The longest time for which a deletion or a repair is watched. Default: 30s.")
        Duration timeLimit = Duration.ofSeconds(30);

        @Override
        Report measureCluster(ClusterSize size, ScaleSettings settings) throws IOException, InterruptedException {
            return BackgroundBenchmark.runBenchmark(size, settings, timeLimit);
        }
    }
}
