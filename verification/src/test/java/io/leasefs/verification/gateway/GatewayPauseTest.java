package io.leasefs.verification.gateway;

import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.cli.cluster.ProcessSignals;
import io.leasefs.gateway.RawConnection;
import io.leasefs.gateway.TusRequests;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway's timeouts for its peers exclude its own pause. */
@ParameterizedClass(name = "TLS: {0}")
@ValueSource(booleans = {false, true})
@Timeout(300)
class GatewayPauseTest {
    /** A pause does count against the gateway's lease, which must outlast it on a busy machine too. */
    private static final Duration LEASE_TIMEOUT = Duration.ofMinutes(5);

    private static GatewayFixture gateway;
    private static int pathCount;

    private final String path = "/uploads of " + ++pathCount + "/clip";
    private final TusRequests tus = new TusRequests(gateway, path);

    @Parameter
    boolean hasTls;

    @BeforeParameterizedClassInvocation
    static void startCluster(boolean hasTls) throws IOException {
        gateway = new GatewayFixture(hasTls, LEASE_TIMEOUT);
    }

    @AfterParameterizedClassInvocation(injectArguments = false)
    static void stopCluster() throws IOException {
        gateway.checkLogAndClose();
    }

    @Test
    void ownPauseTimesOutNoConnection() throws Exception {
        Duration pause = Duration.ofSeconds(6);
        try (var _ = gateway.overrideSettings("idle.timeout=5s\n")) {
            // An attempt that a busy machine delays by nearly the timeout proves nothing, and is repeated.
            waitUntil("an attempt takes less than 4 s beside the pause", () -> {
                long startNanos = System.nanoTime();
                try {
                    uploadAcrossPause("/resumed-" + startNanos, pause);
                    return true;
                } catch (IOException | AssertionError error) {
                    if (System.nanoTime() - startNanos < pause.plusSeconds(4).toNanos()) {
                        throw error;
                    }
                    return false;
                }
            });
        }
    }

    @Test
    void ownPauseDoesNotCountAsIdleTime() throws Exception {
        Duration pause = Duration.ofSeconds(6);
        try (var _ = gateway.overrideSettings("idle.timeout=18s\n")) {
            warmUpGateway();
            long startNanos = System.nanoTime();
            try (RawConnection idle = gateway.openConnection();
                    RawConnection upload = gateway.startUpload("/silent/started")) {
                idle.writeText("G");
                upload.writeChunk(new byte[] {1});
                tus.createUpload("Upload-Defer-Length: 1");
                pauseFirstGateway(pause);
                // With the pause, this exceeds the timeout and the interval of the check for idle tus sessions.
                Thread.sleep(13_500);

                assertThat(gateway.client.getStatus(path).isOpen()).isTrue();
                upload.writeChunk(new byte[0]);
                idle.writeText("ET /ready HTTP/1.1\r\nHost: localhost\r\n\r\n");
                assertThat(upload.readStatus()).isEqualTo(201);
                assertThat(idle.readStatus()).isIn(200, 503);
            } catch (IOException | AssertionError error) {
                // On a busy machine the timeout may have passed in running time too.
                if (System.nanoTime() - startNanos < pause.plusSeconds(17).toNanos()) {
                    throw error;
                }
            }
        }
    }

    @Test
    void manifestWaitsForSegmentAfterOwnPause() throws Exception {
        Duration pause = Duration.ofSeconds(6);
        warmUpGateway();
        long startNanos = System.nanoTime();
        try (RawConnection segment = gateway.startUpload("/awaited/0.bin")) {
            segment.writeChunk(new byte[] {1});
            gateway.waitForLength("/awaited/0.bin", 1);
            pauseFirstGateway(pause);
            try (RawConnection manifest = gateway.startRequest("PUT", "/awaited/i.m3u8", "Content-Length: 1\r\n")) {
                manifest.writeText("x");
                // Only lets an expired timeout take effect.
                Thread.sleep(1000);
                int status = gateway.getPath("/awaited/i.m3u8").statusCode();

                // On a busy machine the timeout of 5 s may have passed in running time too.
                if (System.nanoTime() - startNanos < pause.plusSeconds(4).toNanos()) {
                    assertThat(status).isEqualTo(404);
                }
                segment.writeChunk(new byte[0]);
                assertThat(segment.readStatus()).isEqualTo(201);
                assertThat(manifest.readStatus()).isEqualTo(201);
            }
        }
    }

    /** The first requests to a new process take seconds, which would leave a timed test without a verdict. */
    private void warmUpGateway() throws Exception {
        gateway.putFile("/warm-up/i.m3u8", new byte[1]);
        gateway.getPath("/warm-up/i.m3u8");
        gateway.readFile("/warm-up/i.m3u8");
        new TusRequests(gateway, path + "-warm-up").createUpload("Upload-Defer-Length: 1");
    }

    private void pauseFirstGateway(Duration pause) throws Exception {
        long pid = gateway.node.findPid().orElseThrow();
        ProcessSignals.sendSignal(pid, "STOP");
        Thread.sleep(pause);
        ProcessSignals.sendSignal(pid, "CONT");
    }

    /** At the pause, one connection has sent no complete header, and one is inside a body. */
    private void uploadAcrossPause(String directory, Duration pause) throws Exception {
        try (RawConnection idle = gateway.openConnection();
                RawConnection upload = gateway.startUpload(directory + "/started")) {
            // The chunk precedes the other connection's TLS handshake, during which the upload could time out empty.
            upload.writeChunk(new byte[] {1});
            idle.writeText("P");
            gateway.waitForLength(directory + "/started", 1);
            pauseFirstGateway(pause);
            // Only lets an expired timeout take effect.
            Thread.sleep(200);
            idle.writeText("UT /files" + directory + "/new HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "
                    + gateway.token + "\r\nContent-Length: 1\r\n\r\nx");
            upload.writeChunk(new byte[] {2});
            upload.writeChunk(new byte[0]);

            assertThat(idle.readStatus()).isEqualTo(201);
            assertThat(upload.readStatus()).isEqualTo(201);
        }
        assertThat(gateway.readFile(directory + "/started")).containsExactly(1, 2);
    }
}
