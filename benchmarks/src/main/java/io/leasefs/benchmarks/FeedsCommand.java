package io.leasefs.benchmarks;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.benchmarks.fault.Fault;
import io.leasefs.benchmarks.feed.FeedBenchmark;
import io.leasefs.benchmarks.feed.FeedReport;
import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.benchmarks.measurement.ServerProcesses;
import io.leasefs.benchmarks.measurement.WaitLog;
import io.leasefs.benchmarks.measurement.WaitRecorder;
import io.leasefs.benchmarks.store.FeedStore;
import io.leasefs.benchmarks.stream.BackgroundReads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code leasefs bench feeds}. The field values are the defaults. */
@Command(
        name = "feeds",
        sortOptions = false,
        abbreviateSynopsis = true,
        description = {
            "Record feeds in an open loop while nodes fail, read every byte back, and report the flush waits.",
            BenchmarkCommand.TARGET_DESCRIPTION
        })
final class FeedsCommand extends BenchmarkCommand {
    @Mixin
    WorkloadOptions workloadOptions = new WorkloadOptions();

    @Mixin
    StartTimeOption startTimeOption = new StartTimeOption();

    @Option(
            names = "--readers",
            paramLabel = "N",
            description = "Threads that read Zipf-distributed files of a separate data set meanwhile. Default: 0.")
    int readerCount;

    @Option(
            names = "--read-rate",
            paramLabel = "N",
            description = "Reads per second of all --readers. Default: 0, as fast as possible.")
    int readsPerSecond;

    @Option(names = "--read-size", paramLabel = "SIZE", description = "The size of each of their reads. Default: 1MiB.")
    Long readSizeBytes = 1L << 20;

    @Option(names = "--data-size", paramLabel = "SIZE", description = "The size of their data set. Default: 1GiB.")
    Long dataSizeBytes = 1L << 30;

    @Option(
            names = "--exports",
            paramLabel = "N",
            description = "Threads that each read a large file sequentially, as fast as possible. Default: 0.")
    int exportCount;

    @Option(
            names = "--wait-log",
            paramLabel = "FILE",
            description = "Write every flush wait, read wait and stall of the generator as CSV.")
    @Nullable
    Path waitLogFile;

    @Option(names = "--time-series", paramLabel = "FILE", description = "Write the flush waits per interval as CSV.")
    @Nullable
    Path timeSeriesFile;

    @Option(
            names = "--series-interval",
            paramLabel = "TIME",
            description = "The interval of --time-series. Default: 1s.")
    Duration seriesInterval = Duration.ofSeconds(1);

    @Override
    Duration checkWorkload() throws IOException {
        createReadLoad();
        startTimeOption.createStartTime();
        checkArgument(workloadOptions.feedCount != 0 || readerCount > 0, "--feeds must be positive without --readers");
        checkArgument(seriesInterval.isPositive(), "--series-interval must be positive");
        Duration duration = workloadOptions.createWorkload().duration();
        for (Path file : Arrays.asList(timeSeriesFile, waitLogFile)) {
            if (file != null) {
                // An unwritable path fails now rather than after the run.
                Files.writeString(file, "");
            }
        }
        return duration;
    }

    @Override
    Report measureStore(FeedStore store, List<Fault> faults, ServerProcesses serverProcesses)
            throws IOException, InterruptedException {
        var waitLog = new WaitLog.Csv();
        WaitRecorder recorder = new WaitRecorder(
                faults.stream().map(Fault::startTime).toList(),
                seriesInterval,
                waitLogFile == null ? WaitLog.NONE : waitLog);
        FeedReport report = FeedBenchmark.runBenchmark(
                store,
                workloadOptions.createWorkload(),
                startTimeOption.createStartTime(),
                createReadLoad(),
                faults,
                serverProcesses,
                recorder);
        if (timeSeriesFile != null) {
            recorder.writeTimeSeries(timeSeriesFile);
        }
        if (waitLogFile != null) {
            waitLog.writeFile(waitLogFile);
        }
        return report;
    }

    private BackgroundReads createReadLoad() {
        return new BackgroundReads(readerCount, readsPerSecond, readSizeBytes, dataSizeBytes, exportCount);
    }
}
