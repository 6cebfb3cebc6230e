package io.leasefs.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.runtime.OffloadingNetwork;
import io.leasefs.protocol.runtime.Protocol;
import io.leasefs.protocol.runtime.Protocol.Plane;
import io.leasefs.protocol.wire.Failure;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A server and a client network on loopback, with endpoints that record their events. */
final class LoopbackFixture implements AutoCloseable {
    static final String CLUSTER_ID = "test-cluster";
    static final long TIMEOUT_SECONDS = 60;
    static final TransportSecurity LOOPBACK_NODE =
            TransportSecurity.createLoopbackNode(ByteString.copyFromUtf8("node secret"));
    private static final Queue<PortRange> RESERVED_PORTS = new ConcurrentLinkedQueue<>();

    final BlockingQueue<Throwable> uncaughtExceptions = new LinkedBlockingQueue<>();
    final EventLoopPool pool = new EventLoopPool("test", 3, (thread, error) -> uncaughtExceptions.add(error));
    final EventLoop clientLoop = pool.getLoops().get(0);
    final EventLoop serverLoop = pool.getLoops().get(1);
    final EventLoop socketLoop = pool.getLoops().get(2);
    final SocketNetwork clientNetwork;
    final TransportSecurity serverSecurity;
    final TransportSecurity clientSecurity;
    final BlockingQueue<Endpoint> acceptedEndpoints = new LinkedBlockingQueue<>();
    final Protocol<BytesValue, BytesValue> protocol;
    final String address;
    final long handshakeTimeoutMillis;

    SocketNetwork serverNetwork;
    volatile boolean authenticatesPeers = true;
    private boolean isOffloading;

    /** A binding of a port. */
    interface Binder {
        void bindAddress(String address) throws IOException;
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
    record Received(BytesValue message, byte[] payload) {}

    LoopbackFixture(Plane plane) throws IOException {
        this(plane, false);
    }

    LoopbackFixture(Plane plane, boolean hasTls) throws IOException {
        this(
                plane,
                hasTls ? TestAuthority.CLUSTER.createNode(TestAuthority.getServerRole(plane)) : LOOPBACK_NODE,
                hasTls ? TestAuthority.CLUSTER.createClient() : TransportSecurity.LOOPBACK_CLIENT,
                Sockets.HANDSHAKE_TIMEOUT_MILLIS);
    }

    LoopbackFixture(
            Plane plane,
            TransportSecurity serverSecurity,
            TransportSecurity clientSecurity,
            long handshakeTimeoutMillis)
            throws IOException {
        this.serverSecurity = serverSecurity;
        this.clientSecurity = clientSecurity;
        this.handshakeTimeoutMillis = handshakeTimeoutMillis;
        clientNetwork = new SocketNetwork(CLUSTER_ID, clientSecurity);
        protocol = createProtocol("test", plane);
        address = bindFreePort(this::startServer);
    }

    static Protocol<BytesValue, BytesValue> createProtocol(String name, Plane plane) {
        return new Protocol<>(name, plane, BytesValue.getDefaultInstance(), BytesValue.getDefaultInstance(), true);
    }

    /** Binds a port that no other test draws until this JVM exits, also while its server is down. Returns the address. */
    static String bindFreePort(Binder binder) throws IOException {
        PortRange port = PortRange.reservePorts(1);
        RESERVED_PORTS.add(port);
        binder.bindAddress(port.getBaseAddress());
        return port.getBaseAddress();
    }

    static <T> T takeElement(BlockingQueue<T> queue) throws InterruptedException {
        T element = queue.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        assertThat(element).as("an event within the timeout").isNotNull();
        return element;
    }

    static <T> T callOnLoop(EventLoop loop, Supplier<T> supplier) {
        return CompletableFuture.supplyAsync(supplier, loop)
                .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
        while (!condition.getAsBoolean()) {
            assertThat(deadlineNanos - System.nanoTime()).as("time left").isPositive();
            Thread.sleep(5);
        }
    }

    void startServer(String serverAddress) throws IOException {
        if (serverNetwork != null) {
            serverNetwork.close();
        }
        serverNetwork = new SocketNetwork(CLUSTER_ID, serverSecurity, handshakeTimeoutMillis);
        wrapNetwork(serverNetwork).listen(protocol, () -> serverLoop, connection -> {
            var endpoint = new Endpoint(serverLoop);
            endpoint.connection = connection;
            if (authenticatesPeers) {
                connection.markAuthenticated();
            }
            acceptedEndpoints.add(endpoint);
            return endpoint;
        });
        if (protocol.plane() == Plane.DATA) {
            serverNetwork.bindDataPlane(serverAddress);
        } else {
            serverNetwork.bindControlPlane(serverAddress, List.of());
        }
    }

    /** Moves the sockets of later connections to {@link #socketLoop}. */
    void startOffloading() throws IOException {
        isOffloading = true;
        startServer(address);
    }

    private Network wrapNetwork(SocketNetwork network) {
        return isOffloading ? new OffloadingNetwork(network, List.of(socketLoop)) : network;
    }

    Endpoint connectClient() {
        return connectClient(clientNetwork, protocol, address);
    }

    Endpoint connectClient(SocketNetwork network, Protocol<BytesValue, BytesValue> clientProtocol, String target) {
        var endpoint = new Endpoint(clientLoop);
        endpoint.connection = callOnLoop(
                clientLoop, () -> wrapNetwork(network).connect(clientProtocol, target, clientLoop, endpoint));
        return endpoint;
    }

    @Override
    public void close() {
        clientNetwork.close();
        serverNetwork.close();
        pool.close();
        assertThat(uncaughtExceptions).isEmpty();
    }

    /** One end of a connection. It checks that each event arrives on its loop's thread. */
    static final class Endpoint implements ConnectionListener<BytesValue> {
        final EventLoop loop;
        final BlockingQueue<Received> messages = new LinkedBlockingQueue<>();
        final BlockingQueue<Failure> closeCauses = new LinkedBlockingQueue<>();
        volatile Connection<BytesValue> connection;
        volatile Runnable messageAction = () -> {};
        volatile Runnable writableAction = () -> {};

        Endpoint(EventLoop loop) {
            this.loop = loop;
        }

        void runOnLoop(Runnable task) {
            callOnLoop(loop, () -> {
                task.run();
                return true;
            });
        }

        void sendMessage(BytesValue message) {
            runOnLoop(() -> connection.send(message));
        }

        @Override
        public void onMessage(BytesValue message, ByteBuf payload) {
            verifyThread();
            messages.add(new Received(message, ByteBufUtil.getBytes(payload)));
            messageAction.run();
        }

        @Override
        public void onClose(Failure cause) {
            verifyThread();
            closeCauses.add(cause);
        }

        @Override
        public void onWritable() {
            verifyThread();
            writableAction.run();
        }

        private void verifyThread() {
            assertThat(NettyEventLoop.castLoop(loop).getIoLoop().inEventLoop()).isTrue();
        }
    }
}
