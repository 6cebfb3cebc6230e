package io.leasefs.protocol.transport;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Consecutive free TCP ports on loopback, below the ephemeral range. Until it is closed, it holds the UDP ports with
 * the same numbers. That keeps other processes from reserving the range, also while a node on it is down.
 */
public final class PortRange implements AutoCloseable {
    public static final String LOOPBACK_HOST = "127.0.0.1";

    private static final int MIN_PORT = 22_000;
    private static final int MAX_PORT = 32_000;
    private static final int MAX_ATTEMPT_COUNT = 200;

    private final int basePort;
    private final List<DatagramSocket> reservations = new ArrayList<>();

    private PortRange(int basePort) {
        this.basePort = basePort;
    }

    public static PortRange reservePorts(int portCount) throws IOException {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            var range = new PortRange(ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT - portCount));
            try {
                for (int port = range.basePort; port < range.basePort + portCount; port++) {
                    range.reservations.add(
                            new DatagramSocket(new InetSocketAddress(InetAddresses.forString(LOOPBACK_HOST), port)));
                    checkPortIsFree(port);
                }
                return range;
            } catch (BindException error) {
                range.close();
            }
        }
        throw new IOException(
                "found no %d consecutive free ports between %d and %d".formatted(portCount, MIN_PORT, MAX_PORT));
    }

    /** Throws a {@link BindException} if a server cannot listen on {@code port}. */
    public static void checkPortIsFree(int port) throws IOException {
        try (var socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(InetAddresses.forString(LOOPBACK_HOST), port));
        }
    }

    public int getBasePort() {
        return basePort;
    }

    /** Returns the {@code host:port} of the first port. */
    public String getBaseAddress() {
        return LOOPBACK_HOST + ":" + basePort;
    }

    @Override
    public void close() {
        reservations.forEach(DatagramSocket::close);
    }
}
