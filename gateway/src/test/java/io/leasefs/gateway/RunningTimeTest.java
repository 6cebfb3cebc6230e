package io.leasefs.gateway;

import static io.leasefs.gateway.PipelinedUploadTest.formatUpload;
import static io.leasefs.gateway.ThreadDumps.waitForParkedThread;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway's timeouts for its peers exclude its own pauses. Its clock is simulated. */
class RunningTimeTest extends EmbeddedGatewayTestCase {
    private static final String CHUNKED = "Transfer-Encoding: chunked\r\n";

    private final ManualClock clock = new ManualClock();
    private AutoCloseable settings;

    @BeforeEach
    void startGateway() throws Exception {
        settings = gateway.overrideSettings("idle.timeout=18s\n", clock.clocks);
    }

    @AfterEach
    void restoreGateway() throws Exception {
        settings.close();
    }

    /** With 6 s, the pause alone is below the timeout. The running time after it exceeds the grace period. */
    @ParameterizedTest
    @ValueSource(ints = {6, 600})
    void pauseDoesNotCountAsIdleTime(int pauseSeconds) throws Exception {
        String path = "/silent/" + pauseSeconds;
        var tus = new TusRequests(gateway, path + ".tus");
        try (RawConnection idle = gateway.openConnection();
                RawConnection upload = gateway.startUpload(path)) {
            idle.writeText("GET /files/ HTTP/1.1\r\n");
            upload.writeChunk(new byte[] {1});
            gateway.waitForLength(path, 1);
            String location = tus.createUpload("Upload-Defer-Length: 1");
            long epoch = gateway.client.getStatus(path + ".tus").writerEpoch();

            clock.simulatePause(Duration.ofSeconds(pauseSeconds));
            clock.advanceTime(Duration.ofMillis(17_500));

            assertThat(tus.sendPatch(gateway.address, location, 0, new byte[] {1}, "")
                            .statusCode())
                    .isEqualTo(204);
            assertThat(gateway.client.getStatus(path + ".tus").writerEpoch())
                    .as("the lease is unchanged")
                    .isEqualTo(epoch);
            upload.writeChunk(new byte[] {2});
            upload.writeChunk(new byte[0]);
            idle.writeText("Host: localhost\r\nAuthorization: Bearer " + gateway.token + "\r\n\r\n");
            assertThat(upload.readStatus()).isEqualTo(201);
            assertThat(idle.readStatus()).isEqualTo(200);
        }
        assertThat(gateway.readFile(path)).containsExactly(1, 2);
    }

    @Test
    void silentUploadTimesOutBetweenRepeatedPauses() throws Exception {
        try (RawConnection upload = gateway.startUpload("/repeated")) {
            upload.writeChunk(new byte[] {1});
            gateway.waitForLength("/repeated", 1);
            waitForParkedThread("readBody");

            // The timeout and one grace period are 28 s.
            for (int pauseCount = 0; pauseCount < 7; pauseCount++) {
                clock.simulatePause(Duration.ofSeconds(2));
                clock.advanceTime(Duration.ofSeconds(4));
            }

            assertThat(gateway.readWhenClosed("/repeated")).containsExactly(1);
        }
    }

    @Test
    void manifestWaitsForSegmentAfterPause() throws Exception {
        try (RawConnection segment = gateway.startUpload("/awaited/video/0.bin")) {
            segment.writeChunk(new byte[] {1});
            gateway.waitForLength("/awaited/video/0.bin", 1);
            clock.simulatePause(Duration.ofSeconds(6));
            clock.advanceTime(Duration.ofMillis(4500));
            try (RawConnection manifest = startManifest("/awaited/i.m3u8")) {
                segment.writeChunk(new byte[0]);

                assertThat(segment.readStatus()).isEqualTo(201);
                assertThat(manifest.readStatus()).isEqualTo(201);
            }
        }
    }

    @Test
    void manifestWaitsFiveSecondsForContinuousRecording() throws Exception {
        try (RawConnection recording = gateway.startUpload("/continuous/recording.bin")) {
            recording.writeChunk(new byte[] {1});
            gateway.waitForLength("/continuous/recording.bin", 1);
            try (RawConnection manifest = startManifest("/continuous/i.m3u8")) {
                clock.advanceTime(Duration.ofSeconds(5));

                assertThat(manifest.readStatus()).isEqualTo(201);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void keepsManifestOfLaterConnectionWhoseHandlerStartsFirst(int pauseSeconds) throws Exception {
        String path = "/ordered-%d.m3u8".formatted(pauseSeconds);
        try (RawConnection first = gateway.openConnection();
                RawConnection second = gateway.openConnection()) {
            second.writeText(formatUpload(path, CHUNKED, "v2"));
            waitForParkedThread("waitForEarlierArrivals");
            clock.simulatePause(Duration.ofSeconds(pauseSeconds));
            clock.advanceTime(Duration.ofMillis(1500));
            waitForParkedThread("waitForEarlierArrivals");

            first.writeText(formatUpload(path, CHUNKED, "v1"));

            assertThat(first.readStatus()).isEqualTo(201);
            assertThat(second.readStatus()).isEqualTo(201);
        }
        assertThat(gateway.readFile(path)).asString(UTF_8).isEqualTo("v2");
    }

    /** Returns once the gateway has the whole manifest, and has not published it. */
    private static RawConnection startManifest(String path) throws Exception {
        RawConnection manifest = gateway.startRequest("PUT", path, "Content-Length: 1\r\n");
        manifest.writeText("x");
        waitForParkedThread("waitForSegments");
        assertThat(gateway.getPath(path).statusCode()).isEqualTo(404);
        return manifest;
    }
}
