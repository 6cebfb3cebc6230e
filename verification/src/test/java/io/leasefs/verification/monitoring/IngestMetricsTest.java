package io.leasefs.verification.monitoring;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.benchmarks.ingest.LiveCamera;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.protocol.wire.FeedDefinition;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class IngestMetricsTest {
    @AutoClose
    private final MonitoredCluster cluster = new MonitoredCluster(ClusterSettings.DEFAULT
            .withMetadataServerCount(1)
            .withChunkServerCount(3)
            .withIngestServerCount(1));

    IngestMetricsTest() throws IOException {}

    @Test
    void tellsLostCameraFromLostServer() throws Exception {
        cluster.nodes.start();
        try (LiveCamera camera = LiveCamera.serveOverHttp(25, 300_000)) {
            cluster.client
                    .getIngestClient()
                    .addFeed(FeedDefinition.newBuilder()
                            .setDirectory("/gate")
                            .setSource(ByteString.copyFromUtf8(camera.getUrl()))
                            .build());
            waitForState("recording");
            waitUntil("the feed has a rate", () -> fetchSeries("feed_bytes_per_second{feed=\"/gate\"}") > 0);
        }

        waitForState("camera_unreachable");
        assertThat(fetchSeries("ingest_server_live{server=\"ingest-1\"}")).isEqualTo(1);
        assertThat(fetchSeries("ingest_server_feeds{server=\"ingest-1\"}")).isEqualTo(1);
        cluster.nodes.getIngestServers().getFirst().kill();

        waitForState("server_silent");
        waitUntil("the server is down", () -> fetchSeries("ingest_server_live{server=\"ingest-1\"}") == 0);
    }

    private void waitForState(String state) throws Exception {
        waitUntil("the feed is " + state, () -> fetchSeries("feeds{state=\"%s\"}".formatted(state)) == 1);
    }

    private double fetchSeries(String series) throws Exception {
        return cluster.sumSeries(cluster.nodes.getMetadataServers(), "leasefs_cluster_" + series);
    }
}
