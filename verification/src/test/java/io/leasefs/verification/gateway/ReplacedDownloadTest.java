package io.leasefs.verification.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.client.AsyncClient;
import io.leasefs.testkit.SeededContent;
import io.leasefs.verification.acceptance.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplacedDownloadTest {
    private static final int REPLACEMENT_COUNT = 100;

    @AutoClose
    private final HttpClient httpClient = HttpClient.newHttpClient();

    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = TestCluster.startCluster(ClusterSettings.DEFAULT
                .withMetadataServerCount(1)
                .withChunkServerCount(3)
                .withGatewayCount(1));
    }

    @Test
    void sendsTheFileThatReplacedAStalledOne() throws Exception {
        cluster.writeFile("/file", new SeededContent(1), 100);
        cluster.writeFile("/empty", new SeededContent(1), 0);
        LocalCluster.killNodes(cluster.nodes().getChunkServers());
        var response = sendGetRequest("/file");
        // Lets the gateway open the first file, which it cannot read.
        Thread.sleep(3000);

        cluster.client().renamePath("/empty", "/file", true);

        assertThat(response.get().body()).isEmpty();
        assertThat(response.get().statusCode()).isEqualTo(200);
    }

    @Test
    void answersWithOneStateWhileAFileReplacesADirectory() throws Exception {
        var replacements = new FutureTask<Void>(() -> {
            for (int index = 0; index < REPLACEMENT_COUNT; index++) {
                cluster.client().createDirectory("/parent/child", true);
                AsyncClient client = cluster.client().getAsyncClient();
                // Both edits are in flight at once, so that they fit between two steps of a request.
                var deletion = client.deletePathPermanently("/parent", true);
                client.createFile("/parent")
                        .exceptionallyCompose(_ -> deletion.thenCompose(_ -> client.createFile("/parent")))
                        .get()
                        .close()
                        .get();
                client.deletePathPermanently("/parent", false).get();
            }
            return null;
        });
        Thread.ofVirtual().start(replacements);
        do {
            var responses = List.of(sendGetRequest("/parent"), sendGetRequest("/parent/child"));
            for (var response : responses) {
                assertThat(response.get().statusCode())
                        .as(response.get().body())
                        .isIn(200, 404);
            }
        } while (!replacements.isDone());
        replacements.get();
    }

    private CompletableFuture<HttpResponse<String>> sendGetRequest(String path) throws IOException {
        LocalCluster nodes = cluster.nodes();
        return httpClient.sendAsync(
                HttpRequest.newBuilder(URI.create(nodes.findGatewayUrl().orElseThrow() + "/files" + path))
                        .version(HttpClient.Version.HTTP_1_1)
                        .header(
                                "Authorization",
                                "Bearer "
                                        + Files.readString(nodes.getTokenFile()).strip())
                        .build(),
                BodyHandlers.ofString());
    }
}
