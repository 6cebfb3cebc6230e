package io.leasefs.protocol.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.util.function.Function;
import java.util.function.Supplier;

/** One process's access to the other processes of its cluster. Addresses have the form {@code host:port}. */
public interface Network {
    /** Starts to connect, without blocking. Must be called on {@code loop}, where the listener runs too. */
    <Q extends Message, R extends Message> Connection<Q> connect(
            Protocol<Q, R> protocol, String address, EventLoop loop, ConnectionListener<R> listener);

    /**
     * Accepts connections of {@code protocol} at this process's address.
     *
     * @param loopSupplier picks the loop of each new connection; any thread may call it
     * @param acceptor runs on that loop and returns the connection's listener
     */
    <Q extends Message, R extends Message> void listen(
            Protocol<Q, R> protocol,
            Supplier<EventLoop> loopSupplier,
            Function<Connection<R>, ConnectionListener<Q>> acceptor);

    /**
     * Returns the last known IP address of the host name in {@code address}, or no bytes. It starts a lookup without
     * waiting for it, so a later connection to that host survives an outage of the name service.
     */
    default ByteString findIpAddress(String address) {
        return ByteString.EMPTY;
    }

    /** Gives the IP address to connect to if the host name in {@code address} cannot be resolved. It may be empty. */
    default void addFallbackAddress(String address, ByteString ipAddress) {}

    /** Returns how many connections and open files the process may have together. */
    default long getDescriptorLimit() {
        return Long.MAX_VALUE;
    }
}
