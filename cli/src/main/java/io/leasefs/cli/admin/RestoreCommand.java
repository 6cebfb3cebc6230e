package io.leasefs.cli.admin;

import io.leasefs.cli.common.Subcommand;
import io.leasefs.cli.node.NodeConfigFiles;
import io.leasefs.metadata.MetadataNode;
import io.leasefs.metadata.config.MetadataNodeConfig;
import io.leasefs.protocol.config.PropertiesFile;
import io.leasefs.protocol.credentials.ListenerConfig;
import io.leasefs.protocol.security.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description =
                "Fill the empty data directory of the stopped metadata server that --config describes from a"
                        + " backup. Run it on one server only. All later edits are lost, so use it only if no metadata server has its disk.")
final class RestoreCommand extends Subcommand {
    @Parameters(paramLabel = "FILE", description = "A file from `admin backup`.")
    Path file;

    @Override
    protected void runCommand() throws IOException {
        Path configFile = findConfigFile()
                .orElseThrow(() -> createUsageError("--config must name a metadata server's configuration file"));
        PropertiesFile properties = PropertiesFile.load(configFile, NodeConfigFiles.METADATA_SERVER_KEYS);
        MetadataNodeConfig config = NodeConfigFiles.readMetadataServerConfig(properties);
        MetadataNode.restoreBackup(
                config,
                ListenerConfig.readFrom(properties, NodeRole.METADATA_SERVER, config.address())
                        .credentials(),
                file);
        stdout.printLine("Restored. Start this server with metadata.addresses=%s.", config.address());
        if (config.memberAddresses().size() > 1) {
            stdout.printLine(
                    "Then put the whole list back in its file, start the others with --format on empty data"
                            + " directories, and run:%n"
                            + "leasefs admin set-members %s",
                    String.join(",", config.memberAddresses()));
        }
    }
}
