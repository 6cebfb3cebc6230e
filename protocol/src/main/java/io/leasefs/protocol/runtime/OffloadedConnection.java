package io.leasefs.protocol.runtime;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes the calls of its owner on {@code loop} to a connection on {@code socketLoop}, and that connection's events back, each
 * in order.
 *
 * @param <S> the type of sent messages
 * @param <R> the type of received messages
 */
final class OffloadedConnection<S extends Message, R extends Message> implements Connection<S> {
    /** Above this sum over all connections of a network, a connection reads on only once its last message is delivered. */
    static final long MAX_UNDELIVERED_BYTES = 32 << 20;

    private static final long MAX_UNSENT_BYTES = 8 << 20;
    private static final int TASK_OVERHEAD_BYTES = 256;

    private final EventLoop loop;
    private final EventLoop socketLoop;
    private final AtomicLong undeliveredBytes;
    private final AtomicLong unsentBytes = new AtomicLong();
    private final SocketListener socketListener = new SocketListener();
    private volatile @Nullable Connection<S> socket;
    private volatile boolean isSocketWritable = true;

    // Confined to loop.
    private @Nullable ConnectionListener<R> listener;
    private boolean isClosed;

    // Confined to socketLoop.
    private boolean isAuthenticated;
    private boolean isReadEnabled = true;
    private int pauseCount;

    OffloadedConnection(EventLoop loop, EventLoop socketLoop, AtomicLong undeliveredBytes) {
        this.loop = loop;
        this.socketLoop = socketLoop;
        this.undeliveredBytes = undeliveredBytes;
    }

    /** Must be called on {@code loop}. {@code connector} runs on {@code socketLoop}. */
    void connectSocket(ConnectionListener<R> ownerListener, Function<ConnectionListener<R>, Connection<S>> connector) {
        listener = ownerListener;
        socketLoop.execute(() -> {
            isAuthenticated = true;
            socket = connector.apply(socketListener);
        });
    }

    /** Must be called on {@code socketLoop}. {@code acceptor} runs on {@code loop}. */
    ConnectionListener<R> acceptSocket(
            Connection<S> acceptedSocket, Function<Connection<S>, ConnectionListener<R>> acceptor) {
        socket = acceptedSocket;
        runOnOwnerLoop(true, () -> listener = acceptor.apply(this));
        return socketListener;
    }

    @Override
    public EventLoop getLoop() {
        return loop;
    }

    @Override
    public void send(S message, ByteBuf payload) {
        if (isClosed) {
            payload.release();
            return;
        }
        long byteCount = estimateBytes(message, payload);
        unsentBytes.addAndGet(byteCount);
        socketLoop.execute(() -> {
            getSocket().send(message, payload);
            boolean wasWritable = isSocketWritable;
            isSocketWritable = getSocket().isWritable();
            long previousBytes = unsentBytes.getAndAdd(-byteCount);
            if (!wasWritable || previousBytes >= MAX_UNSENT_BYTES) {
                reportIfWritable();
            }
        });
    }

    @Override
    public boolean isWritable() {
        return isSocketWritable && unsentBytes.get() < MAX_UNSENT_BYTES;
    }

    @Override
    public void setReadEnabled(boolean isEnabled) {
        socketLoop.execute(() -> {
            isReadEnabled = isEnabled;
            updateReading();
        });
    }

    @Override
    public void markAuthenticated() {
        socketLoop.execute(() -> {
            isAuthenticated = true;
            getSocket().markAuthenticated();
        });
    }

    @Override
    public long getInputCounter() {
        Connection<S> currentSocket = socket;
        return currentSocket == null ? 0 : currentSocket.getInputCounter();
    }

    @Override
    public void close() {
        isClosed = true;
        socketLoop.execute(() -> getSocket().close());
    }

    private Connection<S> getSocket() {
        return requireNonNull(socket);
    }

    /** With {@code pausesReading}, the socket reads on only after {@code task}. */
    private void runOnOwnerLoop(boolean pausesReading, Runnable task) {
        if (pausesReading) {
            pauseCount++;
            updateReading();
        }
        loop.execute(() -> {
            try {
                task.run();
            } catch (RuntimeException | Error error) {
                socketLoop.execute(() -> getSocket().close());
                socketListener.onClose(
                        LeaseFsException.createFailure(ErrorCode.UNAVAILABLE, "the listener threw %s", error));
                throw error;
            }
            if (pausesReading) {
                socketLoop.execute(() -> {
                    pauseCount--;
                    updateReading();
                });
            }
        });
    }

    private void updateReading() {
        getSocket().setReadEnabled(isReadEnabled && pauseCount == 0);
    }

    private void reportIfWritable() {
        if (isWritable()) {
            loop.execute(() -> {
                if (!isClosed && isWritable()) {
                    requireNonNull(listener).onWritable();
                }
            });
        }
    }

    private static long estimateBytes(Message message, ByteBuf payload) {
        return (long) TASK_OVERHEAD_BYTES + message.getSerializedSize() + payload.readableBytes();
    }

    private final class SocketListener implements ConnectionListener<R> {
        @Override
        public void onMessage(R message, ByteBuf payload) {
            long byteCount = estimateBytes(message, payload);
            // The limits of an unauthenticated peer must not apply to the messages after the one that authenticates it.
            boolean pausesReading = undeliveredBytes.addAndGet(byteCount) > MAX_UNDELIVERED_BYTES || !isAuthenticated;
            payload.retain();
            runOnOwnerLoop(pausesReading, () -> {
                try {
                    if (!isClosed) {
                        requireNonNull(listener).onMessage(message, payload);
                    }
                } finally {
                    payload.release();
                    undeliveredBytes.addAndGet(-byteCount);
                }
            });
        }

        @Override
        public void onClose(Failure cause) {
            loop.execute(() -> {
                if (!isClosed && listener != null) {
                    isClosed = true;
                    listener.onClose(cause);
                }
            });
        }

        @Override
        public void onWritable() {
            isSocketWritable = true;
            reportIfWritable();
        }
    }
}
