package io.leasefs.protocol.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.AttributeKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadFactory;

/**
 * Gives the sockets between metadata servers their own I/O thread, although they share a port with all others. Behind
 * the TLS handshakes of thousands of clients, a Raft heartbeat would wait for longer than the election timeout.
 *
 * <p>A peer sends {@link #MARKER} before anything else. The accepting thread keeps each socket until its first byte,
 * and only then passes it to gRPC. The marker only selects a thread; it does not authenticate the peer.
 */
final class PeerSocketRouter {
    /** Neither a TLS record nor the HTTP/2 preface starts with it. */
    private static final byte MARKER = 'M';

    private static final AttributeKey<Boolean> IS_PEER = AttributeKey.valueOf(PeerSocketRouter.class, "isPeer");

    private PeerSocketRouter() {}

    /** Makes {@code channel} send the marker once it is connected, and returns it. */
    static SocketChannel markAsPeer(SocketChannel channel) {
        channel.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelActive(ChannelHandlerContext context) {
                context.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {MARKER}));
                context.fireChannelActive();
                context.pipeline().remove(this);
            }
        });
        return channel;
    }

    /** Makes {@code serverChannel} hold each accepted socket back until its first byte, and returns it. */
    static ServerSocketChannel classifySockets(ServerSocketChannel serverChannel) {
        serverChannel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object acceptedChannel) {
                Channel channel = (Channel) acceptedChannel;
                channel.pipeline().addLast(new MarkerReader(context));
                serverChannel.eventLoop().register(channel);
            }
        });
        return serverChannel;
    }

    /** Returns a server's worker group, which registers the sockets of peers with {@code peerGroup} instead. */
    static EventLoopGroup createWorkerGroup(int threadCount, ThreadFactory threadFactory, EventLoopGroup peerGroup) {
        return new MultiThreadIoEventLoopGroup(threadCount, threadFactory, Sockets.createIoFactory()) {
            @Override
            public ChannelFuture register(Channel channel) {
                return channel.hasAttr(IS_PEER) ? peerGroup.register(channel) : super.register(channel);
            }
        };
    }

    private static final class MarkerReader extends ChannelInboundHandlerAdapter {
        private final ChannelHandlerContext serverContext;
        private final List<ByteBuf> receivedBuffers = new ArrayList<>(1);

        MarkerReader(ChannelHandlerContext serverContext) {
            this.serverContext = serverContext;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf buffer = (ByteBuf) message;
            receivedBuffers.add(buffer);
            if (receivedBuffers.size() > 1) {
                return;
            }
            Channel channel = context.channel();
            if (buffer.getByte(buffer.readerIndex()) == MARKER) {
                buffer.skipBytes(1);
                channel.attr(IS_PEER).set(true);
            }
            channel.config().setAutoRead(false);
            channel.deregister().addListener(unused -> passToServer(channel));
        }

        private void passToServer(Channel channel) {
            if (channel.isOpen() && serverContext.channel().isOpen()) {
                serverContext.fireChannelRead(channel);
            } else {
                releaseBuffers();
                channel.close();
            }
        }

        /** The server registers the channel a second time, which adds gRPC's handlers. */
        @Override
        public void channelRegistered(ChannelHandlerContext context) {
            context.fireChannelRegistered();
            if (!receivedBuffers.isEmpty()) {
                List<ByteBuf> buffers = List.copyOf(receivedBuffers);
                receivedBuffers.clear();
                buffers.forEach(context::fireChannelRead);
                context.fireChannelReadComplete();
                context.pipeline().remove(this);
                context.channel().config().setAutoRead(true);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            releaseBuffers();
        }

        private void releaseBuffers() {
            receivedBuffers.forEach(ByteBuf::release);
            receivedBuffers.clear();
        }
    }
}
