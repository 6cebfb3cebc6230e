package io.leasefs.verification.blackbox;

import io.leasefs.cli.common.CommandLines;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of bin/fault-test. */
@Command(
        name = "fault-test",
        description = "Record what clients see while nodes fail, and check it against the guarantees.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            LocalCommand.class,
            LoadCommand.class,
            VerifyCommand.class,
            CheckCommand.class,
            CorruptCommand.class
        })
public final class FaultTestMain {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            scope = ScopeType.INHERIT,
            description = "The client configuration, for load and verify.")
    @Nullable
    Path configFile;

    @Option(names = "--help", usageHelp = true, scope = ScopeType.INHERIT, description = "Print this help and exit.")
    boolean isHelpRequested;

    private FaultTestMain() {}

    public static void main(String[] arguments) {
        System.exit(CommandLines.executeCommand(new CommandLine(new FaultTestMain()), arguments));
    }
}
