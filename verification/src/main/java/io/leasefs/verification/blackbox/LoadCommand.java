package io.leasefs.verification.blackbox;

import io.leasefs.cli.common.ShellCommand;
import io.leasefs.cli.common.Subcommand;
import io.leasefs.verification.blackbox.fault.Fault;
import io.leasefs.verification.blackbox.workload.ClientFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "load", description = "Run the load on the cluster of --config, and record its history.")
final class LoadCommand extends Subcommand {
    @Option(names = "--history", paramLabel = "FILE", required = true, description = "The history file to create.")
    Path historyFile;

    @Mixin
    LoadOptions loadOptions = new LoadOptions();

    @Option(
            names = "--fault-command",
            paramLabel = "COMMAND",
            description = "A shell command that injects a fault, and exits when it has undone it. Repeatable.")
    List<String> faultCommands = new ArrayList<>();

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        try {
            loadOptions.checkOptions(historyFile);
        } catch (IllegalArgumentException e) {
            throw createUsageError(String.valueOf(e.getMessage()));
        }
        loadOptions.recordHistory(
                historyFile,
                new ClientFactory(loadClientConfig()),
                faultCommands.stream().map(LoadCommand::createFault).toList());
    }

    private static Fault createFault(String command) {
        return (random, log) -> {
            log.accept("running " + command);
            String output =
                    ShellCommand.runCommand("export FAULT_SEED=" + random.nextInt(Integer.MAX_VALUE) + "; " + command);
            log.accept("finished " + command + ": " + output.strip());
        };
    }
}
