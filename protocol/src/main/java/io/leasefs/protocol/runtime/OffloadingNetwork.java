package io.leasefs.protocol.runtime;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs the system calls, TLS and framing of each connection on one of several socket loops. Its listener stays on the loop that
 * the caller names, so the protocol needs no lock. journal/dense-servers.md has the measurements. Thread-safe.
 */
public final class OffloadingNetwork implements Network {
    private final Network network;
    private final List<EventLoop> socketLoops;
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final AtomicLong undeliveredBytes = new AtomicLong();

    public OffloadingNetwork(Network network, List<EventLoop> socketLoops) {
        Preconditions.checkArgument(!socketLoops.isEmpty(), "socketLoops is empty");
        this.network = network;
        this.socketLoops = List.copyOf(socketLoops);
    }

    @Override
    public <Q extends Message, R extends Message> Connection<Q> connect(
            Protocol<Q, R> protocol, String address, EventLoop loop, ConnectionListener<R> listener) {
        EventLoop socketLoop = selectSocketLoop();
        var connection = new OffloadedConnection<Q, R>(loop, socketLoop, undeliveredBytes);
        connection.connectSocket(
                listener, socketListener -> network.connect(protocol, address, socketLoop, socketListener));
        return connection;
    }

    @Override
    public <Q extends Message, R extends Message> void listen(
            Protocol<Q, R> protocol,
            Supplier<EventLoop> loopSupplier,
            Function<Connection<R>, ConnectionListener<Q>> acceptor) {
        network.listen(
                protocol,
                this::selectSocketLoop,
                socket -> new OffloadedConnection<R, Q>(loopSupplier.get(), socket.getLoop(), undeliveredBytes)
                        .acceptSocket(socket, acceptor));
    }

    @Override
    public ByteString findIpAddress(String address) {
        return network.findIpAddress(address);
    }

    @Override
    public void addFallbackAddress(String address, ByteString ipAddress) {
        network.addFallbackAddress(address, ipAddress);
    }

    @Override
    public long getDescriptorLimit() {
        return network.getDescriptorLimit();
    }

    private EventLoop selectSocketLoop() {
        return socketLoops.get(Math.floorMod(connectionCount.getAndIncrement(), socketLoops.size()));
    }
}
