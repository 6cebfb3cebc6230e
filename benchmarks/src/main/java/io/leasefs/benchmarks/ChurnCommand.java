package io.leasefs.benchmarks;

import io.leasefs.benchmarks.aging.ClusterAging;
import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.client.LeaseFsClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command line of {@link ClusterAging}. The field values are the defaults. */
@Command(
        name = "churn",
        description =
                "Fill and age the disks of the cluster of --config, and then delete files to keep them at that level. The remaining files stay.")
final class ChurnCommand extends ReportCommand {
    @Option(names = "--used", paramLabel = "FRACTION", description = "The used share of the disks. Default: 0.9.")
    double usedFraction = 0.9;

    @Option(names = "--file-size", paramLabel = "SIZE", description = "Default: 60MiB.")
    Long fileBytes = 60L << 20;

    @Option(names = "--threads", paramLabel = "N", description = "Each writes one file at a time. Default: 16.")
    int threadCount = 16;

    @Option(
            names = "--delete-rate",
            paramLabel = "N",
            description = "Files per second, while the disks are above --used. Default: 1.")
    double deletedFilesPerSecond = 1;

    @Option(names = "--oldest", description = "Delete the oldest files, not random ones.")
    boolean deletesOldest;

    @Option(
            names = "--write-until",
            paramLabel = "INSTANT",
            required = true,
            description = "When the writes end, such as 2030-01-31T12:00:00Z.")
    Instant writeEndTime = Instant.EPOCH;

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            description = "How long the deletions continue after that. Default: 0s.")
    Duration deleteDuration = Duration.ZERO;

    @Override
    Report runBenchmark() throws IOException, InterruptedException {
        var options = new ClusterAging.Options(
                usedFraction,
                fileBytes,
                threadCount,
                deletedFilesPerSecond,
                deletesOldest,
                writeEndTime,
                deleteDuration);
        try (LeaseFsClient client = LeaseFsClient.connect(loadClientConfig())) {
            return new ClusterAging(client, options).runAging();
        }
    }
}
