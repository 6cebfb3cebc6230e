package io.leasefs.benchmarks;

import io.leasefs.benchmarks.emulation.ClusterSize;
import io.leasefs.benchmarks.emulation.SyntheticNamespace;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The size of an emulated cluster. The field values are the defaults. */
final class ClusterSizeOptions {
    @Option(
            names = "--chunks",
            paramLabel = "N",
            description = "Sealed chunks, 60 per file. Default: ${DEFAULT-VALUE}.")
    long chunkCount = 3_120_000;

    @Option(
            names = "--chunk-servers",
            paramLabel = "N",
            description = "Emulated chunk servers. Default: ${DEFAULT-VALUE}.")
    int chunkServerCount = 25;

    @Option(names = "--leases", paramLabel = "N", description = "Open files. Default: ${DEFAULT-VALUE}.")
    int leaseCount = 90;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    SyntheticNamespace createNamespace() {
        try {
            return new SyntheticNamespace(new ClusterSize(chunkCount, chunkServerCount, leaseCount));
        } catch (IllegalArgumentException error) {
            throw new ParameterException(command.commandLine(), error.getMessage(), error);
        }
    }
}
