package io.leasefs.protocol.transport;

import com.google.protobuf.Message;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.InsecureServerCredentials;
import io.grpc.ManagedChannel;
import io.grpc.NameResolverRegistry;
import io.grpc.Server;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.NettySslContextChannelCredentials;
import io.grpc.netty.NettySslContextServerCredentials;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.Protocol;
import io.leasefs.protocol.security.NodeRole;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Builds the gRPC server and channels. Thread-safe. */
final class ControlPlane implements AutoCloseable {
    static {
        FrameLogRedirector.installRedirector();
    }

    private static final int MAX_IO_THREAD_COUNT = 4;
    private static final int FLOW_CONTROL_WINDOW_BYTES = 2 << 20;
    private static final int MAX_CALLS_PER_SOCKET = 1024;

    /** Extra services carry messages of their own, such as batches of log entries. */
    private static final int MAX_GRPC_MESSAGE_BYTES = 4 * MessageBatches.MAX_BYTES;

    /** The server drops a client that is silent for twice this time, far longer than a lease lasts. */
    private static final long SERVER_KEEPALIVE_SECONDS = 120;

    /** A shared channel replaces a socket that is silent for twice this time. */
    private static final long CHANNEL_KEEPALIVE_SECONDS = 10;

    private static final int CLIENT_DELIVERY_TIMEOUT_MILLIS = 5_000;

    /** Longer than a client's timeout, because a chunk server's next connection must start with a full report. */
    private static final int NODE_DELIVERY_TIMEOUT_MILLIS = 10_000;

    private final HandshakeInterceptor handshakeInterceptor;
    private final TransportSecurity security;
    private final HostResolver resolver;
    private final UnauthenticatedSockets unauthenticatedSockets;
    private final List<Acceptor<?, ?>> acceptors = new ArrayList<>();
    private final Set<ManagedChannel> channels = ConcurrentHashMap.newKeySet();

    private final Map<String, EventLoopGroup> ioGroupsByName = new HashMap<>();
    private @Nullable Server server;

    ControlPlane(
            String clusterId,
            TransportSecurity security,
            UnauthenticatedSockets unauthenticatedSockets,
            HostResolver resolver) {
        this.resolver = resolver;
        this.security = security;
        this.unauthenticatedSockets = unauthenticatedSockets;
        this.handshakeInterceptor = new HandshakeInterceptor(clusterId);
    }

    synchronized void addAcceptor(Acceptor<?, ?> acceptor) {
        if (server != null) {
            throw new IllegalStateException(
                    "listen for protocol " + acceptor.protocol().name() + " must precede bindControlPlane");
        }
        acceptors.add(acceptor);
    }

    synchronized void bindAddress(InetSocketAddress address, List<ServerServiceDefinition> extraServices)
            throws IOException {
        if (server != null) {
            throw new IllegalStateException("the control plane is already bound");
        }
        var authenticator = new PeerAuthenticator(security, unauthenticatedSockets, acceptors);
        ServerServiceDefinition.Builder service = ServerServiceDefinition.builder(MessageBatches.SERVICE_NAME);
        for (Acceptor<?, ?> acceptor : acceptors) {
            ServerCallHandler<byte[], byte[]> handler =
                    (call, headers) -> ControlServerConnection.acceptCall(acceptor, call, authenticator);
            service.addMethod(
                    MessageBatches.createMethod(acceptor.protocol().name()),
                    acceptor.protocol().admitsClients() ? new ClientConnectionLimit(handler) : handler);
        }
        SslContext tlsContext = security.getServerContext();
        var credentials = tlsContext == null
                ? InsecureServerCredentials.create()
                : NettySslContextServerCredentials.create(tlsContext);
        EventLoopGroup peerGroup = getPeerGroup();
        EventLoopGroup ioGroup = ioGroupsByName.computeIfAbsent(
                "leasefs-control",
                name -> PeerSocketRouter.createWorkerGroup(
                        Math.min(MAX_IO_THREAD_COUNT, Runtime.getRuntime().availableProcessors()),
                        new DefaultThreadFactory(name, true),
                        peerGroup));
        NettyServerBuilder builder = NettyServerBuilder.forAddress(address, credentials)
                .channelFactory(() -> PeerSocketRouter.classifySockets(
                        Sockets.limitRetransmissionTimeout(unauthenticatedSockets.createServerChannel())))
                // The accepting thread also performs TLS handshakes, so it accepts sockets no faster than the server
                // can complete their handshakes.
                .bossEventLoopGroup(ioGroup)
                .workerEventLoopGroup(ioGroup)
                .withOption(ChannelOption.SO_REUSEADDR, true)
                .directExecutor()
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .maxInboundMessageSize(MAX_GRPC_MESSAGE_BYTES)
                .maxConcurrentCallsPerConnection(MAX_CALLS_PER_SOCKET)
                .handshakeTimeout(Sockets.HANDSHAKE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .keepAliveTime(SERVER_KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .keepAliveTimeout(SERVER_KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .maxConnectionIdle(SERVER_KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .permitKeepAliveTime(CHANNEL_KEEPALIVE_SECONDS / 2, TimeUnit.SECONDS)
                .permitKeepAliveWithoutCalls(true)
                .addService(service.build())
                .addServices(extraServices)
                .intercept(authenticator)
                .intercept(handshakeInterceptor);
        Sockets.setOptions(builder::withChildOption);
        server = builder.build().start();
    }

    <Q extends Message, R extends Message> Connection<Q> connect(
            Protocol<Q, R> protocol, String address, NettyEventLoop loop, ConnectionListener<R> listener) {
        NettyChannelBuilder builder = createChannelBuilder(address, loop.getIoLoop());
        var socket = new AtomicReference<@Nullable SocketChannel>();
        builder.channelFactory(() -> {
            SocketChannel newSocket = createClientChannel();
            socket.set(newSocket);
            return protocol.admitsClients() ? Sockets.delayAcknowledgements(newSocket) : newSocket;
        });
        int timeoutMillis = protocol.admitsClients() ? CLIENT_DELIVERY_TIMEOUT_MILLIS : NODE_DELIVERY_TIMEOUT_MILLIS;
        Sockets.setDeliveryTimeout(builder::withOption, timeoutMillis);
        IntConsumer timeoutExtender = extraSeconds -> {
            // The socket belongs to the calling loop, so it cannot close meanwhile.
            SocketChannel currentSocket = socket.get();
            if (currentSocket != null && currentSocket.isActive()) {
                Sockets.setDeliveryTimeout(currentSocket.config()::setOption, timeoutMillis + 1000 * extraSeconds);
            }
        };
        ManagedChannel channel = builder.build();
        channels.add(channel);
        var connection = new ControlClientConnection<>(
                loop, protocol, address, channel, security.hasTls(), timeoutExtender, () -> {
                    channels.remove(channel);
                    channel.shutdownNow();
                });
        connection.attachListener(unused -> listener);
        connection.startCall();
        return connection;
    }

    int getChannelCount() {
        return channels.size();
    }

    /** Shared channels have their own thread at both ends, so that thousands of accepted sockets do not delay them. */
    ManagedChannel createSharedChannel(String address) {
        ManagedChannel channel = new ReconnectingChannel(() -> createChannelBuilder(address, getPeerGroup())
                .channelFactory(() -> PeerSocketRouter.markAsPeer(createClientChannel()))
                .keepAliveTime(CHANNEL_KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .keepAliveTimeout(CHANNEL_KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .keepAliveWithoutCalls(true)
                .build());
        channels.removeIf(ManagedChannel::isTerminated);
        channels.add(channel);
        return channel;
    }

    @Override
    public void close() {
        channels.forEach(ManagedChannel::shutdownNow);
        Server closingServer;
        List<EventLoopGroup> closingGroups;
        synchronized (this) {
            closingServer = server;
            closingGroups = List.copyOf(ioGroupsByName.values());
        }
        long timeoutSeconds = NettyEventLoop.SHUTDOWN_TIMEOUT_SECONDS;
        try {
            if (closingServer != null) {
                closingServer.shutdownNow().awaitTermination(timeoutSeconds, TimeUnit.SECONDS);
            }
        } catch (InterruptedException error) {
            Thread.currentThread().interrupt();
        }
        for (EventLoopGroup closingGroup : closingGroups) {
            closingGroup
                    .shutdownGracefully(0, timeoutSeconds, TimeUnit.SECONDS)
                    .awaitUninterruptibly(timeoutSeconds, TimeUnit.SECONDS);
        }
    }

    private NettyChannelBuilder createChannelBuilder(String address, EventLoopGroup group) {
        InetSocketAddress socketAddress = Sockets.parseAddress(address);
        SslContext tlsContext = security.getClientContext();
        var credentials = tlsContext == null
                ? InsecureChannelCredentials.create()
                : NettySslContextChannelCredentials.create(tlsContext);
        NettyChannelBuilder builder;
        if (socketAddress.isUnresolved()) {
            var registry = new NameResolverRegistry();
            registry.register(new HostNameResolverProvider(resolver, socketAddress));
            builder = (NettyChannelBuilder)
                    Grpc.newChannelBuilder(HostNameResolverProvider.TARGET, credentials, registry);
        } else {
            builder = NettyChannelBuilder.forAddress(socketAddress, credentials);
        }
        Sockets.setOptions(builder::withOption);
        GrpcInternals.disableCensus(builder);
        return builder.channelFactory(this::createClientChannel)
                .overrideAuthority(NodeRole.METADATA_SERVER.getDnsName())
                .eventLoopGroup(group)
                .directExecutor()
                .proxyDetector(target -> null)
                .disableRetry()
                .disableServiceConfigLookUp()
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .maxInboundMessageSize(MAX_GRPC_MESSAGE_BYTES)
                .intercept(
                        handshakeInterceptor.createClientInterceptor(),
                        PeerAuthenticator.createClientInterceptor(security));
    }

    private SocketChannel createClientChannel() {
        return Sockets.limitRetransmissionTimeout(security.createClientChannel());
    }

    private synchronized EventLoopGroup getPeerGroup() {
        return ioGroupsByName.computeIfAbsent(
                "leasefs-peer",
                name -> new MultiThreadIoEventLoopGroup(
                        1, new DefaultThreadFactory(name, true), Sockets.createIoFactory()));
    }
}
