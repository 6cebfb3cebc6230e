package io.leasefs.benchmarks;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.benchmarks.fault.Fault;
import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.benchmarks.measurement.ServerProcesses;
import io.leasefs.benchmarks.namespace.EditBenchmark;
import io.leasefs.benchmarks.namespace.EditLoad;
import io.leasefs.benchmarks.namespace.EditReport;
import io.leasefs.benchmarks.namespace.LogObserver;
import io.leasefs.benchmarks.store.FeedStore;
import io.leasefs.benchmarks.store.LeaseFsStore;
import io.leasefs.benchmarks.stream.LoadDriver;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code leasefs bench edits}. The field values are the defaults. */
@Command(
        name = "edits",
        sortOptions = false,
        abbreviateSynopsis = true,
        description = {
            "Apply namespace edits at a fixed rate, and observe their latency, the images and the log size.",
            BenchmarkCommand.TARGET_DESCRIPTION
        })
final class EditsCommand extends BenchmarkCommand {
    @Option(names = "--rate", paramLabel = "N", description = "Edits per second. Default: 20000.")
    int editsPerSecond = 20_000;

    @Option(names = "--clients", paramLabel = "N", description = "Sessions, each with a connection. Default: 16.")
    int clientCount = 16;

    @Option(
            names = "--files",
            paramLabel = "N",
            description = "Deletes keep the number of files at this. Default: 200000.")
    int fileCount = 200_000;

    @Option(
            names = "--rename-in",
            paramLabel = "PATH",
            description =
                    "Rename the entries of this existing directory instead of new files. A run that passes restores their names.")
    @Nullable
    String existingDirectory;

    @Option(names = "--warm-up", paramLabel = "TIME", description = "Load before the measurement. Default: 20s.")
    Duration warmUpTime = Duration.ofSeconds(20);

    @Option(names = "--duration", paramLabel = "TIME", description = "The measured time. Default: 5m.")
    Duration duration = Duration.ofMinutes(5);

    @Option(
            names = "--time-series",
            paramLabel = "FILE",
            description = "Write the latency and each server's log size per second, as CSV.")
    @Nullable
    Path timeSeriesFile;

    @Mixin
    StartTimeOption startTimeOption = new StartTimeOption();

    @Override
    Duration checkWorkload() {
        checkArgument(
                hadoopUri == null && gatewayUrl == null, "bench edits supports neither --hadoop-uri nor --gateway");
        checkArgument(editsPerSecond > 0, "--rate must be positive, got %s", editsPerSecond);
        checkArgument(clientCount > 0, "--clients must be positive, got %s", clientCount);
        checkArgument(fileCount >= 0, "--files must not be negative, got %s", fileCount);
        checkArgument(duration.toSeconds() >= 1, "--duration must be at least 1s");
        startTimeOption.createStartTime();
        return duration;
    }

    @Override
    Report measureStore(FeedStore store, List<Fault> faults, ServerProcesses serverProcesses)
            throws IOException, InterruptedException {
        String directory = "/bench-" + UUID.randomUUID();
        try (store;
                Writer timeSeries =
                        timeSeriesFile == null ? Writer.nullWriter() : Files.newBufferedWriter(timeSeriesFile)) {
            store.createDirectory(directory);
            try (var load = new EditLoad(store, directory, clientCount, fileCount);
                    var observer = new LogObserver((LeaseFsStore) store)) {
                if (existingDirectory != null) {
                    load.addExistingFiles(
                            ((LeaseFsStore) store).getBlockingClient().listDirectory(existingDirectory));
                }
                EditReport report = new EditBenchmark(load, observer, timeSeries)
                        .runBenchmark(
                                editsPerSecond,
                                new LoadDriver(
                                        startTimeOption.createStartTime(),
                                        warmUpTime,
                                        duration,
                                        faults,
                                        serverProcesses));
                if (report.passed()) {
                    store.deletePath(directory);
                }
                return report;
            }
        }
    }
}
