package io.leasefs.cli.cluster;

import io.leasefs.cli.common.Subcommand;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cluster",
        description = "Run a cluster on this machine, with one process per node.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            ClusterStartCommand.class,
            ClusterStatusCommand.class,
            ClusterCommand.StartNodeCommand.class,
            ClusterCommand.StopCommand.class
        })
public final class ClusterCommand {
    /** A command on the cluster in one directory. */
    abstract static class DirectoryCommand extends Subcommand {
        @Option(
                names = "--dir",
                paramLabel = "DIRECTORY",
                description = "The cluster's directory (default: ~/.leasefs/cluster).")
        Path directory = Path.of(System.getProperty("user.home"), ".leasefs", "cluster");

        abstract void runOnCluster(LocalCluster cluster) throws IOException;

        LocalCluster openCluster() throws IOException {
            return LocalCluster.open(directory);
        }

        @Override
        protected final void runCommand() throws IOException {
            if (findConfigFile().isPresent()) {
                throw createUsageError("cluster commands take --dir, not --config");
            }
            try (LocalCluster cluster = openCluster()) {
                runOnCluster(cluster);
            }
        }
    }

    @Command(name = "start-node", description = "Start one node again, also on an empty or missing data directory.")
    static final class StartNodeCommand extends DirectoryCommand {
        @Parameters(paramLabel = "NAME", description = "A name from 'cluster status', such as chunk-1.")
        String name = "";

        @Override
        void runOnCluster(LocalCluster cluster) throws IOException {
            cluster.startNode(cluster.getNode(name));
        }
    }

    @Command(name = "stop", description = "Stop all nodes. Their data is kept.")
    static final class StopCommand extends DirectoryCommand {
        @Override
        void runOnCluster(LocalCluster cluster) throws IOException {
            cluster.stop();
        }
    }
}
