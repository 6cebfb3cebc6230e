package io.leasefs.metadata.raft.consensus;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.metadata.MetadataNode;
import io.leasefs.metadata.config.MetadataNodeConfig;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.protocol.credentials.ListenerConfig;
import io.leasefs.protocol.credentials.NodeCredentials;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.transport.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataNodeTest {
    @TempDir
    Path directory;

    @AutoClose
    private final PortRange port = PortRange.reservePorts(1);

    private final String address = port.getBaseAddress();

    MetadataNodeTest() throws IOException {}

    private MetadataNodeConfig createConfig(String clusterId, String memberAddress) {
        return new MetadataNodeConfig(
                clusterId, memberAddress, List.of(memberAddress), directory.resolve("data"), MetadataSettings.DEFAULT);
    }

    @Test
    void refusesUnformattedDirectory() {
        assertThatThrownBy(() -> startNode(createConfig("one", address))).hasMessageContaining("is not formatted");
    }

    @Test
    void doesNotFormatDirectoryWithOtherFiles() throws IOException {
        Files.createDirectories(directory.resolve("data/videos"));

        assertThatThrownBy(() -> MetadataNode.formatStorage(createConfig("one", address)))
                .hasMessageContaining("videos");
    }

    @Test
    void refusesDirectoryOfAnotherCluster() throws IOException {
        MetadataNode.formatStorage(createConfig("one", address));
        MetadataNodeConfig otherConfig = createConfig("two", address);

        assertThatThrownBy(() -> MetadataNode.formatStorage(otherConfig))
                .hasMessageContaining("belongs to cluster one");
        assertThatThrownBy(() -> startNode(otherConfig)).hasMessageContaining("belongs to cluster one");
    }

    @Test
    void locksDirectoryUntilClosedAndKeepsItsMembership() throws IOException {
        MetadataNodeConfig config = createConfig("one", address);
        MetadataNode.formatStorage(config);
        try (var _ = startNode(config)) {
            MetadataNode.formatStorage(config);
            assertThatThrownBy(() -> startNode(config)).hasMessageContaining("in use by another");
        }

        assertThatThrownBy(() -> startNode(createConfig("one", address.replace("127.0.0.1", "localhost"))))
                .hasMessageContaining("belongs to the group " + address);
        startNode(config).close();
    }

    private static MetadataNode startNode(MetadataNodeConfig config) throws IOException {
        NodeCredentials credentials = NodeCredentials.createLoopback(Token.generateToken(), Token.generateToken());
        return MetadataNode.start(config, new ListenerConfig(config.address(), credentials));
    }
}
