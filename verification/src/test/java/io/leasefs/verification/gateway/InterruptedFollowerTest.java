package io.leasefs.verification.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.gateway.RawConnection;
import java.io.IOException;
import java.net.SocketException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A follower must not take the end of its gateway for the end of the file. */
final class InterruptedFollowerTest {
    @AutoClose
    private final GatewayFixture gateway = new GatewayFixture(false);

    private final LeaseFsOutputStream output = gateway.client.createFile("/live.txt");

    InterruptedFollowerTest() throws IOException {}

    @Test
    void resetsFollowerOnSigtermWhileAMetadataServerHangs() throws Exception {
        LocalNode server = gateway.cluster.nodes().getMetadataServers().getFirst();
        try (RawConnection follower = startFollower("HTTP/1.1")) {
            server.pause();
            try {
                gateway.node.stop();
            } finally {
                server.resume();
            }

            assertThatThrownBy(follower::readToEnd).isInstanceOf(SocketException.class);
        }
    }

    @Test
    void resetsFollowerWithoutChunkedEncodingOnSigkill() throws Exception {
        try (RawConnection follower = startFollower("HTTP/1.0")) {
            gateway.node.kill();

            assertThatThrownBy(follower::readToEnd).isInstanceOf(SocketException.class);
        }
    }

    @Test
    void endsFollowerWithoutChunkedEncodingWhenTheFileCloses() throws Exception {
        String content = "x".repeat(3_000_000);
        try (RawConnection follower = startFollower("HTTP/1.0")) {
            output.write(content.getBytes(UTF_8));
            output.close();

            assertThat(follower.readToEnd()).isEqualTo(content);
        }
    }

    private RawConnection startFollower(String httpVersion) throws IOException {
        RawConnection follower = gateway.openConnection();
        follower.writeText("GET /files/live.txt?follow %s\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n"
                .formatted(httpVersion, gateway.token));
        assertThat(follower.readStatus()).isEqualTo(200);
        assertThat(follower.readHeaders()).contains("Connection: close");
        return follower;
    }
}
