package io.leasefs.cli.node;

import io.leasefs.metadata.MetadataNode;
import io.leasefs.metadata.MetadataNodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;

@Command(name = "metadata-server", description = "Run the metadata server that --config describes, in the foreground.")
public final class MetadataServerCommand extends StorageNodeCommand {
    @Override
    AutoCloseable startNode(Path configFile) throws IOException {
        MetadataNodeConfig config = NodeConfigFiles.loadMetadataServerConfig(configFile);
        if (shouldFormat) {
            MetadataNode.formatStorage(config);
        }
        MetadataNode node = MetadataNode.start(config);
        ClassPreloader.startPreloading(MetadataNode.class);
        return node;
    }
}
