package io.leasefs.protocol.transport;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.channel.unix.UnixChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The socket implementation (epoll where available, else NIO), options and address syntax of both planes. */
final class Sockets {
    static final int CONNECT_TIMEOUT_MILLIS = 5_000;
    static final int HANDSHAKE_TIMEOUT_MILLIS = 10_000;

    /** A connection is not writable while more than this many bytes wait to enter the kernel. */
    static final int HIGH_WATERMARK_BYTES = 2 << 20;

    private static final int KEEPALIVE_IDLE_SECONDS = 30;
    private static final int KEEPALIVE_INTERVAL_SECONDS = 10;
    private static final int KEEPALIVE_PROBE_COUNT = 3;
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;
    private static final int TCP_RTO_MAX_MS = 44;

    /** The lowest value that Linux accepts. */
    private static final int MAX_RETRANSMISSION_TIMEOUT_MILLIS = 1000;

    /** The option setter of a Netty or gRPC builder. */
    interface OptionSetter {
        <T> void setOption(ChannelOption<T> option, T value);
    }

    private Sockets() {}

    static IoHandlerFactory createIoFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    static ChannelFactory<SocketChannel> getChannelFactory() {
        return Epoll.isAvailable() ? EpollSocketChannel::new : NioSocketChannel::new;
    }

    static ChannelFactory<ServerSocketChannel> getServerChannelFactory() {
        return Epoll.isAvailable() ? EpollServerSocketChannel::new : NioServerSocketChannel::new;
    }

    /**
     * Sets the options of a connected socket. The kernel of a paused process answers TCP keepalive probes, so they
     * close only connections whose peer is gone or unreachable.
     */
    static void setOptions(OptionSetter setter) {
        // Netty's default allocator does not pool buffers above 1 MiB, which is the size of a read response.
        setter.setOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT);
        setter.setOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
        setter.setOption(ChannelOption.TCP_NODELAY, true);
        setter.setOption(ChannelOption.SO_KEEPALIVE, true);
        if (Epoll.isAvailable()) {
            setter.setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
            setter.setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS);
            setter.setOption(EpollChannelOption.TCP_KEEPCNT, KEEPALIVE_PROBE_COUNT);
        }
    }

    static boolean supportsDeliveryTimeout() {
        return Epoll.isAvailable();
    }

    /** Makes a socket fail once the peer's kernel has left sent bytes unacknowledged for {@code timeoutMillis}. */
    static void setDeliveryTimeout(OptionSetter setter, int timeoutMillis) {
        if (supportsDeliveryTimeout()) {
            setter.setOption(EpollChannelOption.TCP_USER_TIMEOUT, timeoutMillis);
        }
    }

    /**
     * Selects Reno, which Linux permits to every process, if {@code address} is a loopback address. Loopback has no link
     * to protect, and where BBR is the default its pacing timers halve the throughput. Other sockets keep the
     * operator's choice.
     *
     * <p>A socket that was established with BBR keeps pacing under Reno, so a listening socket needs this call too.
     */
    static void tuneForAddress(Channel channel, InetSocketAddress address) {
        if (channel instanceof UnixChannel && address.getAddress().isLoopbackAddress()) {
            byte[] name = "reno".getBytes(StandardCharsets.US_ASCII);
            try {
                channel.config()
                        .setOption(
                                new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, name.length),
                                ByteBuffer.wrap(name));
            } catch (ChannelException error) {
                // The socket is closed, or the system forbids the choice and keeps its default.
            }
        }
    }

    /**
     * Ends the doubling of TCP's retransmission timeout at one second, and returns {@code channel}. Connections that lose a packet
     * in one burst retransmit together and overflow the queue again, while the link is idle for their ever longer timeouts. Accepted
     * sockets inherit the limit.
     */
    static <C extends Channel> C limitRetransmissionTimeout(C channel) {
        if (channel instanceof UnixChannel) {
            try {
                channel.config()
                        .setOption(
                                new IntegerUnixChannelOption("TCP_RTO_MAX_MS", IPPROTO_TCP, TCP_RTO_MAX_MS),
                                MAX_RETRANSMISSION_TIMEOUT_MILLIS);
            } catch (ChannelException error) {
                // Linux has the option from 6.15 on.
            }
        }
        return channel;
    }

    /**
     * Lets the acknowledgement of a response wait up to 40 ms for the next request, and returns {@code channel}. Linux sends it at once,
     * in a packet of its own, if the previous response was not followed by a request.
     */
    static SocketChannel delayAcknowledgements(SocketChannel channel) {
        if (channel instanceof EpollSocketChannel epollChannel) {
            channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
                @Override
                public void flush(ChannelHandlerContext context) {
                    if (channel.isActive()) {
                        epollChannel.config().setTcpQuickAck(false);
                    }
                    context.flush();
                }
            });
        }
        return channel;
    }

    /** Parses {@code host:port} without blocking. The result is unresolved unless the host is an IP literal. */
    static InetSocketAddress parseAddress(String address) {
        HostAndPort parts = HostAndPort.fromString(address);
        if (!parts.hasPort() || parts.getHost().isEmpty()) {
            throw new IllegalArgumentException("address \"" + address + "\" does not have the form host:port");
        }
        return InetAddresses.isInetAddress(parts.getHost())
                ? new InetSocketAddress(InetAddresses.forString(parts.getHost()), parts.getPort())
                : InetSocketAddress.createUnresolved(parts.getHost(), parts.getPort());
    }

    /** Resolves the host name, which may block. */
    static InetSocketAddress resolveAddress(InetSocketAddress address) throws UnknownHostException {
        return new InetSocketAddress(InetAddress.getByName(address.getHostString()), address.getPort());
    }
}
