package io.leasefs.protocol.transport;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ErrorCode;
import io.netty.buffer.ByteBuf;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * What the connections of both planes share: the life cycle, the calls of the listener, and one flush for all
 * sends of a loop iteration. Confined to {@link #loop}.
 *
 * @param <S> the type of sent messages
 * @param <R> the type of received messages
 */
abstract class SocketConnection<S extends Message, R extends Message> implements Connection<S> {
    final NettyEventLoop loop;
    final Parser<R> parser;

    private final String peerAddress;
    private final int maxPayloadBytes;
    private final Runnable flushTask = this::runFlushTask;

    private @Nullable ConnectionListener<R> listener;
    private boolean isClosed;
    private boolean isClosedByOwner;
    private boolean isFlushScheduled;

    @SuppressWarnings("unchecked") // The parser of a generated message returns that message's class.
    SocketConnection(NettyEventLoop loop, R receivedPrototype, String peerAddress, int maxPayloadBytes) {
        this.loop = loop;
        // Unknown fields would let a peer attach megabytes to a small request that is queued or logged.
        this.parser = DiscardUnknownFieldsParser.wrap((Parser<R>) receivedPrototype.getParserForType());
        this.peerAddress = peerAddress;
        this.maxPayloadBytes = maxPayloadBytes;
    }

    /** Queues a message that is within the limits, and takes ownership of {@code payload}. */
    abstract void writeMessage(S message, ByteBuf payload);

    abstract void flushMessages();

    /** Releases the socket or call. Runs once. */
    abstract void closeTransport();

    @Override
    public final EventLoop getLoop() {
        return loop;
    }

    @Override
    public final void send(S message, ByteBuf payload) {
        if (!isClosed
                && (message.getSerializedSize() > Protocols.MAX_MESSAGE_BYTES
                        || payload.readableBytes() > maxPayloadBytes)) {
            String problem = "cannot send a message of %d bytes with a payload of %d bytes; the limits are %d and %d"
                    .formatted(
                            message.getSerializedSize(),
                            payload.readableBytes(),
                            Protocols.MAX_MESSAGE_BYTES,
                            maxPayloadBytes);
            LoggerFactory.getLogger(SocketConnection.class).error("Connection with {}: {}", peerAddress, problem);
            failConnection(ErrorCode.UNAVAILABLE, problem);
        }
        if (isClosed) {
            payload.release();
            return;
        }
        writeMessage(message, payload);
        if (!isFlushScheduled) {
            isFlushScheduled = loop.tryExecute(flushTask);
        }
    }

    @Override
    public final void close() {
        isClosedByOwner = true;
        if (!isClosed) {
            flushMessages();
            closeOnce();
        }
    }

    final boolean isClosed() {
        return isClosed;
    }

    /** Obtains the listener from {@code listenerFactory}, which may already use or close this connection. */
    final void attachListener(Function<Connection<S>, ConnectionListener<R>> listenerFactory) {
        try {
            listener = listenerFactory.apply(this);
        } catch (Throwable error) {
            handleListenerException(error);
        }
    }

    final void deliverMessage(R message, ByteBuf payload) {
        try {
            if (!isClosed && listener != null) {
                listener.onMessage(message, payload);
            }
        } catch (Throwable error) {
            handleListenerException(error);
        }
    }

    final void deliverWritable() {
        try {
            if (!isClosed && listener != null) {
                listener.onWritable();
            }
        } catch (Throwable error) {
            handleListenerException(error);
        }
    }

    /** Closes the connection, and informs the listener in a later task, because it may be the caller. */
    final void failConnection(ErrorCode code, String problem) {
        if (isClosed) {
            return;
        }
        closeOnce();
        loop.tryExecute(() -> {
            if (!isClosedByOwner && listener != null) {
                listener.onClose(LeaseFsException.createFailure(code, "connection with %s: %s", peerAddress, problem));
            }
        });
    }

    final void failConnection(Throwable error) {
        String rejection = TransportSecurity.findRejection(error);
        if (rejection != null) {
            failConnection(ErrorCode.HANDSHAKE_REJECTED, rejection);
            return;
        }
        failConnection(
                error instanceof LeaseFsException failure ? failure.getCode() : ErrorCode.UNAVAILABLE,
                error.getMessage() != null ? error.getMessage() : error.toString());
    }

    private void closeOnce() {
        if (!isClosed) {
            isClosed = true;
            closeTransport();
        }
    }

    private void handleListenerException(Throwable error) {
        loop.reportException(error);
        failConnection(ErrorCode.UNAVAILABLE, "the listener threw " + error);
    }

    private void runFlushTask() {
        isFlushScheduled = false;
        if (!isClosed) {
            flushMessages();
        }
    }
}
