package io.leasefs.protocol.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.grpc.ManagedChannel;
import io.grpc.ServerServiceDefinition;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.runtime.Protocol;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The {@link Network} of real sockets: Netty for the data plane and gRPC for the control plane. Every loop given
 * to it must come from an {@link EventLoopPool}. Close it before that pool. Thread-safe.
 */
public final class SocketNetwork implements Network, AutoCloseable {
    private final HostResolver resolver;
    private final DataPlane dataPlane;
    private final ControlPlane controlPlane;
    private final TransportSecurity security;

    private volatile boolean isClosed;

    /** Creates a network that talks only to processes with the same {@code clusterId}. It starts no thread. */
    public SocketNetwork(String clusterId, TransportSecurity security) {
        this(clusterId, security, Sockets.HANDSHAKE_TIMEOUT_MILLIS);
    }

    SocketNetwork(String clusterId, TransportSecurity security, long handshakeTimeoutMillis) {
        this(clusterId, security, handshakeTimeoutMillis, InetAddress::getByName);
    }

    SocketNetwork(
            String clusterId,
            TransportSecurity security,
            long handshakeTimeoutMillis,
            HostResolver.NameService nameService) {
        this.resolver = new HostResolver(nameService);
        Preconditions.checkArgument(
                clusterId.getBytes(UTF_8).length <= Handshake.MAX_NAME_BYTES,
                "clusterId is longer than %s bytes of UTF-8",
                Handshake.MAX_NAME_BYTES);
        this.dataPlane =
                new DataPlane(clusterId, security, new UnauthenticatedSockets(handshakeTimeoutMillis), resolver);
        this.controlPlane =
                new ControlPlane(clusterId, security, new UnauthenticatedSockets(handshakeTimeoutMillis), resolver);
        this.security = security;
    }

    @Override
    public <Q extends Message, R extends Message> Connection<Q> connect(
            Protocol<Q, R> protocol, String address, EventLoop loop, ConnectionListener<R> listener) {
        NettyEventLoop nettyLoop = NettyEventLoop.castLoop(loop);
        Preconditions.checkState(nettyLoop.getIoLoop().inEventLoop(), "connect must be called on its loop");
        try {
            if (isClosed) {
                throw new IOException("the network is closed");
            }
            return switch (protocol.plane()) {
                case DATA -> dataPlane.connect(protocol, address, nettyLoop, listener);
                case CONTROL -> controlPlane.connect(protocol, address, nettyLoop, listener);
            };
        } catch (IOException | IllegalArgumentException error) {
            // The address may come from a peer, so a malformed one fails only its connection.
            var connection = new FailedConnection<Q, R>(nettyLoop, protocol.responsePrototype(), address);
            connection.attachListener(unused -> listener);
            connection.failConnection(error);
            return connection;
        }
    }

    @Override
    public <Q extends Message, R extends Message> void listen(
            Protocol<Q, R> protocol,
            Supplier<EventLoop> loopSupplier,
            Function<Connection<R>, ConnectionListener<Q>> acceptor) {
        switch (protocol.plane()) {
            case DATA -> dataPlane.addAcceptor(new Acceptor<>(protocol, loopSupplier, acceptor));
            case CONTROL -> controlPlane.addAcceptor(new Acceptor<>(protocol, loopSupplier, acceptor));
        }
    }

    /** Blocks until the lookup of the host name in {@code address} has ended, whatever its outcome. */
    public void waitForLookup(String address) {
        findHostName(address)
                .ifPresent(host ->
                        resolver.resolveHost(host).exceptionally(error -> null).join());
    }

    @Override
    public ByteString findIpAddress(String address) {
        InetAddress ipAddress =
                findHostName(address).map(resolver::findKnownAddress).orElse(null);
        return ipAddress == null ? ByteString.EMPTY : ByteString.copyFrom(ipAddress.getAddress());
    }

    @Override
    public void addFallbackAddress(String address, ByteString ipAddress) {
        if (ipAddress.isEmpty()) {
            return;
        }
        try {
            InetAddress fallback = InetAddress.getByAddress(ipAddress.toByteArray());
            findHostName(address).ifPresent(host -> resolver.addFallback(host, fallback));
        } catch (UnknownHostException error) {
            // The IP address has neither 4 nor 16 bytes, so it is ignored, and only the name service resolves the host.
        }
    }

    /** Returns nothing for an IP literal, and for a malformed address, which fails when it is connected to. */
    private static Optional<String> findHostName(String address) {
        try {
            return Optional.of(Sockets.parseAddress(address))
                    .filter(InetSocketAddress::isUnresolved)
                    .map(InetSocketAddress::getHostString);
        } catch (IllegalArgumentException error) {
            return Optional.empty();
        }
    }

    /** Serves the data protocols given to {@link #listen} at {@code address}. Blocks until the port is bound. */
    public void bindDataPlane(String address) throws IOException {
        try {
            dataPlane.bindAddress(security.resolveListenAddress(address));
        } catch (IOException error) {
            throw createBindException(address, error);
        }
    }

    /**
     * Serves the control protocols already given to {@link #listen} at {@code address}. Blocks until the port is
     * bound.
     *
     * @param extraServices are served only to metadata servers; their handlers run on I/O threads and must
     *     not block
     */
    public void bindControlPlane(String address, List<ServerServiceDefinition> extraServices) throws IOException {
        try {
            controlPlane.bindAddress(security.resolveListenAddress(address), extraServices);
        } catch (IOException error) {
            throw createBindException(address, error);
        }
    }

    /**
     * Returns a channel to the extra services at {@code address}. A call after a failure connects again without
     * back-off, and a server of another cluster answers {@code FAILED_PRECONDITION}. Callbacks run on I/O threads
     * and must not block. {@link #close} shuts the channel down.
     */
    public ManagedChannel createControlChannel(String address) {
        return controlPlane.createSharedChannel(address);
    }

    @Override
    public long getDescriptorLimit() {
        return FileDescriptors.getLimit();
    }

    /** Releases the ports and fails every connection. */
    @Override
    public void close() {
        isClosed = true;
        resolver.close();
        dataPlane.close();
        controlPlane.close();
    }

    private static IOException createBindException(String address, IOException error) {
        return new IOException(
                "cannot listen on " + address + ": "
                        + Throwables.getRootCause(error).getMessage(),
                error);
    }
}
