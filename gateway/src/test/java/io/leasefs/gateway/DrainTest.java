package io.leasefs.gateway;

import static io.leasefs.gateway.PipelinedUploadTest.FFMPEG_HEADERS;
import static io.leasefs.gateway.PipelinedUploadTest.formatUpload;
import static io.leasefs.testkit.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.leasefs.http.HttpServer;
import io.leasefs.testkit.Clips;
import java.io.ByteArrayOutputStream;
import java.net.ConnectException;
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

    @Test
    void storesPipelinedUploadsThatWaitInTheSocket() throws Exception {
        int segmentCount = 50;
        var requests = new StringBuilder();
        for (int index = 0; index < segmentCount; index++) {
            requests.append(formatUpload("/pipelined/" + index, FFMPEG_HEADERS, "segment " + index));
        }
        try (AutoCloseable _ = gateway.overrideSettings("drain.timeout=120s")) {
            try (RawConnection connection = gateway.openConnection()) {
                connection.writeText(requests.toString());
                gateway.waitForLength("/pipelined/0", 0);
                gateway.getNode().drainUploads();
                gateway.getNode().close();
            }
        }

        assertThat(gateway.client.listDirectory("/pipelined")).hasSize(segmentCount);
    }

    @Test
    void storesLiveUploadThatWaitsInTheSocketAtTheTimeout() throws Exception {
        String liveUpload = formatUpload("/backlog/live", FFMPEG_HEADERS, "a line of text\n");
        try (AutoCloseable _ = gateway.overrideSettings("")) {
            gateway.putFile("/backlog/session", new byte[1]);
            // The manifest waits for the earlier connection, which delays the upload that follows it.
            try (RawConnection _ = gateway.openConnection();
                    RawConnection connection = gateway.openConnection()) {
                connection.writeText("GET /ready HTTP/1.1\r\nHost: localhost\r\n\r\n");
                assertThat(connection.readStatus()).isEqualTo(200);
                connection.writeText(formatUpload("/backlog/a.m3u8", FFMPEG_HEADERS, "#EXTM3U")
                        + liveUpload.substring(0, liveUpload.length() - "0\r\n\r\n".length()));
                gateway.getNode().getServer().finishRequests(Duration.ZERO, Duration.ofMinutes(2));
                gateway.getNode().close();
            }
        }

        assertThat(gateway.readFile("/backlog/live")).asString(UTF_8).isEqualTo("a line of text\n");
    }

    @Test
    void storesFramesThatArriveWithThePredictedOne() throws Exception {
        byte[] clip = Clips.encodeClip(1, " -an -s 32x32 -c:v libx264 -g 5" + Clips.MPEG_TS);
        List<Integer> frameOffsets = Clips.findVideoFrames(clip);
        var chunks = new ByteArrayOutputStream();
        for (int offset = 0; offset < frameOffsets.get(20); offset += 188) {
            chunks.write("bc\r\n".getBytes(UTF_8));
            chunks.write(clip, offset, 188);
            chunks.write("\r\n".getBytes(UTF_8));
        }
        assertThat(chunks.size()).as("the size of one TLS record").isLessThan(16_000);
        try (AutoCloseable _ = gateway.overrideSettings("");
                RawConnection upload = gateway.startUpload("/burst.ts")) {
            gateway.waitForLength("/burst.ts", 0);
            assertThat(gateway.getNode().getAdmission().drainUploads(Duration.ZERO))
                    .isFalse();
            upload.writeBytes(chunks.toByteArray());
            gateway.getNode().getServer().finishRequests(Duration.ZERO, Duration.ofMinutes(1));
        }

        assertThat(gateway.readWhenClosed("/burst.ts").length).isGreaterThan(frameOffsets.get(18));
    }

    @Test
    void uploadThatOutlastsTheDrainClosesAtItsLastBoundary() throws Exception {
        byte[] clip = Clips.encodeClip(1, " -an -c:v libx264" + Clips.MPEG_TS);
        try (AutoCloseable _ = gateway.overrideSettings("drain.timeout=10ms");
                RawConnection upload = gateway.startUpload("/stopped.ts")) {
            upload.writeChunk(clip);
            gateway.waitForLength("/stopped.ts", 1);
            gateway.getNode().drainUploads();
        }

        // Only the next frame proves that one is complete.
        assertThat(gateway.readWhenClosed("/stopped.ts"))
                .hasSizeBetween(Clips.findVideoFrames(clip).getLast() - 3 * 188, clip.length);
        assertThat(clip).startsWith(gateway.readFile("/stopped.ts"));
    }

    @Test
    void refusesConnectionsWhileItWaitsForAnUpload() throws Exception {
        try (AutoCloseable _ = gateway.overrideSettings("");
                RawConnection upload = gateway.startUpload("/last-segment")) {
            gateway.waitForLength("/last-segment", 0);
            Thread drain = Thread.ofPlatform().start(gateway.getNode()::drainUploads);
            ThreadDumps.waitForParkedThread("drainUploads");

            waitUntil(
                    "a connection is refused",
                    () -> catchThrowable(() -> gateway.openConnection().close()) instanceof ConnectException);
            upload.writeChunk(new byte[] {1});
            upload.writeChunk(new byte[0]);
            drain.join();
        }

        assertThat(gateway.readFile("/last-segment")).containsExactly(1);
    }
}
