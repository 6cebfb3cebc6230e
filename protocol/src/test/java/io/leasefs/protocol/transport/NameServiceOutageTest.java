package io.leasefs.protocol.transport;

import static io.leasefs.protocol.transport.LoopbackFixture.takeElement;
import static io.leasefs.protocol.transport.LoopbackFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.leasefs.protocol.runtime.Protocol.Plane;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only the test's own name service knows the host name, so no other resolver can make a connection succeed. */
class NameServiceOutageTest {
    private static final String HOST = "server.invalid";
    private static final ByteString LOOPBACK = ByteString.copyFrom(new byte[] {127, 0, 0, 1});

    enum Outage {
        NONE,
        FAILS,
        HANGS
    }

    private final CountDownLatch testEnd = new CountDownLatch(1);
    private volatile Outage outage = Outage.NONE;

    @AfterEach
    void releaseLookups() {
        testEnd.countDown();
    }

    @ParameterizedTest
    @CsvSource({
        "DATA, FAILS, true",
        "DATA, HANGS, true",
        "DATA, FAILS, false",
        "DATA, HANGS, false",
        "CONTROL, FAILS, true",
        "CONTROL, HANGS, true"
    })
    void connectsOverTlsToKnownHost(Plane plane, Outage testedOutage, boolean wasResolved) throws Exception {
        try (var fixture = new LoopbackFixture(plane, true);
                var network = new SocketNetwork(
                        LoopbackFixture.CLUSTER_ID,
                        fixture.clientSecurity,
                        Sockets.HANDSHAKE_TIMEOUT_MILLIS,
                        this::resolveHost)) {
            String address = fixture.address.replace("127.0.0.1", HOST);
            if (wasResolved) {
                waitUntil(() -> network.findIpAddress(address).equals(LOOPBACK));
            } else {
                network.addFallbackAddress(address, LOOPBACK);
            }
            outage = testedOutage;

            var client = fixture.connectClient(network, fixture.protocol, address);
            fixture.clientLoop.execute(() -> client.connection.send(BytesValue.of(LOOPBACK)));

            assertThat(takeElement(takeElement(fixture.acceptedEndpoints).messages)
                            .message())
                    .isEqualTo(BytesValue.of(LOOPBACK));
        }
    }

    @ParameterizedTest
    @CsvSource({"DATA, false", "DATA, true", "CONTROL, false", "CONTROL, true"})
    void connectsOverTlsToHostWithUnderscore(Plane plane, boolean wasResolved) throws Exception {
        try (var fixture = new LoopbackFixture(plane, true);
                var network = new SocketNetwork(
                        LoopbackFixture.CLUSTER_ID,
                        fixture.clientSecurity,
                        Sockets.HANDSHAKE_TIMEOUT_MILLIS,
                        host -> InetAddress.getByAddress(host, LOOPBACK.toByteArray()))) {
            String address = fixture.address.replace("127.0.0.1", "storage_1.invalid");
            if (wasResolved) {
                network.waitForLookup(address);
            }

            var client = fixture.connectClient(network, fixture.protocol, address);
            fixture.clientLoop.execute(() -> client.connection.send(BytesValue.of(LOOPBACK)));

            assertThat(takeElement(takeElement(fixture.acceptedEndpoints).messages)
                            .message())
                    .isEqualTo(BytesValue.of(LOOPBACK));
        }
    }

    @Test
    void replacesFallbackWithAnswerOfNameService() throws Exception {
        try (var resolver = new HostResolver(this::resolveHost)) {
            resolver.addFallback(HOST, InetAddress.getByAddress(new byte[] {127, 0, 0, 2}));

            waitUntil(() -> resolver.resolveHost(HOST).join().getAddress()[3] == 1);

            outage = Outage.FAILS;
            assertThat(resolver.resolveHost(HOST).join().getAddress()).isEqualTo(LOOPBACK.toByteArray());
        }
    }

    private InetAddress resolveHost(String host) throws UnknownHostException {
        if (outage == Outage.NONE) {
            return InetAddress.getByAddress(LOOPBACK.toByteArray());
        }
        if (outage == Outage.HANGS) {
            Uninterruptibles.awaitUninterruptibly(testEnd);
        }
        throw new UnknownHostException(host);
    }
}
