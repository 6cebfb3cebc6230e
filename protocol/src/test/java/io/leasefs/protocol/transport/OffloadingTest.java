package io.leasefs.protocol.transport;

import static io.leasefs.protocol.transport.LoopbackFixture.callOnLoop;
import static io.leasefs.protocol.transport.LoopbackFixture.takeElement;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.leasefs.protocol.runtime.Protocol.Plane;
import io.leasefs.protocol.transport.LoopbackFixture.Endpoint;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** What the second thread of an offloaded connection could break, beyond the contract in {@link ConnectionTest}. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class OffloadingTest {
    private static final BytesValue SMALL_MESSAGE = BytesValue.of(ByteString.copyFromUtf8("grant"));
    private static final BytesValue LARGE_MESSAGE = BytesValue.of(ByteString.copyFrom(new byte[64 << 10]));

    @Parameter
    boolean hasTls;

    private LoopbackFixture fixture;
    private Endpoint client;
    private Endpoint server;

    @BeforeEach
    void connectWithoutAuthentication() throws IOException, InterruptedException {
        fixture = new LoopbackFixture(
                Plane.DATA,
                hasTls
                        ? TestAuthority.CLUSTER.createNode(TestAuthority.getServerRole(Plane.DATA))
                        : LoopbackFixture.LOOPBACK_NODE,
                hasTls ? TestAuthority.CLUSTER.createClient() : TransportSecurity.LOOPBACK_CLIENT,
                TimeUnit.SECONDS.toMillis(LoopbackFixture.TIMEOUT_SECONDS));
        fixture.authenticatesPeers = false;
        fixture.startOffloading();
        client = fixture.connectClient();
        server = takeElement(fixture.acceptedEndpoints);
    }

    @AfterEach
    void stopServer() {
        fixture.close();
    }

    @Test
    void acceptsManyAndLargeFramesDirectlyAfterTheOneThatAuthenticates() throws Exception {
        server.messageAction = server.connection::markAuthenticated;

        client.runOnLoop(() -> {
            for (int index = 0; index < 1000; index++) {
                client.connection.send(SMALL_MESSAGE);
            }
            client.connection.send(LARGE_MESSAGE);
        });

        for (int index = 0; index < 1000; index++) {
            assertThat(takeElement(server.messages).message()).isEqualTo(SMALL_MESSAGE);
        }
        assertThat(takeElement(server.messages).message()).isEqualTo(LARGE_MESSAGE);
    }

    @Test
    void refusesManyFramesWithoutAuthentication() throws Exception {
        for (int index = 0; index < 300; index++) {
            client.sendMessage(SMALL_MESSAGE);
        }

        assertThat(takeElement(server.closeCauses).getMessage()).contains("without a valid grant");
    }

    @Test
    void stopsReadingWhileTheListenerLoopIsBusy() throws Exception {
        int messageCount = 4096;
        server.runOnLoop(server.connection::markAuthenticated);
        client.sendMessage(SMALL_MESSAGE);
        takeElement(server.messages);
        var loopRelease = new CompletableFuture<Void>();
        server.loop.execute(loopRelease::join);
        var writableEvents = new Semaphore(0);
        client.writableAction = writableEvents::release;

        int sentCount = 0;
        try {
            while (sentCount < messageCount
                    && (callOnLoop(client.loop, client.connection::isWritable)
                            || writableEvents.tryAcquire(1, TimeUnit.SECONDS))) {
                client.sendMessage(LARGE_MESSAGE);
                sentCount++;
            }
        } finally {
            loopRelease.complete(null);
        }

        assertThat(sentCount).isLessThan(messageCount / 2);
        for (int index = 0; index < sentCount; index++) {
            assertThat(takeElement(server.messages).message()).isEqualTo(LARGE_MESSAGE);
        }
    }
}
