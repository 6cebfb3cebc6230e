package io.leasefs.monitoring;

import static io.leasefs.testkit.Programs.runProgram;
import static io.leasefs.testkit.Programs.runProgramWithInput;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.chunkserver.ChunkServerNode;
import io.leasefs.gateway.EmbeddedGateways;
import io.leasefs.metadata.MetadataNode;
import io.leasefs.protocol.security.NodeRole;
import io.leasefs.protocol.security.Permission;
import io.leasefs.testkit.Conditions;
import io.leasefs.testkit.Metrics;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The monitoring ports of the nodes of an embedded cluster with TLS. It needs {@code promtool} on the PATH. */
final class MonitoringServerTest {
    private static final Path ALERT_RULES = Path.of("../docs/examples/alerts.yml");
    private static final List<MonitoringServer> SERVERS = new ArrayList<>();
    private static final List<String> ADDRESSES = new ArrayList<>();

    private static EmbeddedGateways gateway;

    @BeforeAll
    static void startCluster() throws Exception {
        gateway = new EmbeddedGateways(true, 3);
        for (MetadataNode node : gateway.cluster.getMetadataServers()) {
            startMonitoring(
                    NodeRole.METADATA_SERVER,
                    new MetadataMonitor(node, gateway.cluster.loadCredentials(NodeRole.METADATA_SERVER)));
        }
        for (ChunkServerNode node : gateway.cluster.getChunkServers()) {
            startMonitoring(NodeRole.CHUNK_SERVER, new ChunkServerMonitor(node));
        }
        startMonitoring(NodeRole.GATEWAY, new GatewayMonitor(gateway.getNode()));
        for (String address : ADDRESSES) {
            Conditions.waitUntil(
                    address + " is ready",
                    () -> fetchPath(address, "/health/ready").statusCode() == 200);
        }
    }

    @AfterAll
    static void stopCluster() throws IOException {
        SERVERS.forEach(MonitoringServer::close);
        gateway.close();
    }

    @Test
    void everyPathOfEveryNodeNeedsTheMonitoringTokenAndTls() throws Exception {
        String cameraToken = gateway.client
                .createToken("camera", Set.of(Permission.READ), List.of("/camera"))
                .revealText();
        for (String address : ADDRESSES) {
            for (String path : List.of("/", "/status.json", "/metrics", "/health/live", "/health/ready")) {
                for (String token : List.of("", cameraToken)) {
                    var request = createRequest(address, path).setHeader("Authorization", "Bearer " + token);
                    assertThat(gateway.sendRequest(request).statusCode()).isEqualTo(401);
                }
            }
            assertThat(fetchPath(address, "/StatusPage.class").statusCode()).isEqualTo(404);
            assertThat(gateway.sendRequest(createRequest(address, "/metrics").DELETE())
                            .statusCode())
                    .isEqualTo(405);
            URI plaintextUri = URI.create("http://" + address + "/metrics");
            assertThatThrownBy(() -> gateway.sendRequest(
                            createRequest(address, "/metrics").uri(plaintextUri)))
                    .isInstanceOf(IOException.class);
        }
    }

    @Test
    void countsUploadsAndADownload() throws Exception {
        gateway.putFile("/upload", new byte[50_000]);
        assertThat(gateway.getPath("/upload").body()).hasSize(50_000);

        Conditions.waitUntil(
                "both requests are counted",
                () -> sumSeries("leasefs_gateway_requests_total{outcome=\"success\"}") == 2);
        assertThat(sumSeries("leasefs_gateway_received_bytes_total")).isEqualTo(50_000);
        assertThat(sumSeries("leasefs_gateway_sent_bytes_total")).isEqualTo(50_000);
        assertThat(sumSeries("leasefs_chunk_written_bytes_total")).isGreaterThan(150_000);
        assertThat(sumSeries("leasefs_chunk_read_bytes_total")).isGreaterThan(50_000);
        assertThat(sumSeries("leasefs_chunk_flush_seconds_count")).isPositive();
        Conditions.waitUntil("the leader exports the file count", () -> sumSeries("leasefs_cluster_files") == 1);

        assertThat(gateway.putFile("/upload", new byte[1]).statusCode()).isEqualTo(409);
        Conditions.waitUntil("the refusal is counted", () -> sumSeries("leasefs_gateway_failed_uploads_total") == 1);
    }

    @Test
    void promtoolAcceptsTheMetricsAndTheRulesUseOnlyExportedOnes() throws Exception {
        List<String> responses = new ArrayList<>();
        // Only a leader exports the cluster's series, and an election between two requests can hide it.
        Conditions.waitUntil("one response is from a leader with a complete view", () -> {
            responses.clear();
            for (String address : ADDRESSES) {
                responses.add(fetchPath(address, "/metrics").body());
            }
            return responses.stream().anyMatch(metrics -> metrics.contains("\nleasefs_cluster_view_complete 1"));
        });
        for (String metrics : responses) {
            // The names of Micrometer's process metrics do not pass the linter.
            runProgramWithInput(
                    metrics.lines()
                            .filter(line -> !line.matches("(# \\w+ )?(process|system)_.*"))
                            .collect(Collectors.joining("\n", "", "\n")),
                    "promtool",
                    "check",
                    "metrics");
        }
        String allMetrics = String.join("", responses);

        // leasefs_alert has no series in a healthy cluster.
        assertThat(Pattern.compile("leasefs_(?!alert)\\w+(\\{\\w+=\"\\w+\"})?")
                        .matcher(Files.readString(ALERT_RULES))
                        .results()
                        .map(MatchResult::group))
                .isNotEmpty()
                .allMatch(series -> allMetrics.contains("\n" + series));
        runProgram("promtool", "test", "rules", "src/test/resources/alerts-test.yml");
    }

    private static void startMonitoring(NodeRole role, NodeMonitor monitor) throws IOException {
        ADDRESSES.add(gateway.cluster.reserveAddress());
        SERVERS.add(new MonitoringServer(ADDRESSES.getLast(), gateway.cluster.loadCredentials(role), monitor));
    }

    private static HttpRequest.Builder createRequest(String address, String path) {
        return gateway.createRequest(address, path)
                .setHeader("Authorization", "Bearer " + gateway.cluster.monitoringToken.revealText());
    }

    private static HttpResponse<String> fetchPath(String address, String path) throws Exception {
        return gateway.http.send(createRequest(address, path).build(), HttpResponse.BodyHandlers.ofString());
    }

    /** Returns the sum over all nodes of one series, which is a metric's name with its labels. */
    private static double sumSeries(String series) throws Exception {
        double sum = 0;
        for (String address : ADDRESSES) {
            sum += Metrics.readSeries(fetchPath(address, "/metrics").body(), series);
        }
        return sum;
    }
}
