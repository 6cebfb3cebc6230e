package io.leasefs.benchmarks;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.benchmarks.namespace.NamespaceScenario;
import io.leasefs.benchmarks.stream.Scenario;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code leasefs bench namespace}. The field values are the defaults. */
@Command(
        name = "namespace",
        sortOptions = false,
        abbreviateSynopsis = true,
        description = {
            "Measure the peak rates of create and close, stat, rename and delete, on LeaseFS or HDFS.",
            BenchmarkCommand.TARGET_DESCRIPTION
        })
final class NamespaceCommand extends ScenarioCommand {
    @Option(names = "--clients", paramLabel = "N", description = "Sessions, each with a connection. Default: 16.")
    int clientCount = 16;

    @Option(names = "--concurrency", paramLabel = "N", description = "Outstanding calls of all clients. Default: 1024.")
    int concurrency = 1024;

    @Option(names = "--files", paramLabel = "N", description = "Creating ends early at this count. Default: 2000000.")
    int maxFileCount = 2_000_000;

    @Override
    Scenario createScenario() {
        checkArgument(
                builtInFaults.isEmpty() && faultCommands.isEmpty(),
                "bench namespace injects no faults; use bench edits");
        checkArgument(gatewayUrl == null, "bench namespace does not support --gateway");
        return new NamespaceScenario(clientCount, concurrency, maxFileCount);
    }
}
