package io.leasefs.benchmarks;

import static java.util.Objects.requireNonNullElse;

import io.leasefs.benchmarks.emulation.ClusterSize;
import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.benchmarks.scale.BackgroundBenchmark;
import io.leasefs.benchmarks.scale.BurstBenchmark;
import io.leasefs.benchmarks.scale.FailoverBenchmark;
import io.leasefs.benchmarks.scale.ScaleSettings;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.metadata.config.MetadataSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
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

    final void checkSessionCount(int sessionCount) {
        if (sessionCount < 1 || sessionCount > sizeOptions.leaseCount) {
            throw createUsageError("--sessions must be between 1 and --leases %d, got %d"
                    .formatted(sizeOptions.leaseCount, sessionCount));
        }
    }

    @Command(
            name = "failover",
            description =
                    "Measure hot failovers, a cold start and the memory of three metadata servers with emulated chunk servers.")
    static final class FailoverCommand extends ScaleCommand {
        @Option(
                names = "--sessions",
                paramLabel = "N",
                description =
                        "Hold the leases in N sessions, as feeds of 4 Mbit/s that create and seal chunks. Default: an idle writer per lease.")
        @Nullable
        Integer sessionCount;

        @Option(
                names = "--pause",
                paramLabel = "TIME",
                description =
                        "Pause all metadata servers for this time. Default: 20s with --sessions, and otherwise no pause.")
        @Nullable
        Duration pauseTime;

        @Option(names = "--full-log", description = "Fill the log to 95%% of an image threshold before the restart.")
        boolean fillsLog;

        @Override
        Report measureCluster(ClusterSize size, ScaleSettings settings) throws IOException, InterruptedException {
            if (sessionCount != null) {
                checkSessionCount(sessionCount);
            }
            Duration defaultPauseTime = Duration.ofSeconds(sessionCount == null ? 0 : 20);
            return FailoverBenchmark.runBenchmark(
                    size,
                    new FailoverBenchmark.Options(
                            requireNonNullElse(sessionCount, 0),
                            requireNonNullElse(pauseTime, defaultPauseTime),
                            fillsLog),
                    settings);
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

    @Command(
            name = "bursts",
            description =
                    "Measure the events that make many feeds call the leader at once, with emulated chunk servers.")
    static final class BurstsCommand extends ScaleCommand {
        @Option(
                names = "--sessions",
                paramLabel = "N",
                description = "The sessions that hold the leases. Default: ${DEFAULT-VALUE}.")
        int sessionCount = 3;

        @Option(
                names = "--events",
                paramLabel = "EVENT",
                split = ",",
                description =
                        "idle, roll-over, ingest-crash, building-loss or building-return, each optionally followed by +kill-leader or +pause-leader. Default: each of the five.")
        List<String> scenarios = List.of("idle", "roll-over", "ingest-crash", "building-loss", "building-return");

        @Option(
                names = "--duration",
                paramLabel = "TIME",
                description = "The length of the event idle. A quarter of it precedes each event. Default: 12s.")
        Duration idleTime = Duration.ofSeconds(12);

        @Override
        Report measureCluster(ClusterSize size, ScaleSettings settings) throws IOException, InterruptedException {
            checkSessionCount(sessionCount);
            List<BurstBenchmark.Scenario> parsedScenarios;
            try {
                parsedScenarios =
                        scenarios.stream().map(BurstBenchmark.Scenario::parse).toList();
            } catch (IllegalArgumentException error) {
                throw createUsageError("--events: " + error.getMessage());
            }
            return BurstBenchmark.runBenchmark(size, sessionCount, settings, parsedScenarios, idleTime);
        }
    }
}
