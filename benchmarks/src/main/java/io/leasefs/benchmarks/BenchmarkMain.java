package io.leasefs.benchmarks;

import io.leasefs.cli.common.CommandLines;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code leasefs bench} and {@code leasefs demo}. */
@Command(
        name = "leasefs",
        subcommands = {BenchmarkMain.BenchCommand.class, DemoCommand.class})
public final class BenchmarkMain {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            scope = ScopeType.INHERIT,
            description = "For bench: the client configuration of an existing cluster.")
    @Nullable
    Path configFile;

    @Option(names = "--help", usageHelp = true, scope = ScopeType.INHERIT, description = "Print this help and exit.")
    boolean isHelpRequested;

    @Command(
            name = "bench",
            description = "Run a benchmark.",
            synopsisSubcommandLabel = "NAME",
            subcommands = {
                FeedsCommand.class,
                RecordingCommand.class,
                IngestCommand.class,
                FootageCommand.class,
                StreamsCommand.class,
                FilesCommand.class,
                NeighborsCommand.class,
                NamespaceCommand.class,
                GatewayCommands.FramesCommand.class,
                GatewayCommands.LoadCommand.class,
                EditsCommand.class,
                LeasesCommand.class,
                AgingCommand.class,
                PlacementCommand.class,
                ChurnCommand.class,
                RestartCommand.class,
                DensityCommand.class,
                ScaleCommand.FailoverCommand.class,
                ScaleCommand.BackgroundCommand.class,
                ScaleCommand.BurstsCommand.class,
                EmulateCommand.class,
                LeasesCommand.WritersCommand.class
            })
    static final class BenchCommand {}

    private BenchmarkMain() {}

    public static void main(String[] arguments) {
        System.exit(CommandLines.executeCommand(new CommandLine(new BenchmarkMain()), arguments));
    }
}
