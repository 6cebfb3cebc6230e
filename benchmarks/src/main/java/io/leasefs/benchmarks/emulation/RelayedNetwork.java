package io.leasefs.benchmarks.emulation;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.SignedBytes;
import com.google.protobuf.Message;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.runtime.Protocol;
import io.leasefs.protocol.wire.Failure;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Opens metadata connections through the {@link SocketRelay} of a child process. The feeds must share a process with the emulated
 * chunk servers, and its limit on open files is too low for the sockets of both.
 */
public final class RelayedNetwork implements Network, AutoCloseable {
    private final Process process;
    private final RelayPipe pipe;
    private final Map<Integer, RelayedConnection<?, ?>> connectionsById = new ConcurrentHashMap<>();
    private final AtomicInteger lastConnectionId = new AtomicInteger();
    private volatile boolean isClosed;

    /** Takes ownership of {@code process}. */
    public RelayedNetwork(Process process) {
        this.process = process;
        pipe = new RelayPipe(process.getOutputStream());
        Thread.ofPlatform().daemon().name("relay-reader").start(this::readFrames);
    }

    @Override
    public <Q extends Message, R extends Message> Connection<Q> connect(
            Protocol<Q, R> protocol, String address, EventLoop loop, ConnectionListener<R> listener) {
        checkArgument(protocol.equals(Protocols.METADATA), "protocol %s is not relayed", protocol.name());
        int connectionId = lastConnectionId.incrementAndGet();
        var connection = new RelayedConnection<Q, R>(connectionId, loop, protocol.responsePrototype(), listener);
        connectionsById.put(connectionId, connection);
        pipe.sendFrame(connectionId, RelayPipe.Kind.CONNECT, address.getBytes(UTF_8));
        return connection;
    }

    @Override
    public <Q extends Message, R extends Message> void listen(
            Protocol<Q, R> protocol,
            Supplier<EventLoop> loopSupplier,
            Function<Connection<R>, ConnectionListener<Q>> acceptor) {
        throw new UnsupportedOperationException("a relay accepts no connections");
    }

    @Override
    public void close() {
        isClosed = true;
        process.destroyForcibly();
    }

    private void readFrames() {
        try {
            RelayPipe.readFrames(process.getInputStream(), (connectionId, kind, body) -> {
                RelayedConnection<?, ?> connection = connectionsById.get(connectionId);
                if (connection != null && !isClosed) {
                    connection.receiveFrame(kind, body);
                }
            });
            throw new IOException("the process has exited");
        } catch (RejectedExecutionException _) {
            // The clients are closed first.
        } catch (IOException error) {
            if (!isClosed) {
                System.err.println("The socket relay " + process.pid() + " has failed: " + error.getMessage());
            }
        }
    }

    private final class RelayedConnection<Q extends Message, R extends Message> implements Connection<Q> {
        private final int connectionId;
        private final EventLoop loop;
        private final R responsePrototype;
        private final ConnectionListener<R> listener;
        private final RelayPipe.Batch requests;

        RelayedConnection(int connectionId, EventLoop loop, R responsePrototype, ConnectionListener<R> listener) {
            this.connectionId = connectionId;
            this.loop = loop;
            this.responsePrototype = responsePrototype;
            this.listener = listener;
            requests = pipe.new Batch(connectionId, loop);
        }

        void receiveFrame(RelayPipe.Kind kind, byte[] body) throws IOException {
            if (kind == RelayPipe.Kind.CLOSE) {
                Failure cause = Failure.parseFrom(body);
                loop.execute(() -> {
                    if (connectionsById.remove(connectionId) != null) {
                        listener.onClose(cause);
                    }
                });
                return;
            }
            loop.execute(() -> RelayPipe.parseMessages(body, responsePrototype, response -> {
                if (connectionsById.containsKey(connectionId)) {
                    listener.onMessage(response, Unpooled.EMPTY_BUFFER);
                }
            }));
        }

        @Override
        public EventLoop getLoop() {
            return loop;
        }

        @Override
        public void send(Q message, ByteBuf payload) {
            payload.release();
            requests.addMessage(message);
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void setReadEnabled(boolean isEnabled) {
            throw new UnsupportedOperationException("a metadata client always reads");
        }

        @Override
        public boolean detectsUnreachableHost() {
            return Epoll.isAvailable();
        }

        @Override
        public void extendDeliveryTimeout(int extraSeconds) {
            pipe.sendFrame(connectionId, RelayPipe.Kind.EXTEND_DELIVERY_TIMEOUT, new byte[] {
                SignedBytes.checkedCast(extraSeconds)
            });
        }

        @Override
        public void close() {
            if (connectionsById.remove(connectionId) != null) {
                requests.sendClose(new byte[0]);
            }
        }
    }
}
