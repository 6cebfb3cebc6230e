package io.leasefs.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class DirectoryPageTest {
    @AutoClose
    private EmbeddedGateways gateway;

    @BeforeEach
    void startCluster() throws Exception {
        gateway = new EmbeddedGateways(false);
    }

    @Test
    void revealsDirectionControlsAndFollowsMp4FromItsEnd() throws Exception {
        gateway.client.createDirectory("/a\u202e4pm.exe", false);
        try (var _ = gateway.client.createFile("/live.mp4")) {
            assertThat(readPage().body())
                    .asString(UTF_8)
                    .contains("a&lt;U+202E&gt;4pm.exe", "live.mp4?follow&amp;start=end")
                    .doesNotContain("\u202e");
        }
    }

    @Test
    void reloadsWhileThereIsNoLeader() throws Exception {
        gateway.cluster.getMetadataServers().getFirst().close();

        HttpResponse<byte[]> page = readPage();

        assertThat(page.statusCode()).isEqualTo(503);
        assertThat(page.headers().firstValue("Refresh")).isPresent();
    }

    private HttpResponse<byte[]> readPage() throws Exception {
        return gateway.sendRequest(gateway.createRequest("/").header("Accept", "text/html"));
    }
}
