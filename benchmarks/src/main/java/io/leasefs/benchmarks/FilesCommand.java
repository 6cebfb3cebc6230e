package io.leasefs.benchmarks;

import io.leasefs.benchmarks.stream.Scenario;
import io.leasefs.benchmarks.stream.SmallFileScenario;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code leasefs bench files}. The field values are the defaults. */
@Command(
        name = "files",
        sortOptions = false,
        abbreviateSynopsis = true,
        description = {
            "Create, write and close small files through one client, and then read every one back.",
            BenchmarkCommand.TARGET_DESCRIPTION
        })
final class FilesCommand extends ScenarioCommand {
    @Option(names = "--threads", paramLabel = "N", description = "Each writes one file at a time. Default: 64.")
    int threadCount = 64;

    @Option(names = "--file-size", paramLabel = "SIZE", description = "May be 0. Default: 4KiB.")
    Long fileSizeBytes = 4L << 10;

    @Override
    Scenario createScenario() {
        return new SmallFileScenario(threadCount, fileSizeBytes);
    }
}
