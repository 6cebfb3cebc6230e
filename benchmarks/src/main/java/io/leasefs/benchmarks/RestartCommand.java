package io.leasefs.benchmarks;

import io.leasefs.benchmarks.aging.RestartBenchmark;
import io.leasefs.benchmarks.measurement.Report;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command line of {@link RestartBenchmark}. */
@Command(
        name = "restart",
        description = "Measure start-up, heap and checkpoints of one full, modelled hard disk in simulated time.")
final class RestartCommand extends ReportCommand {
    @Option(
            names = "--replicas",
            paramLabel = "COUNT",
            description = "The replicas of 64 MiB. Default: ${DEFAULT-VALUE}.")
    int replicaCount = 375_000;

    @Option(names = "--restarts", paramLabel = "COUNT", description = "The crashes. Default: ${DEFAULT-VALUE}.")
    int restartCount = 5;

    @Option(names = "--seed", paramLabel = "NUMBER", description = "The random seed. Default: ${DEFAULT-VALUE}.")
    int seed = 1;

    @Override
    Report runBenchmark() throws IOException {
        return new RestartBenchmark(replicaCount, restartCount, seed).runBenchmark();
    }
}
