package io.leasefs.protocol.transport;

import com.google.protobuf.Message;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.SharedByteBudget;
import io.leasefs.protocol.wire.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.NetUtil;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the handshake of an accepted data socket, and moves the socket to the loop of its protocol. */
final class DataHandshakeHandler extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(DataHandshakeHandler.class);

    private final SocketChannel channel;
    private final String clusterId;
    private final Map<String, Acceptor<?, ?>> acceptors;
    private final SharedByteBudget frameBudget;
    private final String peerAddress;
    private final ReceiveBuffer receiveBuffer;
    private final UnauthenticatedSockets unauthenticatedSockets;

    private boolean isAccepted;
    private boolean isRejected;

    DataHandshakeHandler(
            SocketChannel channel,
            String clusterId,
            Map<String, Acceptor<?, ?>> acceptors,
            SharedByteBudget frameBudget,
            UnauthenticatedSockets unauthenticatedSockets) {
        this.frameBudget = frameBudget;
        this.channel = channel;
        this.clusterId = clusterId;
        this.acceptors = acceptors;
        this.peerAddress = NetUtil.toSocketAddressString(channel.remoteAddress());
        this.receiveBuffer = channel.attr(ReceiveBuffer.ATTRIBUTE).get();
        this.unauthenticatedSockets = unauthenticatedSockets;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object buffer) {
        receiveBuffer.receiveBytes((ByteBuf) buffer, this::handleInput);
    }

    private void handleInput() {
        try {
            if (!isAccepted && !isRejected) {
                readHandshake();
            }
        } catch (LeaseFsException error) {
            LOGGER.debug("Rejected a data connection from {}: {}", peerAddress, error.getMessage());
            isRejected = true;
            // A close with unread input would reset the connection, and the peer could lose the answer.
            channel.writeAndFlush(new Handshake(clusterId, "").encode()).addListener(write -> channel.shutdownOutput());
        }
        if (isRejected) {
            receiveBuffer.releaseBytes();
        }
    }

    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
        if (!isAccepted) {
            receiveBuffer.releaseBytes();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        if (!DataConnection.isPeerFailure(error)) {
            LOGGER.error("Failed to accept a data connection from {}", peerAddress, error);
        }
        channel.close();
    }

    private void readHandshake() throws LeaseFsException {
        Handshake request = Handshake.decode(receiveBuffer.getBytes());
        if (request == null) {
            return;
        }
        var response = new Handshake(clusterId, request.protocolName());
        response.verifyPeer(request);
        Acceptor<?, ?> acceptor = acceptors.get(request.protocolName());
        if (acceptor == null) {
            throw LeaseFsException.create(ErrorCode.HANDSHAKE_REJECTED, "it names an unknown protocol");
        }
        NettyEventLoop loop = acceptor.pickLoop();
        isAccepted = true;
        channel.config().setAutoRead(false);
        channel.writeAndFlush(response.encode()).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        channel.deregister().addListener(deregistration -> {
            if (!channel.isOpen() || !loop.tryExecute(() -> registerChannel(loop, acceptor))) {
                discardChannel();
            }
        });
    }

    private <Q extends Message, R extends Message> void registerChannel(NettyEventLoop loop, Acceptor<Q, R> acceptor) {
        loop.getIoLoop().register(channel).addListener(registration -> {
            if (!registration.isSuccess()) {
                discardChannel();
                return;
            }
            channel.pipeline().remove(this);
            var connection =
                    new DataConnection<R, Q>(loop, acceptor.protocol().requestPrototype(), peerAddress, channel, null);
            connection.limitFrames(
                    frameBudget,
                    () -> unauthenticatedSockets.markAuthenticated(channel.localAddress(), channel.remoteAddress()));
            connection.setReadEnabled(true);
            connection.attachListener(acceptor.listenerFactory());
            connection.decodeFrames();
        });
    }

    private void discardChannel() {
        channel.close();
        receiveBuffer.releaseBytes();
    }
}
