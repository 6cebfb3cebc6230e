package io.leasefs.gateway;

import static io.leasefs.gateway.PipelinedUploadTest.FFMPEG_HEADERS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.ChunkServerNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Has its own cluster, because it stops the chunk servers. */
@Timeout(300)
class DrainBacklogTest {
    private static final int SEGMENT_COUNT = 5;

    @Test
    void storesPipelinedUploadsThatOutlastTheDrain() throws Exception {
        checkBacklogIsStored("", Duration.ofSeconds(20));
    }

    /** An outage beyond the client's timeouts fails an upload whether or not its gateway stops. */
    @Test
    void waitsForTheBacklogAsLongAsTheClientTimeoutsAllow() throws Exception {
        checkBacklogIsStored("flush.timeout=10m\noperation.timeout=10m", Duration.ofMinutes(1));
    }

    private static void checkBacklogIsStored(String settings, Duration outageDuration) throws Exception {
        try (var gateway = new EmbeddedGateways(false)) {
            try (AutoCloseable _ = gateway.overrideSettings("drain.timeout=10ms\n" + settings);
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
                shutdown.join(outageDuration);
                gateway.cluster.restartChunkServers();
                shutdown.join();
            }

            assertThat(gateway.client.listDirectory("/backlog")).hasSize(SEGMENT_COUNT);
            for (int index = 0; index < SEGMENT_COUNT; index++) {
                assertThat(gateway.readFile("/backlog/" + index))
                        .asString(UTF_8)
                        .isEqualTo("segment " + index);
            }
        }
    }

    private static String formatUpload(EmbeddedGateways gateway, int index, String headers) {
        return PipelinedUploadTest.formatUpload(gateway.token, "/backlog/" + index, headers, "segment " + index);
    }
}
