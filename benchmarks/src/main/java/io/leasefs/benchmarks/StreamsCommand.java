package io.leasefs.benchmarks;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.benchmarks.measurement.StartTime;
import io.leasefs.benchmarks.stream.Scenario;
import io.leasefs.benchmarks.stream.StreamScenario;
import io.leasefs.benchmarks.stream.StreamScenario.Mode;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code leasefs bench streams}. The field values are the defaults. */
@Command(
        name = "streams",
        sortOptions = false,
        abbreviateSynopsis = true,
        description = {
            "Measure synced writes, cached reads, random reads and cold reads, each with each number of streams.",
            BenchmarkCommand.TARGET_DESCRIPTION
        })
final class StreamsCommand extends ScenarioCommand {
    @Option(
            names = "--modes",
            paramLabel = "MODE",
            split = ",",
            description = "Any of write, read, random and cold. Default: write,read,random.")
    List<Mode> modes = List.of(Mode.WRITE, Mode.READ, Mode.RANDOM);

    @Option(names = "--streams", paramLabel = "N", split = ",", description = "The numbers of threads. Default: 1,16.")
    List<Integer> streamCounts = List.of(1, 16);

    @Option(
            names = "--data-size",
            paramLabel = "SIZE",
            description = "The size of the files that are read. Writers keep at most twice as much. Default: 1GiB.")
    Long dataSizeBytes = 1L << 30;

    @Option(names = "--read-size", paramLabel = "SIZE", description = "The size of a random read. Default: 4KiB.")
    Long readSizeBytes = 4L << 10;

    @Option(
            names = "--read-rate",
            paramLabel = "N",
            description = "Random reads per second of all threads. Default: 0, as fast as possible.")
    int readsPerSecond;

    @Option(
            names = "--verify-all",
            description =
                    "Read every written file back, within the measured time. By default each writer's last two are read back, afterwards.")
    boolean verifiesAllWrites;

    @Option(
            names = "--drop-cache-command",
            paramLabel = "COMMAND",
            description = "A shell command that empties the servers' page cache, for cold reads.")
    String dropCacheCommand = "";

    @Mixin
    StartTimeOption startTimeOption = new StartTimeOption();

    @Override
    StartTime createStartTime() {
        checkArgument(
                startTimeOption.instant == null || modes.size() * streamCounts.size() == 1,
                "--start-time needs one value of --modes and one of --streams");
        return startTimeOption.createStartTime();
    }

    @Override
    Scenario createScenario() {
        return new StreamScenario(
                modes, streamCounts, dataSizeBytes, readSizeBytes, readsPerSecond, verifiesAllWrites, dropCacheCommand);
    }
}
