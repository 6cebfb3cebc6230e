package io.leasefs.benchmarks;

import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.common.Subcommand;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** A benchmark that prints a {@link Report}, and exits with status 1 if it has errors. */
abstract class ReportCommand extends Subcommand {
    @Option(
            names = "--temporary-dir",
            paramLabel = "DIR",
            description = "The parent directory of a temporary cluster. Default: ${DEFAULT-VALUE}.")
    Path temporaryDirectory = LocalCluster.TEMPORARY_DIRECTORY;

    @Option(names = "--tls", description = "For a temporary cluster: encrypt all traffic.")
    boolean hasTls;

    @Option(names = "--json", description = "Print the report as one JSON line last.")
    boolean isJsonRequested;

    abstract Report runBenchmark() throws IOException, InterruptedException;

    @Override
    protected final void runCommand() throws IOException, InterruptedException {
        Report report = runBenchmark();
        stdout.printLine("%s", report.formatText());
        report.errors().forEach(error -> reportFailure(new IOException(error)));
        if (isJsonRequested) {
            stdout.printLine("%s", report.formatJson());
        }
    }
}
