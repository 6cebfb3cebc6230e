package io.leasefs.protocol.transport;

import com.google.protobuf.Message;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Protocol;
import java.util.function.Function;
import java.util.function.Supplier;

/** The arguments of one {@link SocketNetwork#listen} call. */
record Acceptor<Q extends Message, R extends Message>(
        Protocol<Q, R> protocol,
        Supplier<EventLoop> loopSupplier,
        Function<Connection<R>, ConnectionListener<Q>> listenerFactory) {

    NettyEventLoop pickLoop() {
        return NettyEventLoop.castLoop(loopSupplier.get());
    }
}
