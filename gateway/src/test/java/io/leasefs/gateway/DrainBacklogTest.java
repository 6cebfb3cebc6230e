package io.leasefs.gateway;

import static io.leasefs.gateway.PipelinedUploadTest.FFMPEG_HEADERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.ChunkServerNode;
import io.leasefs.testkit.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Has its own cluster, because it stops the chunk servers. */
@Timeout(300)
class DrainBacklogTest {
    private static final int SEGMENT_COUNT = 5;

    @Test
    @ExpectedFailure("input that a stopping gateway has not read 6 s after drain.timeout is lost")
    void storesPipelinedUploadsThatOutlastTheDrain() throws Exception {
        try (var gateway = new EmbeddedGateways(false)) {
            try (AutoCloseable _ = gateway.overrideSettings("drain.timeout=10ms");
                    RawConnection connection = gateway.openConnection()) {
                connection.writeText(formatUpload(gateway, 0, "Transfer-Encoding: chunked\r\n"));
                connection.readStatus();
                gateway.cluster.getChunkServers().forEach(ChunkServerNode::close);
                for (int index = 1; index < SEGMENT_COUNT; index++) {
                    connection.writeText(formatUpload(gateway, index, FFMPEG_HEADERS));
                }

                Thread shutdown = Thread.ofPlatform().start(() -> {
                    gateway.getNode().drainUploads();
                    gateway.getNode().close();
                });
                // A drain that waits for its input can end only after the restart.
                shutdown.join(Duration.ofMinutes(1));
                gateway.cluster.restartChunkServers();
                shutdown.join();
            }

            assertThat(gateway.client.listDirectory("/backlog")).hasSize(SEGMENT_COUNT);
        }
    }

    private static String formatUpload(EmbeddedGateways gateway, int index, String headers) {
        return PipelinedUploadTest.formatUpload(gateway.token, "/backlog/" + index, headers, "segment " + index);
    }
}
