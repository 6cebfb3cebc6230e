package io.leasefs.gateway;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.LeaseFsOutputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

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
