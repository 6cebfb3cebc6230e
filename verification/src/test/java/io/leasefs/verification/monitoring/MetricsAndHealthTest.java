package io.leasefs.verification.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.protocol.security.Permission;
import io.leasefs.verification.acceptance.Conditions;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The monitoring ports of a cluster of processes with TLS. It needs {@code promtool} on the PATH. */
final class MetricsAndHealthTest {
    private static final Path ALERT_RULES = Path.of("../docs/examples/alerts.yml");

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
    void everyPathOfEveryNodeNeedsTheMonitoringTokenAndTls() throws Exception {
        String cameraToken = cluster.client
                .createToken("camera", Set.of(Permission.READ), List.of("/camera"))
                .revealText();
        for (LocalNode node : nodes.getNodes()) {
            for (String path : List.of("/", "/status.json", "/metrics", "/health/live", "/health/ready")) {
                for (String token : List.of("", cameraToken)) {
                    assertThat(cluster.sendRequest(cluster.createRequest(node, path), token)
                                    .statusCode())
                            .isEqualTo(401);
                }
            }
            assertThat(cluster.fetchPath(node, "/StatusPage.class").statusCode())
                    .isEqualTo(404);
            assertThat(cluster.sendRequest(
                                    cluster.createRequest(node, "/metrics").DELETE(), cluster.token)
                            .statusCode())
                    .isEqualTo(405);
            URI plaintextUri = URI.create("http://" + node.getMonitoringAddress() + "/metrics");
            assertThatThrownBy(() -> cluster.sendRequest(HttpRequest.newBuilder(plaintextUri), cluster.token))
                    .isInstanceOf(IOException.class);
        }
    }

    @Test
    void countsAnUploadAndADownload() throws Exception {
        String rootToken = Files.readString(nodes.getTokenFile()).strip();
        URI uri = URI.create(nodes.findGatewayUrl().orElseThrow() + "/files/upload");
        cluster.sendRequest(
                HttpRequest.newBuilder(uri).PUT(HttpRequest.BodyPublishers.ofString("x".repeat(50_000))), rootToken);
        assertThat(cluster.sendRequest(HttpRequest.newBuilder(uri), rootToken).body())
                .hasSize(50_000);

        Conditions.waitUntil(
                "both requests are counted",
                () -> cluster.sumSeries(nodes.getNodes(), "leasefs_gateway_requests_total{outcome=\"success\"}") == 2);
        assertThat(cluster.sumSeries(nodes.getNodes(), "leasefs_gateway_received_bytes_total"))
                .isEqualTo(50_000);
        assertThat(cluster.sumSeries(nodes.getNodes(), "leasefs_gateway_sent_bytes_total"))
                .isEqualTo(50_000);
        assertThat(cluster.sumSeries(nodes.getNodes(), "leasefs_chunk_written_bytes_total"))
                .isGreaterThan(150_000);
        assertThat(cluster.sumSeries(nodes.getNodes(), "leasefs_chunk_read_bytes_total"))
                .isGreaterThan(50_000);
        assertThat(cluster.sumSeries(nodes.getNodes(), "leasefs_chunk_flush_seconds_count"))
                .isPositive();
        Conditions.waitUntil(
                "only the leader exports the file count",
                () -> cluster.sumSeries(nodes.getNodes(), "leasefs_cluster_files") == 1);
    }

    @Test
    void promtoolAcceptsTheMetricsAndTheRulesUseOnlyExportedOnes() throws Exception {
        var allMetrics = new StringBuilder();
        for (LocalNode node : nodes.getNodes()) {
            String metrics = cluster.fetchPath(node, "/metrics").body();
            // The names of Micrometer's process metrics do not pass the linter.
            runPromtool(
                    metrics.lines()
                            .filter(line -> !line.matches("(# \\w+ )?(process|system)_.*"))
                            .collect(Collectors.joining("\n", "", "\n")),
                    "check",
                    "metrics");
            allMetrics.append(metrics);
        }

        // leasefs_alert has no series in a healthy cluster.
        assertThat(Pattern.compile("leasefs_(?!alert)\\w+(\\{\\w+=\"\\w+\"})?")
                        .matcher(Files.readString(ALERT_RULES))
                        .results()
                        .map(MatchResult::group))
                .isNotEmpty()
                .allMatch(series -> allMetrics.indexOf("\n" + series) >= 0);
        runPromtool("", "test", "rules", "src/test/resources/alerts-test.yml");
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

    private static void runPromtool(String input, String... arguments) throws Exception {
        Process process = new ProcessBuilder(Lists.asList("promtool", arguments))
                .redirectErrorStream(true)
                .start();
        try (OutputStream stdin = process.getOutputStream()) {
            stdin.write(input.getBytes(UTF_8));
        }
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as("%s", output).isZero();
    }
}
