package io.leasefs.verification.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.cli.cluster.ProcessSignals;
import io.leasefs.gateway.RawConnection;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A gateway process detects a real pause. {@code RunningTimeTest} checks each of its timeouts on a simulated clock. */
@Timeout(300)
class GatewayPauseTest {
    /** A pause does count against the gateway's lease, which must outlast it on a busy machine too. */
    private static final Duration LEASE_TIMEOUT = Duration.ofMinutes(5);

    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(20);

    /** At the pause, one connection has sent no complete header, and one is inside a body. */
    @Test
    void ownPauseTimesOutNoConnection() throws Exception {
        var gateway = new GatewayFixture(true, LEASE_TIMEOUT);
        try (AutoCloseable _ = gateway::checkLogAndClose;
                var _ = gateway.overrideSettings("idle.timeout=%ds\n".formatted(IDLE_TIMEOUT.toSeconds()));
                RawConnection idle = gateway.openConnection();
                RawConnection upload = gateway.startUpload("/started")) {
            upload.writeChunk(new byte[] {1});
            idle.writeText("P");
            gateway.waitForLength("/started", 1);
            long pid = gateway.node.findPid().orElseThrow();

            ProcessSignals.sendSignal(pid, "STOP");
            Thread.sleep(IDLE_TIMEOUT.plusSeconds(1));
            ProcessSignals.sendSignal(pid, "CONT");

            assertThat(gateway.putFile("/later", new byte[1]).statusCode()).isEqualTo(201);
            idle.writeText("UT /files/new HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + gateway.token
                    + "\r\nContent-Length: 1\r\n\r\nx");
            upload.writeChunk(new byte[] {2});
            upload.writeChunk(new byte[0]);
            assertThat(idle.readStatus()).isEqualTo(201);
            assertThat(upload.readStatus()).isEqualTo(201);
            assertThat(gateway.readFile("/started")).containsExactly(1, 2);
        }
    }
}
