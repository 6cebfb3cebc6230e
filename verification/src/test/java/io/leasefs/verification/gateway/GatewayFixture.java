package io.leasefs.verification.gateway;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.gateway.GatewayClient;
import io.leasefs.gateway.RawConnection;
import io.leasefs.verification.acceptance.TestCluster;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;

/** A small cluster of processes with two gateways, and a client of the first one with the root token. */
final class GatewayFixture extends GatewayClient implements AutoCloseable {
    private static final String SHORT_DRAIN = "drain.timeout=2s\n";

    final TestCluster cluster;
    final LocalNode node;
    private final String defaultConfig;

    GatewayFixture(boolean hasTls) throws IOException {
        this(hasTls, Duration.ofSeconds(10));
    }

    GatewayFixture(boolean hasTls, Duration leaseTimeout) throws IOException {
        LocalCluster nodes = LocalCluster.createTemporary(
                LocalCluster.TEMPORARY_DIRECTORY,
                ClusterSettings.DEFAULT
                        .withTls(hasTls)
                        .withMetadataServerCount(1)
                        .withChunkServerCount(3)
                        .withGatewayCount(2)
                        .withChunkSizeBytes(4 << 20)
                        .withLeaseTimeout(leaseTimeout));
        TestCluster newCluster = TestCluster.connectTo(nodes);
        super(
                newCluster.client(),
                nodes.getGateways().getFirst().getAddress(),
                Files.readString(nodes.getTokenFile()).strip(),
                hasTls ? nodes.getCredentials().getAuthorityFile() : null);
        cluster = newCluster;
        for (LocalNode gateway : nodes.getGateways()) {
            Files.writeString(
                    gateway.getConfigFile(),
                    SHORT_DRAIN + "monitoring.address=" + gateway.getMonitoringAddress() + "\n",
                    StandardOpenOption.APPEND);
        }
        nodes.start();
        node = nodes.getGateways().getFirst();
        defaultConfig = Files.readString(node.getConfigFile());
    }

    /** Restarts the gateway with {@code settings}, until the result is closed. */
    AutoCloseable overrideSettings(String settings) throws IOException {
        // A key must not be repeated.
        restartGateway((settings.contains("drain.timeout") ? defaultConfig.replace(SHORT_DRAIN, "") : defaultConfig)
                + settings);
        return () -> restartGateway(defaultConfig);
    }

    /** Restarts every gateway with the default {@code drain.timeout}. */
    void useDefaultDrainTimeout() throws IOException {
        List<LocalNode> gateways = cluster.nodes().getGateways();
        LocalCluster.stopNodes(gateways);
        for (LocalNode gateway : gateways) {
            Files.writeString(
                    gateway.getConfigFile(),
                    Files.readString(gateway.getConfigFile()).replace(SHORT_DRAIN, ""));
        }
        cluster.nodes().startNodes(gateways);
    }

    /** Returns the value of the gateway's metric {@code leasefs_gateway_NAME}. */
    double readMetric(String name) throws Exception {
        var request = HttpRequest.newBuilder(
                        URI.create(cluster.nodes().getMonitoringUrl(node)).resolve("/metrics"))
                .header("Authorization", "Bearer " + token);
        String prefix = "leasefs_gateway_" + name + " ";
        waitUntil("the monitoring port, which opens last, listens", () -> isListening(node.getMonitoringAddress()));
        return http.send(request.build(), BodyHandlers.ofString())
                .body()
                .lines()
                .filter(line -> line.startsWith(prefix))
                .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
                .findAny()
                .orElseThrow();
    }

    static boolean isListening(String address) throws IOException {
        try (var _ = new RawConnection(address, null)) {
            return true;
        } catch (ConnectException _) {
            return false;
        }
    }

    /** Asserts that the first gateway has logged neither the token nor a stack trace. */
    void checkLogAndClose() throws IOException {
        try (var _ = this) {
            assertThat(Files.readString(node.getLogFile())).doesNotContain(token, "\tat ");
        }
    }

    @Override
    public void close() throws IOException {
        http.shutdownNow();
        cluster.close();
    }

    private void restartGateway(String config) throws IOException {
        node.stop();
        Files.writeString(node.getConfigFile(), config);
        cluster.nodes().startNode(node);
    }
}
