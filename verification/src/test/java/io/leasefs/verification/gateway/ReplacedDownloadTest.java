package io.leasefs.verification.gateway;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.client.AsyncClient;
import io.leasefs.testkit.SeededContent;
import io.leasefs.verification.acceptance.TestCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each test passes only if a metric or the response shows that the replacement fell between two steps of a request. */
class ReplacedDownloadTest extends GatewayTestCase {
    private static final String REPEATED_LOOKUPS = "repeated_lookups_total";
    private static final int MIN_REPLACEMENT_COUNT = 100;

    private final TestCluster cluster = gateway.cluster;

    @Test
    void sendsTheFileThatReplacedAStalledOne() throws Exception {
        double previousLookupCount = gateway.readMetric(REPEATED_LOOKUPS);
        cluster.writeFile("/file", new SeededContent(1), 3_000_000);
        cluster.writeFile("/empty", new SeededContent(1), 0);
        LocalCluster.killNodes(cluster.nodes().getChunkServers());
        var response = sendGetRequest("/file");
        waitUntil("the gateway tries to read the first file", () -> gateway.readMetric("buffered_bytes") > 0);

        cluster.client().renamePath("/empty", "/file", true);

        assertThat(response.get().body()).isEmpty();
        assertThat(response.get().statusCode()).isEqualTo(200);
        assertThat(gateway.readMetric(REPEATED_LOOKUPS)).isEqualTo(previousLookupCount + 1);
    }

    @Test
    void answersWithOneStateWhileAFileReplacesADirectory() throws Exception {
        double previousLookupCount = gateway.readMetric(REPEATED_LOOKUPS);
        var replacements = new FutureTask<Void>(() -> {
            do {
                for (int index = 0; index < MIN_REPLACEMENT_COUNT; index++) {
                    replaceDirectoryWithFile();
                }
            } while (gateway.readMetric(REPEATED_LOOKUPS) == previousLookupCount);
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

    @Test
    void endsListingWhenFileReplacesDirectoryBetweenTwoPages() throws Exception {
        String directory = createLargeDirectory("d");

        var response = gateway.http.send(gateway.createRequest(directory).build(), BodyHandlers.ofInputStream());
        cluster.client().deletePathPermanently(directory, true);
        cluster.writeFile(directory, new SeededContent(1), 0);

        assertThat(response.statusCode()).isEqualTo(200);
        assertThat(new ObjectMapper().readTree(response.body()).get("entries").findValuesAsText("type"))
                .hasSize(1000)
                .containsOnly("directory");
    }

    @Test
    void abortsListingWhenDirectoryIsRenamedBetweenTwoPages() throws Exception {
        String directory = createLargeDirectory("r");

        var response = gateway.http.send(gateway.createRequest(directory).build(), BodyHandlers.ofInputStream());
        cluster.client().renamePath(directory, "/renamed", false);

        assertThatThrownBy(response.body()::readAllBytes).isInstanceOf(IOException.class);
    }

    private String createLargeDirectory(String letter) throws IOException {
        // With such paths the first page of 1,000 entries exceeds the socket buffers, so the gateway waits inside it.
        String directory = ("/" + letter.repeat(250)).repeat(15);
        cluster.client().createDirectory(directory, true);
        AsyncClient client = cluster.client().getAsyncClient();
        IntStream.range(0, 1100)
                .mapToObj(index -> client.createDirectory(directory + "/" + index, false))
                .toList()
                .forEach(CompletableFuture::join);
        return directory;
    }

    private void replaceDirectoryWithFile() throws Exception {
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

    private static CompletableFuture<HttpResponse<String>> sendGetRequest(String path) {
        return gateway.http.sendAsync(gateway.createRequest(path).build(), BodyHandlers.ofString());
    }
}
