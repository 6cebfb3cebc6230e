package io.leasefs.cli;

import static java.util.stream.Collectors.joining;

import io.leasefs.cli.node.IngestCommand;
import io.leasefs.cli.node.NodeConfigFiles;
import io.leasefs.client.ClientConfig;
import io.leasefs.gateway.GatewayConfig;
import io.leasefs.protocol.config.Setting;
import io.leasefs.testkit.GeneratedPages;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class SettingReferenceTest {
    @Test
    void pageIsCurrent() throws IOException {
        GeneratedPages.assertPageIsCurrent("reference/settings.md", """
            # Settings

            [Configuration](configuration.md) has the syntax of the files, examples and the environment variables.

            ## Every file

            %s

            ## Every node

            %s

            ## Metadata server

            The leader's chunk size and timeouts apply, so give all metadata servers the same values.

            %s

            ## Chunk server

            %s

            ## Gateway

            %s

            ## Ingest server

            It also has the settings of a client, with a token that has the `ingest` permission.

            %s

            ## Client

            %s

            ## Client and gateway

            %s
            """.formatted(
                        formatTable(ClientConfig.CLUSTER_SETTINGS),
                        formatTable(NodeConfigFiles.STORAGE_NODE_SETTINGS),
                        formatTable(NodeConfigFiles.METADATA_SERVER_SETTINGS),
                        formatTable(NodeConfigFiles.CHUNK_SERVER_SETTINGS),
                        formatTable(GatewayConfig.SETTINGS),
                        formatTable(IngestCommand.SETTINGS),
                        formatTable(ClientConfig.CREDENTIAL_SETTINGS),
                        formatTable(ClientConfig.TUNING_SETTINGS)));
    }

    private static String formatTable(List<Setting> settings) {
        return settings.stream()
                .map(setting ->
                        "| `%s` | %s | %s |".formatted(setting.key(), setting.defaultText(), setting.description()))
                .collect(joining("\n", "| Key | Default | Meaning |\n|---|---|---|\n", ""));
    }
}
