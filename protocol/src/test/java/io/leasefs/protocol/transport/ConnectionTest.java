package io.leasefs.protocol.transport;

import static io.leasefs.protocol.transport.LoopbackFixture.callOnLoop;
import static io.leasefs.protocol.transport.LoopbackFixture.takeElement;
import static io.leasefs.protocol.transport.LoopbackFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.Protocol.Plane;
import io.leasefs.protocol.transport.LoopbackFixture.Endpoint;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** The contract of a connection, which both planes must meet with and without TLS. */
@ParameterizedClass
@CsvSource({
    "CONTROL, false, false",
    "CONTROL, true, false",
    "DATA, false, false",
    "DATA, true, false",
    "DATA, false, true",
    "DATA, true, true"
})
final class ConnectionTest {
    @Parameter(0)
    Plane plane;

    @Parameter(1)
    boolean hasTls;

    @Parameter(2)
    boolean isOffloaded;

    private LoopbackFixture fixture;

    @BeforeEach
    void startServer() throws IOException {
        fixture = new LoopbackFixture(plane, hasTls);
        if (isOffloaded) {
            fixture.startOffloading();
        }
    }

    @AfterEach
    void stopServer() {
        fixture.close();
    }

    @Test
    void deliversMessagesInOrderInBothDirections() throws Exception {
        Endpoint client = fixture.connectClient();
        Endpoint server = takeElement(fixture.acceptedEndpoints);
        verifyOrder(client, server);
        verifyOrder(server, client);
    }

    @Test
    void deliversMessagesQueuedBeforeNameResolution() throws Exception {
        var client = new Endpoint(fixture.clientLoop);
        String address = fixture.address.replace("127.0.0.1", "localhost");
        client.runOnLoop(() -> {
            client.connection = fixture.clientNetwork.connect(fixture.protocol, address, client.loop, client);
            assertThat(client.connection.isWritable()).isTrue();
            client.connection.send(createMessage(1, 0));
        });
        assertThat(takeElement(takeElement(fixture.acceptedEndpoints).messages).message())
                .isEqualTo(createMessage(1, 0));
    }

    @Test
    void deliversEmptyAndMaximumSizeMessages() throws Exception {
        BytesValue largestMessage = BytesValue.of(ByteString.copyFrom(new byte[Protocols.MAX_MESSAGE_BYTES - 5]));
        assertThat(largestMessage.getSerializedSize()).isEqualTo(Protocols.MAX_MESSAGE_BYTES);
        List<BytesValue> messages = List.of(BytesValue.getDefaultInstance(), createMessage(0, 65_000), largestMessage);
        Endpoint client = fixture.connectClient();
        client.runOnLoop(() -> messages.forEach(client.connection::send));
        Endpoint server = takeElement(fixture.acceptedEndpoints);
        for (BytesValue message : messages) {
            assertThat(takeElement(server.messages).message()).isEqualTo(message);
        }
    }

    @Test
    void failsConnectionOnOversizedSend() throws Exception {
        Endpoint client = fixture.connectClient();
        client.runOnLoop(() -> {
            client.connection.send(createMessage(0, Protocols.MAX_MESSAGE_BYTES));
            assertThat(client.closeCauses).isEmpty();
        });
        assertThat(takeElement(client.closeCauses).getMessage()).contains("the limits are");
    }

    @Test
    void reportsClientCloseToServerOnly() throws Exception {
        Endpoint client = fixture.connectClient();
        verifyClose(client, takeElement(fixture.acceptedEndpoints));
    }

    @Test
    void reportsServerCloseToClientOnly() throws Exception {
        Endpoint client = fixture.connectClient();
        verifyClose(takeElement(fixture.acceptedEndpoints), client);
    }

    @Test
    void stopsDeliveryWhenListenerCloses() throws Exception {
        Endpoint client = fixture.connectClient();
        Endpoint server = takeElement(fixture.acceptedEndpoints);
        server.messageAction = server.connection::close;
        client.runOnLoop(() -> {
            for (int index = 0; index < 100; index++) {
                client.connection.send(createMessage(index, 0));
            }
        });
        takeElement(client.closeCauses);
        assertThat(callOnLoop(server.loop, server.messages::size)).isEqualTo(1);
    }

    @Test
    void reportsListenerExceptionAndFailsConnection() throws Exception {
        Endpoint client = fixture.connectClient();
        Endpoint server = takeElement(fixture.acceptedEndpoints);
        var expectedError = new IllegalStateException("violated invariant");
        server.messageAction = () -> {
            throw expectedError;
        };
        client.sendMessage(createMessage(0, 0));
        assertThat(takeElement(fixture.uncaughtExceptions)).isSameAs(expectedError);
        assertThat(takeElement(server.closeCauses).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(takeElement(client.closeCauses).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void connectsToRestartedServerAtFirstAttempt() throws Exception {
        Endpoint client = fixture.connectClient();
        takeElement(fixture.acceptedEndpoints);
        fixture.serverNetwork.close();
        assertThat(takeElement(client.closeCauses).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        for (int attempt = 0; attempt < 5; attempt++) {
            Failure cause = takeElement(fixture.connectClient().closeCauses);
            assertThat(cause.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
            assertThat(cause.getMessage()).contains(fixture.address, "refused");
        }
        fixture.startServer(fixture.address);
        fixture.connectClient().sendMessage(createMessage(7, 0));
        assertThat(takeElement(takeElement(fixture.acceptedEndpoints).messages).message())
                .isEqualTo(createMessage(7, 0));
    }

    @Test
    void dropsSendsOfLoopThatWasBusyWhileNetworkClosed() throws Exception {
        fixture.connectClient();
        Endpoint server = takeElement(fixture.acceptedEndpoints);
        var loopRelease = new CompletableFuture<Void>();
        server.loop.execute(() -> {
            loopRelease.join();
            server.connection.send(createMessage(0, 0));
        });
        fixture.serverNetwork.close();
        loopRelease.complete(null);
        assertThat(takeElement(server.closeCauses).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void reportsMalformedAddressAsUnavailable() throws Exception {
        for (String address : List.of("", "127.0.0.1", "127.0.0.1:99999", ":80")) {
            Endpoint client = fixture.connectClient(fixture.clientNetwork, fixture.protocol, address);
            assertThat(takeElement(client.closeCauses).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        }
    }

    @Test
    void refusesToBindPortInUse() {
        try (var network = new SocketNetwork(LoopbackFixture.CLUSTER_ID, fixture.serverSecurity)) {
            assertThatThrownBy(() -> network.bindDataPlane(fixture.address))
                    .hasMessageContaining("cannot listen on " + fixture.address);
            assertThatThrownBy(() -> network.bindControlPlane(fixture.address, List.of()))
                    .hasMessageContaining("cannot listen on " + fixture.address);
        }
    }

    @Test
    void rejectsOtherClusterId() throws Exception {
        try (var network = new SocketNetwork("other-cluster", fixture.clientSecurity)) {
            Endpoint client = fixture.connectClient(network, fixture.protocol, fixture.address);
            client.sendMessage(createMessage(0, 1 << 20));
            Failure cause = takeElement(client.closeCauses);
            assertThat(cause.getCode()).isEqualTo(ErrorCode.HANDSHAKE_REJECTED);
            assertThat(cause.getMessage()).contains("other-cluster", LoopbackFixture.CLUSTER_ID);
            assertThat(fixture.acceptedEndpoints).isEmpty();
        }
    }

    @Test
    void rejectsUnknownProtocol() throws Exception {
        Endpoint client = fixture.connectClient(
                fixture.clientNetwork, LoopbackFixture.createProtocol("unknown", plane), fixture.address);
        assertThat(takeElement(client.closeCauses).getCode()).isEqualTo(ErrorCode.HANDSHAKE_REJECTED);
    }

    @Test
    void pushesBackOnClientWhileServerReadIsDisabled() throws Exception {
        Endpoint client = fixture.connectClient();
        verifyBackPressure(client, takeElement(fixture.acceptedEndpoints));
    }

    @Test
    void pushesBackOnServerWhileClientReadIsDisabled() throws Exception {
        Endpoint client = fixture.connectClient();
        verifyBackPressure(takeElement(fixture.acceptedEndpoints), client);
    }

    @Test
    void servesManyConnections() throws Exception {
        List<Endpoint> clients = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            clients.add(fixture.connectClient());
            clients.get(index).sendMessage(createMessage(index, 0));
        }
        for (int index = 0; index < clients.size(); index++) {
            Endpoint server = takeElement(fixture.acceptedEndpoints);
            server.sendMessage(takeElement(server.messages).message());
        }
        for (int index = 0; index < clients.size(); index++) {
            assertThat(takeElement(clients.get(index).messages).message()).isEqualTo(createMessage(index, 0));
        }
    }

    private static void verifyOrder(Endpoint sender, Endpoint receiver) throws InterruptedException {
        int messageCount = 20_000;
        sender.runOnLoop(() -> {
            for (int index = 0; index < messageCount; index++) {
                sender.connection.send(createMessage(index, index % 300));
            }
        });
        for (int index = 0; index < messageCount; index++) {
            assertThat(takeElement(receiver.messages).message()).isEqualTo(createMessage(index, index % 300));
        }
    }

    private static void verifyClose(Endpoint closer, Endpoint peer) throws InterruptedException {
        ByteBuf droppedPayload = Unpooled.buffer(1).writeByte(1);
        closer.runOnLoop(() -> {
            closer.connection.close();
            closer.connection.close();
            closer.connection.send(createMessage(0, 0), droppedPayload);
        });
        assertThat(droppedPayload.refCnt()).isZero();
        assertThat(takeElement(peer.closeCauses).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        peer.sendMessage(createMessage(0, 0));
        assertThat(callOnLoop(peer.loop, peer.closeCauses::size)).isZero();
        assertThat(callOnLoop(closer.loop, closer.closeCauses::size)).isZero();
        assertThat(peer.messages).isEmpty();
        assertThat(closer.messages).isEmpty();
    }

    /** Sends 128 MiB, which exceeds every buffer between the two ends, only while the connection is writable. */
    private void verifyBackPressure(Endpoint sender, Endpoint receiver) throws InterruptedException {
        int messageCount = 2048;
        int paddingBytes = 64 << 10;
        var sentCount = new AtomicInteger();
        receiver.runOnLoop(() -> receiver.connection.setReadEnabled(false));
        callOnLoop(fixture.socketLoop, () -> true);
        sender.writableAction = () -> {
            while (sentCount.get() < messageCount && sender.connection.isWritable()) {
                sender.connection.send(createMessage(sentCount.getAndIncrement(), paddingBytes));
            }
        };
        sender.runOnLoop(sender.writableAction);
        waitUntil(() -> !callOnLoop(sender.loop, sender.connection::isWritable));
        assertThat(receiver.messages.poll(300, TimeUnit.MILLISECONDS)).isNull();
        assertThat(sentCount.get()).isLessThan(messageCount / 2);

        receiver.runOnLoop(() -> receiver.connection.setReadEnabled(true));
        for (int index = 0; index < messageCount; index++) {
            assertThat(takeElement(receiver.messages).message()).isEqualTo(createMessage(index, paddingBytes));
        }
    }

    private static BytesValue createMessage(int index, int paddingBytes) {
        return BytesValue.of(ByteString.copyFromUtf8(index + "-".repeat(paddingBytes)));
    }
}
