package io.leasefs.benchmarks;

import io.leasefs.benchmarks.aging.DensityBenchmark;
import io.leasefs.benchmarks.measurement.Report;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command line of {@link DensityBenchmark}. */
@Command(name = "density", description = "Run many feeds on one modelled hard disk, in simulated time.")
final class DensityCommand extends ReportCommand {
    @Option(names = "--replicas", paramLabel = "COUNT", description = "The open replicas. Default: ${DEFAULT-VALUE}.")
    int replicaCount = 1000;

    @Option(
            names = "--flush-size",
            paramLabel = "SIZE",
            description = "Each replica's bytes per second. Default: 8KiB.")
    Long flushBytes = 8L << 10;

    @Option(names = "--duration", paramLabel = "DURATION", description = "The simulated time. Default: 1h.")
    Duration duration = Duration.ofHours(1);

    @Option(
            names = "--uncached-journal",
            description = "Charge reads of the journal, which the page cache otherwise serves.")
    boolean isJournalUncached;

    @Option(
            names = "--ssd-journal-size",
            paramLabel = "SIZE",
            description = "Put a journal of this size on a modelled SSD. Default: one of 16GiB on the disk.")
    Long ssdJournalBytes = 0L;

    @Option(names = "--admission", description = "Let the store slow the newest feeds before its journal fills.")
    boolean usesAdmission;

    @Option(names = "--seed", paramLabel = "NUMBER", description = "The random seed. Default: ${DEFAULT-VALUE}.")
    int seed = 1;

    @Override
    Report runBenchmark() throws IOException {
        return new DensityBenchmark(
                        replicaCount, flushBytes, duration, !isJournalUncached, ssdJournalBytes, usesAdmission, seed)
                .runBenchmark();
    }
}
