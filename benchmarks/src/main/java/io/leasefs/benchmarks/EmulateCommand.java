package io.leasefs.benchmarks;

import io.leasefs.benchmarks.emulation.CommandObserver;
import io.leasefs.benchmarks.emulation.EmulatedChunkServers;
import io.leasefs.benchmarks.emulation.EmulatedWriters;
import io.leasefs.benchmarks.emulation.SocketRelay;
import io.leasefs.benchmarks.emulation.SyntheticImage;
import io.leasefs.cli.common.Subcommand;
import io.leasefs.cli.node.NodeConfigFiles;
import io.leasefs.metadata.config.MetadataNodeConfig;
import io.leasefs.protocol.credentials.NodeCredentials;
import io.leasefs.protocol.security.NodeRole;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The parts of an emulated cluster as separate processes, for measurements on several machines. */
@Command(
        name = "emulate",
        description = "Run one part of an emulated cluster. All parts need the same sizes.",
        synopsisSubcommandLabel = "PART",
        subcommands = {
            EmulateCommand.NamespaceCommand.class,
            EmulateCommand.ChunkServersCommand.class,
            EmulateCommand.WritersCommand.class,
            EmulateCommand.SocketsCommand.class,
            EmulateCommand.CountLeasesCommand.class
        })
final class EmulateCommand {
    abstract static class PartCommand extends Subcommand {
        @Mixin
        ClusterSizeOptions sizeOptions = new ClusterSizeOptions();

        MetadataNodeConfig loadMetadataServerConfig() throws IOException {
            return NodeConfigFiles.loadMetadataServerConfig(getConfigFile());
        }
    }

    @Command(
            name = "namespace",
            description =
                    "Generate the namespace in the empty data directory of the metadata server that --config describes.")
    static final class NamespaceCommand extends PartCommand {
        @Override
        protected void runCommand() throws IOException {
            SyntheticImage.installImage(sizeOptions.createNamespace(), loadMetadataServerConfig());
        }
    }

    @Command(
            name = "chunk-servers",
            description =
                    "Run the chunk servers until the process is killed. --config is the file of any metadata server.")
    static final class ChunkServersCommand extends PartCommand {
        @Option(
                names = "--credentials",
                paramLabel = "DIRECTORY",
                required = true,
                description = "The credentials directory of the chunk servers.")
        Path credentialsDirectory;

        @Option(
                names = "--start",
                paramLabel = "INDEX",
                description = "The first server that this process runs. Default: 0.")
        int startIndex;

        @Option(
                names = "--end",
                paramLabel = "INDEX",
                description = "The index after its last server. Default: --chunk-servers.")
        @Nullable
        Integer endIndex;

        @Option(
                names = "--no-space",
                description = "Report no space, so that new chunks go to the cluster's real chunk servers.")
        boolean hasNoSpace;

        @Override
        protected void runCommand() throws IOException, InterruptedException {
            int endServerIndex = Objects.requireNonNullElse(endIndex, sizeOptions.chunkServerCount);
            if (startIndex < 0 || startIndex >= endServerIndex || endServerIndex > sizeOptions.chunkServerCount) {
                throw createUsageError("--start %d and --end %d must be a nonempty range within --chunk-servers %d"
                        .formatted(startIndex, endServerIndex, sizeOptions.chunkServerCount));
            }
            MetadataNodeConfig config = loadMetadataServerConfig();
            try (var servers = new EmulatedChunkServers(
                    sizeOptions.createNamespace(),
                    config.clusterId(),
                    config.memberAddresses(),
                    NodeCredentials.load(credentialsDirectory, NodeRole.CHUNK_SERVER),
                    CommandObserver.NONE)) {
                if (hasNoSpace) {
                    servers.clearCapacity();
                }
                servers.startServers(startIndex, endServerIndex);
                Thread.currentThread().join();
            }
        }
    }

    @Command(
            name = "writers",
            description = "Renew the sessions of a range of leases, each with its own client, until stdin ends.")
    static final class WritersCommand extends Subcommand {
        @Parameters(paramLabel = "START", description = "The index of the first lease, from 0.")
        int startIndex;

        @Parameters(paramLabel = "END", description = "The index after the last lease.")
        int endIndex;

        @Override
        protected void runCommand() throws IOException {
            try (var _ = new EmulatedWriters(loadClientConfig(), startIndex, endIndex)) {
                System.in.transferTo(OutputStream.nullOutputStream());
            }
        }
    }

    @Command(
            name = "sockets",
            hidden = true,
            description = "Hold the sockets of the parent's sessions, until stdin ends.")
    static final class SocketsCommand extends Subcommand {
        @Override
        protected void runCommand() throws IOException {
            SocketRelay.runRelay(loadClientConfig(), System.in, System.out);
        }
    }

    @Command(name = "count-leases", description = "Print how many of the generated leases are still held.")
    static final class CountLeasesCommand extends Subcommand {
        @Override
        protected void runCommand() throws IOException {
            System.out.println(EmulatedWriters.countHeldLeases(loadClientConfig()));
        }
    }
}
