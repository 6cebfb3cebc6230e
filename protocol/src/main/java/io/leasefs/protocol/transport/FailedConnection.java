package io.leasefs.protocol.transport;

import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;

/** A connection for which no socket could be opened. Its creator fails it at once. */
final class FailedConnection<S extends Message, R extends Message> extends SocketConnection<S, R> {
    FailedConnection(NettyEventLoop loop, R receivedPrototype, String peerAddress) {
        super(loop, receivedPrototype, peerAddress, 0);
    }

    @Override
    public boolean isWritable() {
        return false;
    }

    @Override
    public void setReadEnabled(boolean isEnabled) {}

    @Override
    void writeMessage(S message, ByteBuf payload) {
        payload.release();
    }

    @Override
    void flushMessages() {}

    @Override
    void closeTransport() {}
}
