package io.leasefs.benchmarks;

import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.benchmarks.video.FootageTrial;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "footage",
        description = "Time timelines and clips through the gateway of a local cluster. It needs ffmpeg.")
final class FootageCommand extends ReportCommand {
    @Option(
            names = "--cluster-dir",
            paramLabel = "DIR",
            required = true,
            description = "A running local cluster with a gateway.")
    Path clusterDirectory;

    @Option(
            names = "--write",
            description =
                    "Write the footage, and measure nothing. Restart the cluster afterwards, so that nothing is cached.")
    boolean shouldWrite;

    @Override
    Report runBenchmark() throws IOException, InterruptedException {
        try (LocalCluster cluster = LocalCluster.open(clusterDirectory);
                LeaseFsClient client = LeaseFsClient.connect(ClientConfig.load(cluster.getClientConfigFile()))) {
            var trial = new FootageTrial(
                    client, cluster.findGatewayUrl().orElseThrow(() -> createUsageError("the cluster has no gateway")));
            return shouldWrite ? trial.writeFootage() : trial.measureRequests();
        }
    }
}
