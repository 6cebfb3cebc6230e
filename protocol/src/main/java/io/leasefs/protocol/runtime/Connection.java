package io.leasefs.protocol.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;

/**
 * One end of an ordered message connection, confined to its {@link EventLoop}. The peer receives a gapless
 * prefix of the messages, each once. A connection need not have a timeout: a paused or partitioned peer is
 * silent, and the protocol above detects that. No method calls the listener before it returns.
 */
public interface Connection<M> {
    /** Returns the loop on which the listener runs. */
    EventLoop getLoop();

    /**
     * Queues a message, also while the connection is still being established, and takes ownership of one
     * reference to {@code payload}. After a close the message is dropped.
     */
    void send(M message, ByteBuf payload);

    default void send(M message) {
        send(message, Unpooled.EMPTY_BUFFER);
    }

    /**
     * Returns whether the send queue is below its high watermark. A sender that has no window of its own stops
     * until {@link ConnectionListener#onWritable}.
     */
    boolean isWritable();

    /** Stops or resumes reading, which pushes back on the peer. Messages already read from an authenticated peer are still delivered. */
    void setReadEnabled(boolean isEnabled);

    /**
     * Reports that the peer of an accepted connection has presented a valid token or grant. Until then the transport
     * accepts little input from it, and closes the connection after a few seconds. Idempotent.
     */
    default void markAuthenticated() {}

    /** Returns whether a sent payload is copied, as encryption does, so that even a mapped file occupies memory. */
    default boolean copiesPayloads() {
        return false;
    }

    /** Returns a copy of {@code payload}. Mapped files in it are read by system calls, which report a disk error. */
    default ByteBuf copyPayload(ByteBuf payload) throws IOException {
        return payload.copy();
    }

    /**
     * Returns whether the connection fails within seconds if sent bytes do not reach the peer's host. Silence then means
     * a paused or overloaded process, which a new connection would only give more work.
     */
    default boolean detectsUnreachableHost() {
        return false;
    }

    /** Adds {@code extraSeconds} to the initial timeout of {@link #detectsUnreachableHost}, once a message has arrived. */
    default void extendDeliveryTimeout(int extraSeconds) {}

    /** Returns a counter that changes whenever input arrives, also a part of a message, or 0 if the transport has none. Thread-safe. */
    default long getInputCounter() {
        return 0;
    }

    /** Closes the connection. Queued messages may be lost, and the local listener gets no further calls. */
    void close();
}
