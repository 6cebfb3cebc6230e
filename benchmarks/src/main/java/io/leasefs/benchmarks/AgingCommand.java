package io.leasefs.benchmarks;

import io.leasefs.benchmarks.aging.AgingBenchmark;
import io.leasefs.benchmarks.aging.DeletionPattern;
import io.leasefs.benchmarks.measurement.Report;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command line of {@link AgingBenchmark}. */
@Command(
        name = "aging",
        description = "Fill and refill one modelled hard disk in simulated time, with feeds, reads and deletions.")
final class AgingCommand extends ReportCommand {
    @Option(
            names = "--deletes",
            paramLabel = "PATTERN",
            description = "The order of deletions: uniform, mixed, random, sudden or shifting. Default: uniform.")
    DeletionPattern pattern = DeletionPattern.UNIFORM;

    @Option(
            names = "--live",
            paramLabel = "FRACTION",
            description = "The share of the disk that live replicas occupy. Default: ${DEFAULT-VALUE}.")
    double liveFraction = 0.95;

    @Option(names = "--capacity", paramLabel = "SIZE", description = "The size of the disk. Default: 240 GB.")
    Long capacityBytes = 240_000_000_000L;

    @Option(names = "--chunk-size", paramLabel = "SIZE", description = "The size of a replica. Default: 64MiB.")
    Long chunkBytes = 64L << 20;

    @Option(
            names = "--fills",
            paramLabel = "COUNT",
            description = "How often the feeds write the disk's capacity. Default: ${DEFAULT-VALUE}.")
    int fillCount = 7;

    @Option(names = "--scrub", description = "Also scrub, at the pace that a disk of 24 TB needs.")
    boolean isScrubbing;

    @Option(names = "--seed", paramLabel = "NUMBER", description = "The random seed. Default: ${DEFAULT-VALUE}.")
    int seed = 1;

    @Override
    Report runBenchmark() throws IOException {
        return new AgingBenchmark(pattern, liveFraction, capacityBytes, chunkBytes, fillCount, isScrubbing, seed)
                .runBenchmark();
    }
}
