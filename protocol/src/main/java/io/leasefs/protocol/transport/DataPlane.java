package io.leasefs.protocol.transport;

import com.google.protobuf.Message;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.Protocol;
import io.leasefs.protocol.runtime.SharedByteBudget;
import io.leasefs.protocol.security.NodeRole;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.FileRegion;
import io.netty.channel.MessageSizeEstimator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Opens and accepts the TCP sockets of {@link DataConnection}s. Thread-safe. */
final class DataPlane implements AutoCloseable {
    private static final WriteBufferWaterMark WATERMARKS =
            new WriteBufferWaterMark(Sockets.HIGH_WATERMARK_BYTES / 2, Sockets.HIGH_WATERMARK_BYTES);

    /**
     * The memory budget for the incomplete frames of accepted connections. The JVM's limit of direct memory is that of
     * its heap.
     */
    static final long FRAME_BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 4;

    /** Netty's default counts a file region as 0 bytes, which would leave the send queue unbounded. */
    private static final MessageSizeEstimator SIZE_ESTIMATOR = () -> message ->
            message instanceof FileRegion region ? (int) region.count() : ((ByteBuf) message).readableBytes();

    /** Socket reads grow to twice Netty's default, which is the largest buffer that a server's threads cache. */
    private static final RecvByteBufAllocator TLS_RECEIVE_ALLOCATOR =
            new AdaptiveRecvByteBufAllocator(64, 2048, 128 << 10).maxMessagesPerRead(8);

    private final List<Channel> serverChannels = new ArrayList<>();
    private final SharedByteBudget frameBudget = new SharedByteBudget(FRAME_BUDGET_BYTES);
    private final String clusterId;
    private final TransportSecurity security;
    private final UnauthenticatedSockets unauthenticatedSockets;
    private final Map<String, Acceptor<?, ?>> acceptors = new ConcurrentHashMap<>();
    private final Set<Channel> channels = ConcurrentHashMap.newKeySet();
    private final HostResolver resolver;

    private @Nullable EventLoopPool acceptPool;

    DataPlane(
            String clusterId,
            TransportSecurity security,
            UnauthenticatedSockets unauthenticatedSockets,
            HostResolver resolver) {
        this.security = security;
        this.unauthenticatedSockets = unauthenticatedSockets;
        this.clusterId = clusterId;
        this.resolver = resolver;
    }

    void addAcceptor(Acceptor<?, ?> acceptor) {
        acceptors.put(acceptor.protocol().name(), acceptor);
    }

    synchronized void bindAddress(InetSocketAddress address) throws IOException {
        if (acceptPool == null) {
            acceptPool = new EventLoopPool("leasefs-accept", 1);
        }
        ChannelFuture binding = new ServerBootstrap()
                .group(NettyEventLoop.castLoop(acceptPool.getLoops().get(0)).getIoLoop())
                .channelFactory((ChannelFactory<ServerSocketChannel>) unauthenticatedSockets::createServerChannel)
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(new ChannelInitializer<ServerSocketChannel>() {
                    @Override
                    protected void initChannel(ServerSocketChannel channel) {
                        Sockets.tuneForAddress(channel, address);
                    }
                })
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        SslContext tlsContext = security.getServerContext();
                        initializeChannel(
                                channel,
                                tlsContext == null ? null : tlsContext.newHandler(PooledByteBufAllocator.DEFAULT));
                        Sockets.tuneForAddress(channel, channel.remoteAddress());
                        channel.pipeline()
                                .addLast(new DataHandshakeHandler(
                                        channel, clusterId, acceptors, frameBudget, unauthenticatedSockets));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(binding.cause());
        }
        serverChannels.add(binding.channel());
    }

    <Q extends Message, R extends Message> Connection<Q> connect(
            Protocol<Q, R> protocol, String address, NettyEventLoop loop, ConnectionListener<R> listener)
            throws IOException {
        InetSocketAddress socketAddress = Sockets.parseAddress(address);
        SocketChannel channel = createChannel(loop);
        var handshake = new Handshake(clusterId, protocol.name());
        var connection = new DataConnection<Q, R>(loop, protocol.responsePrototype(), address, channel, handshake);
        connection.attachListener(unused -> listener);
        channel.write(handshake.encode(), channel.voidPromise());
        if (!socketAddress.isUnresolved()) {
            connectChannel(channel, socketAddress, connection);
            return connection;
        }
        resolver.resolveHost(socketAddress.getHostString())
                .whenComplete((ipAddress, error) -> loop.tryExecute(() -> {
                    if (error == null) {
                        connectChannel(channel, new InetSocketAddress(ipAddress, socketAddress.getPort()), connection);
                    } else {
                        connection.failConnection(error);
                    }
                }));
        return connection;
    }

    @Override
    public synchronized void close() {
        // A loop that shuts down cannot register a socket that it accepts, and Netty would log that.
        for (Channel channel : serverChannels) {
            channel.close().awaitUninterruptibly(NettyEventLoop.SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
        serverChannels.clear();
        if (acceptPool != null) {
            acceptPool.close();
        }
        for (Channel channel : channels) {
            if (!channel.eventLoop().isShuttingDown()) {
                channel.close();
            }
        }
    }

    private SocketChannel createChannel(NettyEventLoop loop) throws IOException {
        try {
            SocketChannel channel = security.createClientChannel();
            // The registration completes within this call, because this is the loop's thread.
            Throwable registrationError = loop.getIoLoop().register(channel).cause();
            if (registrationError != null) {
                throw new IOException("cannot register a socket: " + registrationError, registrationError);
            }
            SslContext tlsContext = security.getClientContext();
            initializeChannel(
                    channel,
                    tlsContext == null
                            ? null
                            : tlsContext.newHandler(
                                    PooledByteBufAllocator.DEFAULT, NodeRole.CHUNK_SERVER.getDnsName(), -1));
            return channel;
        } catch (ChannelException error) {
            throw new IOException("cannot open a socket: " + error.getMessage(), error);
        }
    }

    /** Prepares a socket of either direction. */
    private void initializeChannel(SocketChannel channel, @Nullable SslHandler tlsHandler) {
        Sockets.setOptions(channel.config()::setOption);
        channel.config().setWriteBufferWaterMark(WATERMARKS).setMessageSizeEstimator(SIZE_ESTIMATOR);
        var receiveBuffer = new ReceiveBuffer();
        channel.attr(ReceiveBuffer.ATTRIBUTE).set(receiveBuffer);
        if (tlsHandler == null) {
            channel.config().setRecvByteBufAllocator(receiveBuffer);
        } else {
            // By default each TLS record of 16 KiB gets its own buffer and write. journal/tls-cpu.md has the
            // measurements.
            tlsHandler.setWrapDataSize(0);
            channel.config().setRecvByteBufAllocator(TLS_RECEIVE_ALLOCATOR);
            channel.pipeline().addLast(tlsHandler);
        }
        channels.add(channel);
        channel.closeFuture().addListener(closure -> channels.remove(channel));
    }

    private static void connectChannel(Channel channel, InetSocketAddress address, DataConnection<?, ?> connection) {
        if (!connection.isClosed()) {
            Sockets.tuneForAddress(channel, address);
            channel.connect(address).addListener(attempt -> {
                if (!attempt.isSuccess()) {
                    connection.failConnection(attempt.cause());
                }
            });
        }
    }
}
