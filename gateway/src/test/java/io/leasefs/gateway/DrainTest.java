package io.leasefs.gateway;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.http.HttpServer;
import io.leasefs.testkit.Clips;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrainTest extends EmbeddedGatewayTestCase {
    @Test
    void endsPlainUploadJustBeforeKeyFrame(@TempDir Path directory) throws Exception {
        byte[] clip = Clips.encodeClip(5, Clips.H264_AND_AAC + Clips.MPEG_TS);
        List<Integer> frameOffsets = Clips.findVideoFrames(clip);
        HttpServer server = gateway.getNode().getServer();
        int frameIndex = 0;
        try (RawConnection upload = gateway.startUpload("/live.ts")) {
            gateway.waitForLength("/live.ts", 0);
            assertThat(gateway.getNode().getAdmission().drainUploads(Duration.ZERO))
                    .isFalse();
            for (int offset = 0; server.countActiveRequests() > 0 && frameIndex < 100; ) {
                int endOffset = frameOffsets.get(++frameIndex);
                upload.writeChunk(Arrays.copyOfRange(clip, offset, endOffset));
                waitUntil(
                        "the gateway has the frame",
                        () -> server.getStatistics().getReceivedBytes() >= endOffset
                                || server.countActiveRequests() == 0);
                offset = endOffset;
                Thread.sleep(10);
            }
        } catch (SocketException _) {
            // The reset has arrived before the request has ended.
        }

        Path file = Files.write(directory.resolve("live.ts"), gateway.readWhenClosed("/live.ts"));
        // Frames that a busy gateway reads together count as a burst, which makes the reset earlier.
        assertThat(Clips.decodeFrames("-i " + file).size() % 25).isBetween(20, 23);
        assertThat(readLog()).contains("before a key frame");
    }
}
