package io.leasefs.cli.node;

import io.leasefs.chunkserver.ChunkServerConfig;
import io.leasefs.chunkserver.ChunkServerNode;
import io.leasefs.chunkserver.ChunkServerSettings;
import io.leasefs.monitoring.ChunkServerMonitor;
import io.leasefs.monitoring.HeartbeatSender;
import io.leasefs.protocol.config.MonitoringAddress;
import io.leasefs.protocol.config.PropertiesFile;
import io.leasefs.protocol.credentials.ListenerConfig;
import io.leasefs.protocol.security.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "chunk-server", description = "Run the chunk server that --config describes, in the foreground.")
public final class ChunkServerCommand extends StorageNodeCommand {
    @Option(
            names = "--format-disk",
            paramLabel = "DIRECTORY",
            description =
                    "Format this one data directory after its disk was replaced, and exit. The running server then uses it.")
    Optional<Path> replacedDirectory = Optional.empty();

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        if (replacedDirectory.isEmpty()) {
            super.runCommand();
        } else if (shouldFormat || shouldOnlyFormat) {
            throw new IOException("--format-disk excludes --format and --format-only");
        } else {
            ChunkServerNode.formatReplacementDisk(
                    NodeConfigFiles.readChunkServerConfig(loadProperties(getConfigFile())), replacedDirectory.get());
        }
    }

    @Override
    void formatStorage(Path configFile) throws IOException {
        ChunkServerNode.formatStorage(NodeConfigFiles.readChunkServerConfig(loadProperties(configFile)));
    }

    @Override
    AutoCloseable startNode(Path configFile) throws IOException {
        PropertiesFile file = loadProperties(configFile);
        ChunkServerConfig config = NodeConfigFiles.readChunkServerConfig(file);
        ChunkServerSettings settings = NodeConfigFiles.readChunkServerSettings(file);
        ListenerConfig listener = ListenerConfig.readFrom(file, NodeRole.CHUNK_SERVER, config.address());
        Optional<String> monitoringAddress = MonitoringAddress.readFrom(file);
        if (shouldFormat) {
            ChunkServerNode.formatStorageUnlessHung(config);
        }
        ChunkServerNode node = ChunkServerNode.startOnceDiskIsUsable(config, settings, listener);
        installShutdownHook();
        ClassPreloader.startPreloading(ChunkServerNode.class);
        AutoCloseable heartbeats = HeartbeatSender.startForChunkServer(
                config.clusterId(),
                config.metadataAddresses(),
                node::listMetadataServers,
                listener.credentials(),
                config.name());
        return startMonitoring(
                combineResources(node, heartbeats),
                monitoringAddress,
                listener.credentials(),
                new ChunkServerMonitor(node));
    }

    private static PropertiesFile loadProperties(Path configFile) throws IOException {
        return PropertiesFile.load(configFile, NodeConfigFiles.CHUNK_SERVER_KEYS, NodeConfigFiles.OBSOLETE_KEYS);
    }
}
