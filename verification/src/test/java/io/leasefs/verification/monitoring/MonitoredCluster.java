package io.leasefs.verification.monitoring;

import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.protocol.security.NodeRole;
import io.leasefs.testkit.Conditions;
import io.leasefs.testkit.Metrics;
import io.leasefs.verification.acceptance.TestCluster;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.List;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLParameters;

/** A temporary cluster whose nodes have monitoring ports, and an HTTP client for them. It starts no node. */
final class MonitoredCluster implements AutoCloseable {
    final LocalCluster nodes;
    final LeaseFsClient client;
    final String token;
    private final HttpClient httpClient;

    MonitoredCluster(ClusterSettings settings) throws IOException {
        nodes = LocalCluster.createTemporary(LocalCluster.TEMPORARY_DIRECTORY, settings);
        for (LocalNode node : nodes.getNodes()) {
            if (nodes.getIngestServers().contains(node)) {
                continue;
            }
            Files.writeString(
                    node.getConfigFile(),
                    "monitoring.address=" + node.getMonitoringAddress(),
                    StandardOpenOption.APPEND);
        }
        client = TestCluster.connectClient(nodes);
        token = Files.readString(nodes.getCredentials().getMonitoringTokenFile())
                .strip();
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        if (settings.hasTls()) {
            var context = (JdkSslContext) SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(nodes.getCredentials().getAuthorityFile().toFile())
                    .build();
            // A chunk server's certificate has only its role's name. For other nodes the JDK falls back to the host.
            var parameters = new SSLParameters();
            parameters.setServerNames(List.of(new SNIHostName(NodeRole.CHUNK_SERVER.getDnsName())));
            builder.sslContext(context.context()).sslParameters(parameters);
        }
        httpClient = builder.build();
    }

    HttpResponse<String> sendRequest(HttpRequest.Builder request, String bearerToken) throws Exception {
        return httpClient.send(
                request.header("Authorization", "Bearer " + bearerToken).build(), HttpResponse.BodyHandlers.ofString());
    }

    HttpRequest.Builder createRequest(LocalNode node, String path) {
        return HttpRequest.newBuilder(URI.create(nodes.getMonitoringUrl(node) + path));
    }

    HttpResponse<String> fetchPath(LocalNode node, String path) throws Exception {
        return sendRequest(createRequest(node, path), token);
    }

    void waitForStatusCode(LocalNode node, String path, int statusCode) throws Exception {
        Conditions.waitUntil(node + " answers " + path + " with " + statusCode, () -> {
            try {
                return fetchPath(node, path).statusCode() == statusCode;
            } catch (ConnectException _) {
                return false;
            }
        });
    }

    /** Returns the sum over {@code targets} of one series, which is a metric's name with its labels. */
    double sumSeries(List<LocalNode> targets, String series) throws Exception {
        double sum = 0;
        for (LocalNode node : targets) {
            sum += Metrics.readSeries(fetchPath(node, "/metrics").body(), series);
        }
        return sum;
    }

    LeaseFsOutputStream createFile(String path) throws IOException {
        return client.createFile(path, CreateOptions.DEFAULT.withCreateParents(true));
    }

    @Override
    public void close() throws IOException {
        try (nodes;
                client) {
            httpClient.close();
        }
    }
}
