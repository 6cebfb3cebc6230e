package io.leasefs.cli;

import io.leasefs.cli.admin.AdminCommand;
import io.leasefs.cli.cluster.ClusterCommand;
import io.leasefs.cli.common.CommandLines;
import io.leasefs.cli.common.ProductVersion;
import io.leasefs.cli.credentials.CredentialsCommand;
import io.leasefs.cli.feed.FeedCommand;
import io.leasefs.cli.file.CatCommand;
import io.leasefs.cli.file.ClipCommand;
import io.leasefs.cli.file.DiskFreeCommand;
import io.leasefs.cli.file.DiskUsageCommand;
import io.leasefs.cli.file.FsckCommand;
import io.leasefs.cli.file.GetCommand;
import io.leasefs.cli.file.HadoopClasspathCommand;
import io.leasefs.cli.file.HoldCommand;
import io.leasefs.cli.file.LinkCommand;
import io.leasefs.cli.file.ListCommand;
import io.leasefs.cli.file.MakeDirectoryCommand;
import io.leasefs.cli.file.MoveCommand;
import io.leasefs.cli.file.PutCommand;
import io.leasefs.cli.file.QuotaCommand;
import io.leasefs.cli.file.RecoverLeaseCommand;
import io.leasefs.cli.file.RemoveCommand;
import io.leasefs.cli.file.RetentionCommand;
import io.leasefs.cli.file.S3CredentialsCommand;
import io.leasefs.cli.file.StatCommand;
import io.leasefs.cli.file.TailCommand;
import io.leasefs.cli.file.TimelineCommand;
import io.leasefs.cli.file.TrashCommand;
import io.leasefs.cli.file.WatchCommand;
import io.leasefs.cli.mount.MountCommand;
import io.leasefs.cli.node.ChunkServerCommand;
import io.leasefs.cli.node.GatewayCommand;
import io.leasefs.cli.node.IngestCommand;
import io.leasefs.cli.node.MetadataServerCommand;
import io.leasefs.cli.node.ShutdownHook;
import io.leasefs.cli.record.RecordCommand;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code leasefs} command. Exit status is 0 for success, 1 for failure and 2 for wrong usage. */
@Command(
        name = "leasefs",
        description = "LeaseFS is a replicated file system for large, append-written files.",
        versionProvider = ProductVersion.class,
        synopsisSubcommandLabel = "COMMAND",
        footer = {
            "",
            "Sizes read like 4MiB, durations like 10s. Exit status is 0 for success, 1 for failure, 2 for wrong"
                    + " usage and 141 if stdout is a closed pipe. Run 'leasefs COMMAND --help' for a command's options."
        })
public final class Main {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoHelpEntry.class,
            ClusterCommand.class,
            FeedCommand.class,
            RecordCommand.class,
            PutCommand.class,
            GetCommand.class,
            CatCommand.class,
            TailCommand.class,
            TimelineCommand.class,
            ClipCommand.class,
            MountCommand.class,
            LinkCommand.class,
            ListCommand.class,
            MakeDirectoryCommand.class,
            MoveCommand.class,
            RemoveCommand.class,
            TrashCommand.class,
            RetentionCommand.class,
            HoldCommand.class,
            QuotaCommand.class,
            WatchCommand.class,
            DiskUsageCommand.class,
            DiskFreeCommand.class,
            StatCommand.class,
            RecoverLeaseCommand.class,
            FsckCommand.class,
            HadoopClasspathCommand.class,
            S3CredentialsCommand.class,
            MetadataServerCommand.class,
            ChunkServerCommand.class,
            GatewayCommand.class,
            IngestCommand.class,
            AdminCommand.class,
            CredentialsCommand.class,
            BenchHelpEntry.class);

    @Option(
            names = "--config",
            paramLabel = "FILE",
            scope = ScopeType.INHERIT,
            order = Integer.MAX_VALUE - 1,
            description = "The configuration file. Client commands default to LEASEFS_CONFIG, then to"
                    + " ~/.leasefs/cluster/client.properties.")
    @Nullable
    Path configFile;

    @Option(
            names = "--help",
            usageHelp = true,
            scope = ScopeType.INHERIT,
            order = Integer.MAX_VALUE,
            description = "Print this help and exit.")
    boolean isHelpRequested;

    @Option(names = "--version", versionHelp = true, description = "Print the version and exit.")
    boolean isVersionRequested;

    /** bin/leasefs runs this command from the benchmarks module. */
    @Command(name = "demo", description = "Record feeds on a temporary cluster while nodes fail, and verify them.")
    static final class DemoHelpEntry {}

    /** bin/leasefs runs this command from the benchmarks module. */
    @Command(name = "bench", description = "Run a benchmark.")
    static final class BenchHelpEntry {}

    private Main() {}

    public static void main(String[] arguments) {
        ShutdownHook.installIfNode();
        int exitStatus;
        try {
            exitStatus = runCommand(arguments);
        } finally {
            ShutdownHook.clearAction();
        }
        // Waits for the lines that record has queued.
        System.err.close();
        // System.exit would block after a signal, while record's shutdown hook waits for this thread's exit status.
        Runtime.getRuntime().halt(exitStatus);
    }

    /** Returns the exit status. */
    static int runCommand(String... arguments) {
        return CommandLines.executeCommand(createCommandLine(arguments), arguments);
    }

    static CommandLine createCommandLine(String... arguments) {
        var commandLine = new CommandLine(new Main());
        selectSubcommands(arguments).forEach(commandLine::addSubcommand);
        return commandLine;
    }

    /** Picocli reflects on every subcommand that is added, so a command line that starts with one gets only it. */
    private static List<Class<?>> selectSubcommands(String[] arguments) {
        for (Class<?> subcommand : SUBCOMMANDS) {
            if (arguments.length > 0
                    && arguments[0].equals(
                            subcommand.getAnnotation(Command.class).name())) {
                return List.of(subcommand);
            }
        }
        return SUBCOMMANDS;
    }
}
