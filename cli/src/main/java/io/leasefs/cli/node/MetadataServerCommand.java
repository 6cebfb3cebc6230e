package io.leasefs.cli.node;

import io.leasefs.metadata.MetadataNode;
import io.leasefs.metadata.config.MetadataNodeConfig;
import io.leasefs.monitoring.MetadataMonitor;
import io.leasefs.protocol.config.MonitoringAddress;
import io.leasefs.protocol.config.PropertiesFile;
import io.leasefs.protocol.credentials.ListenerConfig;
import io.leasefs.protocol.security.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Command;

@Command(name = "metadata-server", description = "Run the metadata server that --config describes, in the foreground.")
public final class MetadataServerCommand extends StorageNodeCommand {
    @Override
    void formatStorage(Path configFile) throws IOException {
        MetadataNode.formatStorage(NodeConfigFiles.loadMetadataServerConfig(configFile));
    }

    @Override
    AutoCloseable startNode(Path configFile) throws IOException {
        PropertiesFile file = PropertiesFile.load(configFile, NodeConfigFiles.METADATA_SERVER_KEYS);
        MetadataNodeConfig config = NodeConfigFiles.readMetadataServerConfig(file);
        ListenerConfig listener = ListenerConfig.readFrom(file, NodeRole.METADATA_SERVER, config.address());
        Optional<String> monitoringAddress = MonitoringAddress.readFrom(file);
        String failureDomain = NodeConfigFiles.readFailureDomain(file, "");
        if (shouldFormat) {
            MetadataNode.formatStorage(config);
        }
        MetadataNode node = MetadataNode.start(config, listener);
        installShutdownHook();
        node.describeEndpoints(listener.credentials(), config.address(), monitoringAddress, failureDomain);
        ClassPreloader.startInitializing(MetadataNode.class);
        return startMonitoring(
                node, monitoringAddress, listener.credentials(), new MetadataMonitor(node, listener.credentials()));
    }
}
