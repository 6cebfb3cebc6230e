package io.leasefs.protocol.read;

import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.wire.ReadRequest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The connecting side of {@code Protocols.READ}, with one connection per address. It may be constructed on any
 * thread, and is then confined to its loop.
 */
public final class ReadPool {
    private final EventLoop loop;
    private final Network network;
    private final Duration timeout;
    private final Map<String, ReadConnection> connections = new LinkedHashMap<>();

    /** Creates a pool whose reads fail with {@code TIMEOUT} if their response makes no progress for {@code timeout}. */
    public ReadPool(EventLoop loop, Network network, Duration timeout) {
        this.loop = loop;
        this.network = network;
        this.timeout = timeout;
    }

    /** Sets the request id of {@code request} and sends it. The caller bounds its number of pending reads. */
    public void readPackets(String address, ReadRequest.Builder request, ReadListener listener) {
        connections
                .computeIfAbsent(
                        address, key -> new ReadConnection(loop, network, key, timeout, () -> connections.remove(key)))
                .sendRead(request, listener);
    }

    /** Closes every connection without a call to any listener. */
    public void close() {
        List.copyOf(connections.values()).forEach(ReadConnection::close);
    }
}
