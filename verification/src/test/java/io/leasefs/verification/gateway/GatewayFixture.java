package io.leasefs.verification.gateway;

import static io.leasefs.verification.acceptance.Conditions.waitUntil;

import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.verification.acceptance.TestCluster;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A small cluster with two gateways, of which most tests use the first, and an HTTP client with the cluster's token. */
final class GatewayFixture implements AutoCloseable {
    private static final String SHORT_DRAIN = "drain.timeout=2s\n";

    final TestCluster cluster;
    final LocalNode node;
    final String token;
    final HttpClient http;
    final @Nullable SSLContext tlsContext;
    private final String defaultConfig;

    GatewayFixture(boolean hasTls) throws IOException {
        LocalCluster nodes = LocalCluster.createTemporary(
                LocalCluster.TEMPORARY_DIRECTORY,
                ClusterSettings.DEFAULT
                        .withTls(hasTls)
                        .withMetadataServerCount(1)
                        .withChunkServerCount(3)
                        .withGatewayCount(2)
                        .withChunkSizeBytes(4 << 20)
                        .withLeaseTimeout(Duration.ofSeconds(10)));
        cluster = TestCluster.connectTo(nodes);
        for (LocalNode gateway : nodes.getGateways()) {
            Files.writeString(
                    gateway.getConfigFile(),
                    SHORT_DRAIN + "monitoring.address=" + gateway.getMonitoringAddress() + "\n",
                    StandardOpenOption.APPEND);
        }
        nodes.start();
        tlsContext = hasTls ? createTlsContext() : null;
        HttpClient.Builder httpBuilder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        http = (tlsContext == null ? httpBuilder : httpBuilder.sslContext(tlsContext)).build();
        node = cluster.nodes().getGateways().getFirst();
        token = Files.readString(cluster.nodes().getTokenFile()).strip();
        defaultConfig = Files.readString(node.getConfigFile());
    }

    /** Restarts the gateway with {@code settings}, until the result is closed. */
    AutoCloseable overrideSettings(String settings) throws IOException {
        // A key must not be repeated.
        restartGateway((settings.contains("drain.timeout") ? defaultConfig.replace(SHORT_DRAIN, "") : defaultConfig)
                + settings);
        return () -> restartGateway(defaultConfig);
    }

    HttpRequest.Builder createRequest(String path) {
        return createRequest(node, "/files" + path);
    }

    HttpRequest.Builder createRequest(LocalNode gateway, String target) {
        return HttpRequest.newBuilder(URI.create(getScheme() + gateway.getAddress() + target))
                .header("Authorization", "Bearer " + token);
    }

    String getScheme() {
        return tlsContext == null ? "http://" : "https://";
    }

    /** Returns a URL with credentials, as ffmpeg takes it. */
    String getFileUrl(String path) {
        return getScheme() + "camera:" + token + "@" + node.getAddress() + "/files" + path;
    }

    RawConnection openConnection() throws IOException {
        return new RawConnection(node.getAddress(), tlsContext);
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

    static String getHeader(HttpResponse<?> response, String name) {
        return response.headers().firstValue(name).orElseThrow();
    }

    private SSLContext createTlsContext() throws IOException {
        return ((JdkSslContext) SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .trustManager(cluster.nodes()
                                .getCredentials()
                                .getAuthorityFile()
                                .toFile())
                        .build())
                .context();
    }

    HttpResponse<byte[]> sendRequest(HttpRequest.Builder request) throws Exception {
        return http.send(request.build(), BodyHandlers.ofByteArray());
    }

    HttpResponse<byte[]> getPath(String path) throws Exception {
        return sendRequest(createRequest(path));
    }

    HttpResponse<byte[]> putFile(String path, byte[] content) throws Exception {
        return sendRequest(createRequest(path).PUT(BodyPublishers.ofByteArray(content)));
    }

    RawConnection startRequest(String method, String path, String headers) throws IOException {
        RawConnection connection = openConnection();
        connection.writeText("%s /files%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n%s\r\n"
                .formatted(method, path, token, headers));
        return connection;
    }

    RawConnection startUpload(String path) throws IOException {
        return startRequest("PUT", path, "Transfer-Encoding: chunked\r\n");
    }

    byte[] readFile(String path) throws IOException {
        try (InputStream input = cluster.client().openFile(path)) {
            return input.readAllBytes();
        }
    }

    byte[] readWhenClosed(String path) throws Exception {
        waitForLength(path, 0);
        cluster.waitUntilClosed(path);
        return readFile(path);
    }

    void waitForLength(String path, long minLength) throws Exception {
        waitUntil(path + " has " + minLength + " bytes", () -> {
            try {
                return cluster.client().getStatus(path).length() >= minLength;
            } catch (NotFoundException _) {
                return false;
            }
        });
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
