package io.leasefs.verification.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.verification.acceptance.SeededContent;
import io.leasefs.verification.acceptance.TestCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

class ReplacedDownloadTest {
    @Test
    void sendsTheFileThatReplacedAStalledOne() throws Exception {
        ClusterSettings settings = ClusterSettings.DEFAULT
                .withMetadataServerCount(1)
                .withChunkServerCount(3)
                .withGatewayCount(1);
        try (var cluster = TestCluster.startCluster(settings);
                var httpClient = HttpClient.newHttpClient()) {
            LocalCluster nodes = cluster.nodes();
            cluster.writeFile("/file", new SeededContent(1), 100);
            cluster.writeFile("/empty", new SeededContent(1), 0);
            LocalCluster.killNodes(nodes.getChunkServers());
            var response = httpClient.sendAsync(
                    HttpRequest.newBuilder(URI.create(nodes.findGatewayUrl().orElseThrow() + "/files/file"))
                            .version(HttpClient.Version.HTTP_1_1)
                            .header(
                                    "Authorization",
                                    "Bearer "
                                            + Files.readString(nodes.getTokenFile())
                                                    .strip())
                            .build(),
                    BodyHandlers.ofString());
            // Lets the gateway open the first file, which it cannot read.
            Thread.sleep(3000);

            cluster.client().renamePath("/empty", "/file", true);

            assertThat(response.get().body()).isEmpty();
            assertThat(response.get().statusCode()).isEqualTo(200);
        }
    }
}
