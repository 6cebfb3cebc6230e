package io.leasefs.verification.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.testkit.Conditions;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The health checks of a cluster of processes with TLS, while its metadata servers are killed. */
final class HealthCheckTest {
    private static MonitoredCluster cluster;
    private static LocalCluster nodes;

    @BeforeAll
    static void createCluster() throws IOException {
        cluster = new MonitoredCluster(ClusterSettings.DEFAULT
                .withChunkServerCount(3)
                .withGatewayCount(1)
                .withTls(true));
        nodes = cluster.nodes;
    }

    @BeforeEach
    void startNodes() throws Exception {
        nodes.start();
        for (LocalNode node : nodes.getNodes()) {
            cluster.waitForStatusCode(node, "/health/ready", 200);
        }
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void everyNodeNeedsTheMonitoringTokenAndTls() throws Exception {
        for (LocalNode node : nodes.getNodes()) {
            assertThat(cluster.sendRequest(cluster.createRequest(node, "/metrics"), "")
                            .statusCode())
                    .isEqualTo(401);
            URI plaintextUri = URI.create("http://" + node.getMonitoringAddress() + "/metrics");
            assertThatThrownBy(() -> cluster.sendRequest(HttpRequest.newBuilder(plaintextUri), cluster.token))
                    .isInstanceOf(IOException.class);
        }
    }

    @Test
    void onlyTheLeaderExportsClusterMetrics() throws Exception {
        cluster.createFile("/file").close();
        Conditions.waitUntil(
                "the file is counted once", () -> cluster.sumSeries(nodes.getNodes(), "leasefs_cluster_files") == 1);
    }

    @Test
    void nodesStayLiveButAreNotReadyWithoutMetadataServers() throws Exception {
        for (LocalNode node : nodes.getMetadataServers()) {
            node.kill();
        }
        for (LocalNode node : List.of(nodes.getChunkServers().getFirst(), nodes.getNode("gateway-1"))) {
            cluster.waitForStatusCode(node, "/health/ready", 503);
            assertThat(cluster.fetchPath(node, "/health/live").body()).isEqualTo("ok\n");
        }

        LocalNode member = nodes.getMetadataServers().getFirst();
        nodes.startNodes(List.of(member));
        cluster.waitForStatusCode(member, "/health/live", 200);
        assertThat(cluster.fetchPath(member, "/health/ready").statusCode()).isEqualTo(503);
        Conditions.waitUntil(
                "the alert is exported",
                () -> cluster.sumSeries(List.of(member), "leasefs_alert{kind=\"vote_gate_closed\"}") == 1);
    }
}
