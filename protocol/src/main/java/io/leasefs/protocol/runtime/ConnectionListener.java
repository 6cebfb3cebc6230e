package io.leasefs.protocol.runtime;

import io.leasefs.protocol.wire.Failure;
import io.netty.buffer.ByteBuf;

/** Receives the events of one {@link Connection} on its {@link EventLoop}. */
public interface ConnectionListener<M> {
    /** Delivers a message. {@code payload} is valid until the call returns, unless the listener retains it. */
    void onMessage(M message, ByteBuf payload);

    /**
     * Reports, once, that the connection failed, could not be established, or was closed by the peer.
     *
     * @param cause has the code {@code HANDSHAKE_REJECTED} or {@code UNAVAILABLE}
     */
    void onClose(Failure cause);

    /** Reports that {@link Connection#isWritable} became true. */
    default void onWritable() {}
}
