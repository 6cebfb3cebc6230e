package io.leasefs.verification.acceptance;

import static io.leasefs.testkit.Conditions.waitUntil;

import io.leasefs.chunkserver.ChunkServerConfig;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.cli.node.NodeConfigFiles;
import io.leasefs.monitoring.HeartbeatSender;
import io.leasefs.protocol.config.PropertiesFile;
import io.leasefs.protocol.credentials.ListenerConfig;
import io.leasefs.protocol.credentials.NodeCredentials;
import io.leasefs.protocol.security.NodeRole;
import io.leasefs.protocol.wire.NodeStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateAlertTest {
    @Test
    void warningsSurviveRestartOfMetadataServersAndEndWithRenewal(@TempDir Path directory) throws Exception {
        LocalCluster nodes = LocalCluster.createTemporary(directory, TestCluster.MINIMAL_SETTINGS.withTls(true));
        nodes.getCredentials().issueCertificates(List.of("127.0.0.1"), Duration.ofDays(20));
        try (var cluster = TestCluster.connectTo(nodes)) {
            nodes.start();
            LocalCluster.killNodes(nodes.getMetadataServers());
            nodes.start();

            waitUntil(
                    "the leader knows the certificates of all chunk servers",
                    () -> cluster.client().getClusterStatus().getNodesList().stream()
                                    .filter(node -> !node.getIsGateway())
                                    .count()
                            == 3);

            nodes.getCredentials().issueCertificates(List.of("127.0.0.1"), Duration.ofDays(100));
            LocalCluster.killNodes(nodes.getChunkServers());
            nodes.start();

            waitUntil(
                    "the renewed chunk servers have withdrawn their warnings",
                    () -> cluster.client().getClusterStatus().getNodesList().stream()
                            .allMatch(NodeStatus::getIsGateway));
        }
    }

    @Test
    void withdrawalReachesMembersThatTheFileDoesNotName(@TempDir Path directory) throws Exception {
        try (LocalCluster nodes = LocalCluster.createTemporary(
                directory, TestCluster.MINIMAL_SETTINGS.withTls(true).withMetadataServerCount(3))) {
            nodes.getCredentials().issueCertificates(List.of("127.0.0.1"), Duration.ofDays(20));
            nodes.start();
            LocalNode server = nodes.getChunkServers().getFirst();
            waitUntil(
                    "every member has the warning",
                    () -> countWarnings(nodes, server).equals(List.of(1L, 1L, 1L)));

            nodes.getCredentials().issueCertificates(List.of("127.0.0.1"), Duration.ofDays(100));
            server.kill();
            Files.writeString(
                    server.getConfigFile(),
                    Files.readString(server.getConfigFile()).replaceAll("(?m)^(metadata.addresses=[^,]*),.*", "$1"));
            nodes.startNode(server);

            waitUntil(
                    "no member has the warning",
                    () -> countWarnings(nodes, server).equals(List.of(0L, 0L, 0L)));
        }
    }

    @Test
    void warningReachesMembersThatOnlyTheReportsHaveLearned(@TempDir Path directory) throws Exception {
        LocalCluster nodes = LocalCluster.createTemporary(directory, TestCluster.MINIMAL_SETTINGS.withTls(true));
        nodes.getCredentials().issueCertificates(List.of("127.0.0.1"), Duration.ofDays(20));
        try (var cluster = TestCluster.connectTo(nodes)) {
            nodes.start();
            PropertiesFile file = PropertiesFile.load(
                    nodes.getChunkServers().getFirst().getConfigFile(), NodeConfigFiles.CHUNK_SERVER_KEYS);
            ChunkServerConfig config = NodeConfigFiles.readChunkServerConfig(file);
            NodeCredentials credentials = ListenerConfig.readFrom(file, NodeRole.CHUNK_SERVER, config.address())
                    .credentials();

            try (var _ = HeartbeatSender.startForChunkServer(
                    config.clusterId(), List.of(), config::metadataAddresses, credentials, "outdated")) {
                waitUntil(
                        "the leader has the warning",
                        () -> cluster.client().getClusterStatus().getNodesList().stream()
                                .anyMatch(node -> node.getName().equals("outdated")));
            }
        }
    }

    private static List<Long> countWarnings(LocalCluster nodes, LocalNode server) {
        return nodes.fetchGroupStatus().getStatuses().stream()
                .map(status -> status.getNodesList().stream()
                        .filter(node -> node.getName().equals(server.getName()))
                        .count())
                .toList();
    }
}
