package io.leasefs.protocol.transport;

import static io.leasefs.protocol.transport.LoopbackFixture.CLUSTER_ID;
import static io.leasefs.protocol.transport.LoopbackFixture.takeElement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.BytesValue;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.leasefs.protocol.runtime.Protocol.Plane;
import io.leasefs.protocol.transport.LoopbackFixture.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ControlPlaneTest {
    private static final byte[] REQUEST = {1, 2, 3};
    private static final MethodDescriptor<byte[], byte[]> ECHO_METHOD =
            MessageBatches.createMethod("unused").toBuilder()
                    .setType(MethodDescriptor.MethodType.UNARY)
                    .setFullMethodName("test.Echo/echo")
                    .build();
    private static final List<ServerServiceDefinition> ECHO_SERVICES =
            List.of(ServerServiceDefinition.builder("test.Echo")
                    .addMethod(ECHO_METHOD, ServerCalls.asyncUnaryCall((request, observer) -> {
                        observer.onNext(request);
                        observer.onCompleted();
                    }))
                    .build());

    @Test
    void checksClusterIdOfExtraServices() throws IOException {
        try (var network = new SocketNetwork(CLUSTER_ID, LoopbackFixture.LOOPBACK_NODE);
                var otherNetwork = new SocketNetwork("other-cluster", LoopbackFixture.LOOPBACK_NODE)) {
            String address = LoopbackFixture.bindFreePort(target -> network.bindControlPlane(target, ECHO_SERVICES));
            assertThat(callEcho(network.createControlChannel(address))).isEqualTo(REQUEST);
            assertThatThrownBy(() -> callEcho(otherNetwork.createControlChannel(address)))
                    .hasMessageContainingAll("FAILED_PRECONDITION", "other-cluster");
        }
    }

    @Test
    void sharedChannelReachesRestartedServerAtFirstCall() throws Exception {
        String address;
        try (var network = new SocketNetwork(CLUSTER_ID, LoopbackFixture.LOOPBACK_NODE)) {
            address = LoopbackFixture.bindFreePort(target -> network.bindControlPlane(target, ECHO_SERVICES));
        }
        try (var network = new SocketNetwork(CLUSTER_ID, LoopbackFixture.LOOPBACK_NODE)) {
            ManagedChannel channel = network.createControlChannel(address);
            for (int attempt = 0; attempt < 10; attempt++) {
                assertThatThrownBy(() -> callEcho(channel)).hasMessageContaining("UNAVAILABLE");
            }
            network.bindControlPlane(address, ECHO_SERVICES);
            assertThat(callEcho(channel)).isEqualTo(REQUEST);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesPeersWhileAClientBlocksItsIoThread(boolean hasTls) throws Exception {
        var ioThreadPermits = new Semaphore(0);
        try (var fixture = new LoopbackFixture(Plane.CONTROL, hasTls);
                var network = new SocketNetwork(CLUSTER_ID, fixture.serverSecurity)) {
            network.listen(
                    fixture.protocol,
                    () -> {
                        ioThreadPermits.acquireUninterruptibly();
                        return fixture.serverLoop;
                    },
                    connection -> new Endpoint(fixture.serverLoop));
            String address = LoopbackFixture.bindFreePort(target -> network.bindControlPlane(target, ECHO_SERVICES));
            // More sockets than I/O threads, so that one would share its thread with any client.
            List<ManagedChannel> channels = Stream.generate(() -> network.createControlChannel(address))
                    .limit(8)
                    .toList();
            channels.forEach(ControlPlaneTest::callEcho);
            try {
                fixture.connectClient(fixture.clientNetwork, fixture.protocol, address);
                LoopbackFixture.waitUntil(ioThreadPermits::hasQueuedThreads);

                assertThat(channels)
                        .allSatisfy(channel -> assertThat(callEcho(channel)).isEqualTo(REQUEST));
            } finally {
                ioThreadPermits.release();
            }
        }
    }

    @Test
    void failsOnlyTheConnectionThatSendsMalformedBatch() throws Exception {
        try (var fixture = new LoopbackFixture(Plane.CONTROL)) {
            Endpoint client = fixture.connectClient();
            Endpoint server = takeElement(fixture.acceptedEndpoints);
            ManagedChannel channel = fixture.clientNetwork.createControlChannel(fixture.address);
            for (byte[] batch : List.of(new byte[] {5, 1}, new byte[MessageBatches.MAX_MESSAGE_COUNT + 1])) {
                ClientCall<byte[], byte[]> call =
                        channel.newCall(MessageBatches.createMethod("test"), CallOptions.DEFAULT);
                call.start(new ClientCall.Listener<>() {}, new Metadata());
                call.sendMessage(batch);
                assertThat(takeElement(takeElement(fixture.acceptedEndpoints).closeCauses)
                                .getMessage())
                        .contains("malformed message");
            }
            client.sendMessage(BytesValue.getDefaultInstance());
            assertThat(takeElement(server.messages).message()).isEqualTo(BytesValue.getDefaultInstance());
        }
    }

    @Test
    void releasesTheChannelOfAClosedConnection() throws IOException {
        try (var fixture = new LoopbackFixture(Plane.CONTROL);
                var plane = new ControlPlane(
                        CLUSTER_ID,
                        fixture.clientSecurity,
                        new UnauthenticatedSockets(fixture.handshakeTimeoutMillis),
                        new HostResolver(InetAddress::getByName))) {
            var endpoint = new Endpoint(fixture.clientLoop);
            NettyEventLoop loop = NettyEventLoop.castLoop(fixture.clientLoop);
            endpoint.runOnLoop(
                    () -> endpoint.connection = plane.connect(fixture.protocol, fixture.address, loop, endpoint));
            assertThat(plane.getChannelCount()).isOne();

            endpoint.runOnLoop(endpoint.connection::close);

            assertThat(plane.getChannelCount()).isZero();
        }
    }

    @Test
    void decodesOrRefusesRandomBatches() {
        var random = new Random(1);
        int refusedCount = 0;
        for (int trial = 0; trial < 50_000; trial++) {
            byte[] batch = new byte[random.nextInt(24)];
            for (int index = 0; index < batch.length; index++) {
                batch[index] = (byte) random.nextInt(1 << random.nextInt(9));
            }
            try {
                assertThat(MessageBatches.decodeBatch(batch, BytesValue.parser()))
                        .hasSizeLessThanOrEqualTo(batch.length);
            } catch (IOException error) {
                refusedCount++;
            }
        }
        assertThat(refusedCount).isStrictlyBetween(0, 50_000);
    }

    private static byte[] callEcho(ManagedChannel channel) {
        CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(LoopbackFixture.TIMEOUT_SECONDS, TimeUnit.SECONDS);
        return ClientCalls.blockingUnaryCall(channel, ECHO_METHOD, options, REQUEST);
    }
}
