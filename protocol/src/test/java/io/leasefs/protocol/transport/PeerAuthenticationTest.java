package io.leasefs.protocol.transport;

import static io.leasefs.protocol.transport.LoopbackFixture.CLUSTER_ID;
import static io.leasefs.protocol.transport.LoopbackFixture.LOOPBACK_NODE;
import static io.leasefs.protocol.transport.LoopbackFixture.takeElement;
import static io.leasefs.protocol.transport.TestAuthority.CLUSTER;
import static io.leasefs.protocol.transport.TransportSecurity.LOOPBACK_CLIENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Protocol;
import io.leasefs.protocol.runtime.Protocol.Plane;
import io.leasefs.protocol.security.NodeRole;
import io.leasefs.protocol.transport.LoopbackFixture.Endpoint;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which peers the two planes accept, and what a peer may use before it is authenticated. */
final class PeerAuthenticationTest {
    private static final long NO_TIMEOUT_MILLIS = Duration.ofHours(1).toMillis();
    private static final BytesValue SMALL_MESSAGE = BytesValue.of(ByteString.copyFrom(new byte[100]));
    private static final BytesValue LARGE_MESSAGE = BytesValue.of(ByteString.copyFrom(new byte[1 << 20]));

    @ParameterizedTest
    @EnumSource(Plane.class)
    void clientSendsNothingToServerWithoutValidCertificateOfItsRole(Plane plane) throws Exception {
        NodeRole role = TestAuthority.getServerRole(plane);
        var untrustedServers = new ArrayList<>(List.of(
                TestAuthority.OTHER.createNode(role),
                CLUSTER.createNode(role, Instant.now().minusSeconds(60)),
                LOOPBACK_NODE));
        for (NodeRole otherRole : EnumSet.complementOf(EnumSet.of(role))) {
            untrustedServers.add(CLUSTER.createNode(otherRole));
        }
        for (TransportSecurity untrustedServer : untrustedServers) {
            try (var fixture = new LoopbackFixture(plane, untrustedServer, CLUSTER.createClient(), NO_TIMEOUT_MILLIS)) {
                Endpoint client = fixture.connectClient();
                client.sendMessage(SMALL_MESSAGE);

                Failure cause = takeElement(client.closeCauses);
                assertThat(cause.getCode()).as(cause.getMessage()).isEqualTo(ErrorCode.HANDSHAKE_REJECTED);
                assertThat(fixture.acceptedEndpoints).isEmpty();
            }
        }
    }

    @ParameterizedTest
    @EnumSource(Plane.class)
    void tlsServerRefusesPlaintextClient(Plane plane) throws Exception {
        try (var fixture = new LoopbackFixture(
                plane, CLUSTER.createNode(TestAuthority.getServerRole(plane)), LOOPBACK_CLIENT, NO_TIMEOUT_MILLIS)) {
            takeElement(fixture.connectClient().closeCauses);
            assertThat(fixture.acceptedEndpoints).isEmpty();
        }
    }

    @Test
    void admitsOnlyChunkServersToReportsAndOnlyMetadataServersToExtraServices() throws Exception {
        TransportSecurity server = CLUSTER.createNode(NodeRole.METADATA_SERVER);

        assertThat(listAdmittingServices(server, server)).containsExactly("extra");
        assertThat(listAdmittingServices(server, CLUSTER.createNode(NodeRole.CHUNK_SERVER)))
                .containsExactly("report");
        assertThat(listAdmittingServices(server, CLUSTER.createNode(NodeRole.GATEWAY)))
                .isEmpty();
        assertThat(listAdmittingServices(server, CLUSTER.createClient())).isEmpty();
        for (NodeRole role : NodeRole.values()) {
            assertThat(listAdmittingServices(server, TestAuthority.OTHER.createNode(role)))
                    .isEmpty();
            assertThat(listAdmittingServices(
                            server, CLUSTER.createNode(role, Instant.now().minusSeconds(60))))
                    .isEmpty();
        }
    }

    @Test
    void requiresNodeSecretWithoutTls() throws Exception {
        assertThat(listAdmittingServices(LOOPBACK_NODE, LOOPBACK_NODE)).containsExactly("report", "extra");
        assertThat(listAdmittingServices(
                        LOOPBACK_NODE, TransportSecurity.createLoopbackNode(ByteString.copyFromUtf8("other"))))
                .isEmpty();
        assertThat(listAdmittingServices(LOOPBACK_NODE, LOOPBACK_CLIENT)).isEmpty();
        assertThat(listAdmittingServices(LOOPBACK_CLIENT, LOOPBACK_CLIENT)).isEmpty();
    }

    @Test
    void refusesToListenBeyondLoopbackWithoutTls() throws IOException {
        for (String address : List.of("0.0.0.0:1", "[::]:1")) {
            assertThatThrownBy(() -> LOOPBACK_NODE.resolveListenAddress(address))
                    .hasMessageContaining("leasefs credentials create");
            assertThat(CLUSTER.createNode(NodeRole.CHUNK_SERVER)
                            .resolveListenAddress(address)
                            .getAddress()
                            .isAnyLocalAddress())
                    .isTrue();
        }
    }

    @Test
    void refusesToConnectBeyondLoopbackWithoutTls() {
        // An embedded channel has no socket.
        var channel = new EmbeddedChannel(new TransportSecurity.LoopbackGuard());

        assertThat(channel.connect(Sockets.parseAddress("192.0.2.1:1")).cause()).hasMessageContaining("tls.ca.file");
    }

    @ParameterizedTest
    @EnumSource(Plane.class)
    void closesOnlyUnauthenticatedConnectionAtTimeout(Plane plane) throws Exception {
        try (var fixture = new LoopbackFixture(plane, LOOPBACK_NODE, LOOPBACK_CLIENT, 3000)) {
            Endpoint authenticatedClient = fixture.connectClient();
            Endpoint server = takeElement(fixture.acceptedEndpoints);
            fixture.authenticatesPeers = false;

            takeElement(fixture.connectClient().closeCauses);

            authenticatedClient.sendMessage(LARGE_MESSAGE);
            assertThat(takeElement(server.messages).message()).isEqualTo(LARGE_MESSAGE);
        }
    }

    @ParameterizedTest
    @EnumSource(Plane.class)
    void closesOldestUnauthenticatedSocketAtLimitAndAdmitsNewPeer(Plane plane) throws Exception {
        try (var fixture = new LoopbackFixture(plane, LOOPBACK_NODE, LOOPBACK_CLIENT, NO_TIMEOUT_MILLIS);
                Closer sockets = Closer.create()) {
            fixture.authenticatesPeers = false;
            Endpoint oldestClient = fixture.connectClient();
            takeElement(fixture.acceptedEndpoints);
            for (int index = 0; index < UnauthenticatedSockets.MAX_SOCKET_COUNT; index++) {
                sockets.register(new Socket()).connect(Sockets.parseAddress(fixture.address));
            }

            takeElement(oldestClient.closeCauses);
            fixture.connectClient().sendMessage(SMALL_MESSAGE);
            assertThat(takeElement(takeElement(fixture.acceptedEndpoints).messages)
                            .message())
                    .isEqualTo(SMALL_MESSAGE);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesLargeDataFrameBeforeAuthentication(boolean hasTls) throws Exception {
        try (var fixture = new LoopbackFixture(Plane.DATA, hasTls)) {
            fixture.authenticatesPeers = false;
            fixture.connectClient().sendMessage(LARGE_MESSAGE);

            assertThat(takeElement(takeElement(fixture.acceptedEndpoints).closeCauses)
                            .getMessage())
                    .contains("oversized frame");
        }
    }

    @Test
    void refusesManyDataFramesBeforeAuthentication() throws Exception {
        try (var fixture = new LoopbackFixture(Plane.DATA)) {
            fixture.authenticatesPeers = false;
            Endpoint client = fixture.connectClient();
            for (int index = 0; index < 300; index++) {
                client.sendMessage(SMALL_MESSAGE);
            }

            assertThat(takeElement(takeElement(fixture.acceptedEndpoints).closeCauses)
                            .getMessage())
                    .contains("without a valid grant");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsLargeControlMessageOnlyAfterAuthentication(boolean hasTls) throws Exception {
        try (var fixture = new LoopbackFixture(Plane.CONTROL, hasTls)) {
            fixture.authenticatesPeers = false;
            fixture.connectClient().sendMessage(LARGE_MESSAGE);
            Endpoint server = takeElement(fixture.acceptedEndpoints);
            assertThat(server.messages.poll(500, TimeUnit.MILLISECONDS)).isNull();

            server.runOnLoop(server.connection::markAuthenticated);

            assertThat(takeElement(server.messages).message()).isEqualTo(LARGE_MESSAGE);
        }
    }

    private static List<String> listAdmittingServices(TransportSecurity serverSecurity, TransportSecurity peerSecurity)
            throws Exception {
        List<String> serviceNames = new CopyOnWriteArrayList<>();
        var extraMethod = MessageBatches.createMethod("unused").toBuilder()
                .setFullMethodName("test.Extra/call")
                .build();
        ServerServiceDefinition extraService = ServerServiceDefinition.builder("test.Extra")
                .addMethod(extraMethod, (call, headers) -> {
                    serviceNames.add("extra");
                    return HandshakeInterceptor.rejectCall(call, "admitted");
                })
                .build();
        try (var pool = new EventLoopPool("test", 1);
                var server = new SocketNetwork(CLUSTER_ID, serverSecurity);
                var peer = new SocketNetwork(CLUSTER_ID, peerSecurity)) {
            EventLoop loop = pool.getLoops().get(0);
            server.listen(
                    new Protocol<>("report", Plane.CONTROL, SMALL_MESSAGE, SMALL_MESSAGE, false),
                    () -> loop,
                    connection -> {
                        serviceNames.add("report");
                        connection.close();
                        return new Endpoint(loop);
                    });
            String address =
                    LoopbackFixture.bindFreePort(target -> server.bindControlPlane(target, List.of(extraService)));
            for (var method : List.of(MessageBatches.createMethod("report"), extraMethod)) {
                var closeStatus = new CompletableFuture<Status>();
                peer.createControlChannel(address)
                        .newCall(method, CallOptions.DEFAULT)
                        .start(
                                new ClientCall.Listener<>() {
                                    @Override
                                    public void onClose(Status status, Metadata trailers) {
                                        closeStatus.complete(status);
                                    }
                                },
                                new Metadata());
                closeStatus.get(LoopbackFixture.TIMEOUT_SECONDS, TimeUnit.SECONDS);
            }
        }
        return serviceNames;
    }
}
