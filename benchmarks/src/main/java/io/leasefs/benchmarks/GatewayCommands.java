package io.leasefs.benchmarks;

import io.leasefs.benchmarks.gateway.FrameLossTrial;
import io.leasefs.benchmarks.gateway.GatewayLoad;
import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The benchmarks of the gateway, which always use TLS. The field values are the defaults. */
final class GatewayCommands {
    private static final ClusterSettings SETTINGS =
            ClusterSettings.DEFAULT.withMetadataServerCount(1).withTls(true).withLeaseTimeout(Duration.ofSeconds(10));

    private GatewayCommands() {}

    @Command(
            name = "gateway-frames",
            description = "Record numbered video with a tus client and with plain ffmpeg, stop their gateway, and count"
                    + " the lost and duplicated frames. It needs ffmpeg and haproxy.")
    static final class FramesCommand extends ReportCommand {
        @Option(names = "--kill", description = "Send SIGKILL instead of SIGTERM.")
        boolean shouldKill;

        @Option(names = "--feeds", paramLabel = "N", description = "Of each client. Default: 5.")
        int feedCount = 5;

        @Option(names = "--duration", paramLabel = "TIME", description = "Of the video. Default: 30s.")
        Duration duration = Duration.ofSeconds(30);

        @Option(names = "--proxy-config", paramLabel = "FILE", description = "Default: ${DEFAULT-VALUE}.")
        Path proxyConfigFile = Path.of("docs/examples/haproxy.cfg");

        @Override
        Report runBenchmark() throws IOException, InterruptedException {
            if (feedCount < 1) {
                throw createUsageError("--feeds must be positive");
            }
            try (LocalCluster cluster = BenchmarkCommand.startTemporaryCluster(
                            temporaryDirectory, SETTINGS.withChunkServerCount(3).withGatewayCount(2));
                    var trial = new FrameLossTrial(cluster, duration)) {
                return trial.runTrial(proxyConfigFile, feedCount, shouldKill);
            }
        }
    }

    @Command(
            name = "gateway-load",
            description = "Measure the CPU and memory of a gateway with live uploads and downloads. It needs ffmpeg.")
    static final class LoadCommand extends ReportCommand {
        @Option(names = "--uploads", paramLabel = "N", description = "Default: 100.")
        int uploadCount = 100;

        @Option(names = "--megabits", paramLabel = "N", description = "Per upload and second. Default: 8.")
        double megabitsPerSecond = 8;

        @Option(names = "--followers", paramLabel = "N", description = "Default: 0.")
        int followerCount;

        @Option(names = "--stalled-downloads", paramLabel = "N", description = "Downloads that never read. Default: 0.")
        int stalledDownloadCount;

        @Option(names = "--warm-up", paramLabel = "TIME", description = "Default: 20s.")
        Duration warmUp = Duration.ofSeconds(20);

        @Option(names = "--duration", paramLabel = "TIME", description = "Default: 10s.")
        Duration duration = Duration.ofSeconds(10);

        @Override
        Report runBenchmark() throws IOException, InterruptedException {
            if (uploadCount < 1 || megabitsPerSecond < 0.1 || duration.isZero()) {
                throw createUsageError("--uploads and --duration must be positive, and --megabits at least 0.1");
            }
            var workload = new GatewayLoad.Workload(
                    uploadCount, megabitsPerSecond, followerCount, stalledDownloadCount, warmUp, duration);
            try (LocalCluster cluster =
                    BenchmarkCommand.startTemporaryCluster(temporaryDirectory, SETTINGS.withGatewayCount(1))) {
                return new GatewayLoad(cluster, workload).runLoad();
            }
        }
    }
}
