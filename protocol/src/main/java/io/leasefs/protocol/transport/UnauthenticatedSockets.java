package io.leasefs.protocol.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ServerSocketChannel;
import java.net.SocketAddress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what the accepted sockets of one port may use before their peers authenticate: their time, their number and
 * the bytes read from them. Beyond a shared limit the oldest socket is closed, so idle sockets cannot keep a new peer
 * out. Thread-safe.
 */
final class UnauthenticatedSockets {
    static final int MAX_SOCKET_COUNT = 2048;

    /**
     * This many bytes exceed a TLS handshake and the first batch of requests. After them, reading pauses until the peer
     * is authenticated.
     */
    private static final int MAX_SOCKET_BYTES = 256 << 10;

    private static final long MAX_TOTAL_BYTES = 32 << 20;

    private record SocketKey(
            @Nullable SocketAddress localAddress, @Nullable SocketAddress remoteAddress) {}

    private final long timeoutMillis;

    /** Oldest first. */
    private final Map<SocketKey, PendingSocket> sockets = new LinkedHashMap<>();

    private long totalBytes;
    private long maxSocketCount = MAX_SOCKET_COUNT;

    UnauthenticatedSockets(long timeoutMillis) {
        this.timeoutMillis = timeoutMillis;
    }

    /** Returns a listening channel whose accepted sockets are subject to the limits. */
    ServerSocketChannel createServerChannel() {
        ServerSocketChannel serverChannel = Sockets.getServerChannelFactory().newChannel();
        serverChannel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object acceptedChannel) {
                Channel channel = (Channel) acceptedChannel;
                channel.pipeline().addFirst(new PendingSocket(channel));
                context.fireChannelRead(channel);
            }
        });
        return serverChannel;
    }

    /** Lifts the limits from a socket. Idempotent. */
    void markAuthenticated(@Nullable SocketAddress localAddress, @Nullable SocketAddress remoteAddress) {
        PendingSocket socket = findSocket(localAddress, remoteAddress);
        if (socket != null && removeSocket(socket)) {
            socket.liftLimits();
        }
    }

    /** Returns whether a gRPC call may start. Each call costs memory, so an unauthenticated socket may have one. */
    boolean admitCall(@Nullable SocketAddress localAddress, @Nullable SocketAddress remoteAddress) {
        PendingSocket socket = findSocket(localAddress, remoteAddress);
        return socket == null || socket.hasCall.compareAndSet(false, true);
    }

    private synchronized @Nullable PendingSocket findSocket(
            @Nullable SocketAddress localAddress, @Nullable SocketAddress remoteAddress) {
        return sockets.get(new SocketKey(localAddress, remoteAddress));
    }

    private synchronized void addSocket(PendingSocket socket) {
        PendingSocket closedSocket = sockets.get(socket.key);
        if (closedSocket != null) {
            closeSocket(closedSocket);
        }
        sockets.put(socket.key, socket);
        maxSocketCount = Math.min(MAX_SOCKET_COUNT, FileDescriptors.getLimit() / 4);
        enforceSharedLimits();
    }

    /** Returns whether {@code socket} has used up its own limit. */
    private synchronized boolean chargeBytes(PendingSocket socket, int byteCount) {
        if (!socket.equals(sockets.get(socket.key))) {
            return false;
        }
        socket.receivedBytes += byteCount;
        totalBytes += byteCount;
        enforceSharedLimits();
        return socket.receivedBytes > MAX_SOCKET_BYTES;
    }

    private void enforceSharedLimits() {
        while (sockets.size() > maxSocketCount || totalBytes > MAX_TOTAL_BYTES) {
            closeSocket(sockets.values().iterator().next());
        }
    }

    private void closeSocket(PendingSocket socket) {
        if (removeSocket(socket)) {
            socket.closeChannel();
        }
    }

    private synchronized boolean removeSocket(PendingSocket socket) {
        boolean isRemoved = sockets.remove(socket.key, socket);
        if (isRemoved) {
            totalBytes -= socket.receivedBytes;
        }
        return isRemoved;
    }

    /** The first handler of a socket's pipeline, until the peer is authenticated. */
    private final class PendingSocket extends ChannelDuplexHandler {
        final SocketKey key;
        final AtomicBoolean hasCall = new AtomicBoolean();
        long receivedBytes;
        private final Channel channel;
        private @Nullable Future<?> timeout;
        private boolean isPaused;

        PendingSocket(Channel channel) {
            this.channel = channel;
            this.key = new SocketKey(channel.localAddress(), channel.remoteAddress());
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            timeout = context.executor().schedule(() -> closeSocket(this), timeoutMillis, TimeUnit.MILLISECONDS);
            addSocket(this);
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            removeSocket(this);
            if (timeout != null) {
                try {
                    timeout.cancel(false);
                } catch (RejectedExecutionException error) {
                    // The timer belongs to the accepting loop, which can shut down after the socket has moved to
                    // another.
                }
            }
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object buffer) {
            // A plaintext data socket appends to one buffer, which the limit on its frames bounds.
            boolean isCumulative = channel.config().getRecvByteBufAllocator() instanceof ReceiveBuffer;
            if (!isCumulative && chargeBytes(this, ((ByteBuf) buffer).readableBytes())) {
                isPaused = true;
                channel.config().setAutoRead(false);
            }
            context.fireChannelRead(buffer);
        }

        /** Decoders request more input by themselves while auto-read is off. */
        @Override
        public void read(ChannelHandlerContext context) {
            if (!isPaused) {
                context.read();
            }
        }

        void liftLimits() {
            runOnChannelLoop(context -> {
                context.pipeline().remove(this);
                if (isPaused) {
                    channel.config().setAutoRead(true);
                    channel.read();
                }
            });
        }

        /** Bypasses the later handlers, because HTTP/2 would wait for the peer's calls to end. */
        void closeChannel() {
            runOnChannelLoop(ChannelHandlerContext::close);
        }

        private void runOnChannelLoop(Consumer<ChannelHandlerContext> action) {
            try {
                channel.eventLoop().execute(() -> {
                    ChannelHandlerContext context = channel.pipeline().context(this);
                    if (context != null) {
                        action.accept(context);
                    }
                });
            } catch (RejectedExecutionException error) {
                // The loop has shut down, which closes its sockets.
            }
        }
    }
}
