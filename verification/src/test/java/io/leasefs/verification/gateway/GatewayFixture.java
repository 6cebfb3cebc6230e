package io.leasefs.verification.gateway;

import static io.leasefs.verification.acceptance.Conditions.waitUntil;

import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.verification.acceptance.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.time.Duration;

/** A small cluster with one gateway, and an HTTP client with the cluster's token. */
final class GatewayFixture implements AutoCloseable {
    final TestCluster cluster;
    final LocalNode node;
    final String token;
    final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final String defaultConfig;

    GatewayFixture() throws IOException {
        cluster = TestCluster.startCluster(ClusterSettings.DEFAULT
                .withMetadataServerCount(1)
                .withChunkServerCount(3)
                .withGatewayCount(1)
                .withChunkSizeBytes(4 << 20)
                .withLeaseTimeout(Duration.ofSeconds(10)));
        node = cluster.nodes().getGateways().getFirst();
        token = Files.readString(cluster.nodes().getTokenFile()).strip();
        defaultConfig = Files.readString(node.getConfigFile());
    }

    /** Restarts the gateway with {@code settings}, until the result is closed. */
    AutoCloseable overrideSettings(String settings) throws IOException {
        restartGateway(defaultConfig + settings);
        return () -> restartGateway(defaultConfig);
    }

    HttpRequest.Builder createRequest(String path) {
        return HttpRequest.newBuilder(URI.create("http://" + node.getAddress() + "/files" + path))
                .header("Authorization", "Bearer " + token);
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
        var connection = new RawConnection(node.getAddress());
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
