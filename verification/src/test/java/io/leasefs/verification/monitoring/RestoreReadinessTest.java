package io.leasefs.verification.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.protocol.io.DurableFiles;
import io.leasefs.verification.acceptance.CommandRunner;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;

class RestoreReadinessTest {
    @Test
    void restoredLeaderIsNotReadyUntilItServes() throws Exception {
        try (var cluster = new MonitoredCluster(
                        ClusterSettings.DEFAULT.withMetadataServerCount(1).withChunkServerCount(3));
                var commands = new CommandRunner(cluster.nodes.getDirectory(), cluster.nodes.getClientConfigFile())) {
            LocalCluster nodes = cluster.nodes;
            LocalNode server = nodes.getMetadataServers().getFirst();
            String backupFile = nodes.getDirectory().resolve("backup").toString();
            nodes.start();
            commands.runCommand("admin", "backup", backupFile).assertSuccess();
            LocalCluster.killNodes(nodes.getNodes());
            DurableFiles.deletePath(server.getDataDirectory());
            commands.runCommand(
                            "admin",
                            "restore",
                            backupFile,
                            "--config",
                            server.getConfigFile().toString())
                    .assertSuccess();

            nodes.startNode(server);
            nodes.waitForLeader();
            cluster.waitForStatusCode(server, "/health/live", 200);
            HttpResponse<String> response = cluster.fetchPath(server, "/health/ready");
            assertThat(response.statusCode()).isEqualTo(503);
            assertThat(response.body()).contains("chunk-1");

            nodes.start();
            cluster.waitForStatusCode(server, "/health/ready", 200);
        }
    }
}
