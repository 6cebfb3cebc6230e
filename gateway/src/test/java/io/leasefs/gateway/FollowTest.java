package io.leasefs.gateway;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.testkit.Clips;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FollowTest extends EmbeddedGatewayTestCase {
    private static final String TAG_PREFIX = "ETag: ";

    @Test
    void followsReopenedFileDespiteCachedResponse() throws Exception {
        String entityTag;
        try (LeaseFsOutputStream _ = gateway.client.createFile("/reopened");
                RawConnection follower = gateway.startRequest("GET", "/reopened?follow", "")) {
            entityTag = follower.readHeaders().stream()
                    .filter(header -> header.startsWith(TAG_PREFIX))
                    .findFirst()
                    .orElseThrow()
                    .substring(TAG_PREFIX.length());
        }

        try (LeaseFsOutputStream _ = gateway.client.appendFile("/reopened");
                RawConnection follower =
                        gateway.startRequest("GET", "/reopened?follow", "If-None-Match: " + entityTag + "\r\n")) {
            assertThat(follower.readStatus()).isEqualTo(200);
        }
    }

    @Test
    void rewrittenMp4HasEveryFrameIfItsHeaderListsSamples(@TempDir Path directory) throws Exception {
        byte[] clip = Clips.encodeClip(4, Clips.H264_AND_AAC + " -f mp4 -movflags frag_keyframe+default_base_moof");
        gateway.putFile("/samples.mp4", clip);
        List<String> frames = Clips.decodeFrames("-i " + Files.write(directory.resolve("whole.mp4"), clip));

        assertThat(gateway.getPath("/samples.mp4?indexed").body()).isEqualTo(clip);
        assertThat(gateway.getPath("/samples.mp4?follow&start=0").body()).isEqualTo(clip);
        Path tail = Files.write(
                directory.resolve("tail.mp4"),
                gateway.getPath("/samples.mp4?follow&start=2.5").body());
        assertThat(Clips.decodeFrames("-i " + tail)).isEqualTo(frames.subList(50, 100));
    }

    @Test
    void advertisesRangesToFfmpegThatConnectsBeforeTheFirstFlush() throws Exception {
        try (AutoCloseable _ = gateway.overrideSettings("");
                LeaseFsOutputStream output = gateway.client.createFile("/early.m2ts");
                RawConnection follower = gateway.startRequest("GET", "/early.m2ts?follow", "User-Agent: Lavf/59\r\n")) {
            waitUntil(
                    "the request has started",
                    () -> gateway.getNode().getAdmission().countDownloads() == 1);
            // Only lets a response that does not wait for the flush be sent first.
            Thread.sleep(300);
            output.write(0x47);
            output.flush();

            List<String> headers = follower.readHeaders();

            assertThat(headers).contains("Accept-Ranges: bytes");
        }
    }
}
