package io.leasefs.benchmarks;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.benchmarks.fault.Fault;
import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.benchmarks.measurement.ServerProcesses;
import io.leasefs.benchmarks.measurement.StartTime;
import io.leasefs.benchmarks.store.FeedStore;
import io.leasefs.benchmarks.stream.LoadDriver;
import io.leasefs.benchmarks.stream.Scenario;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** A benchmark that runs a {@link Scenario}. The field values are the defaults. */
abstract class ScenarioCommand extends BenchmarkCommand {
    @Option(names = "--warm-up", paramLabel = "TIME", description = "Load before each measurement. Default: 10s.")
    Duration warmUpTime = Duration.ofSeconds(10);

    @Option(names = "--duration", paramLabel = "TIME", description = "The time of each measurement. Default: 60s.")
    Duration duration = Duration.ofSeconds(60);

    /** Throws an {@link IllegalArgumentException} if an option is invalid. */
    abstract Scenario createScenario();

    StartTime createStartTime() {
        return StartTime.IMMEDIATE;
    }

    @Override
    final Duration checkWorkload() {
        createScenario();
        createStartTime();
        checkArgument(duration.isPositive(), "--duration must be positive");
        return duration;
    }

    @Override
    final Report measureStore(FeedStore store, List<Fault> faults, ServerProcesses serverProcesses)
            throws IOException, InterruptedException {
        return createScenario()
                .runBenchmark(store, new LoadDriver(createStartTime(), warmUpTime, duration, faults, serverProcesses));
    }
}
