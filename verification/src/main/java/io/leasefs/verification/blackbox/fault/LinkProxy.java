package io.leasefs.verification.blackbox.fault;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * A TCP proxy on loopback that can block each direction between each pair of processes. Processes are numbered from 0,
 * and the servers come first. Process {@code i} reaches a server at {@code getSourceHost(i)} and the server's own port,
 * which is how the proxy knows both ends of a connection.
 *
 * <p>A blocked direction is silent: bytes and the end of the stream are held, and arrive late once it is unblocked.
 */
public final class LinkProxy implements AutoCloseable {
    private static final int MAX_PROCESS_COUNT = 250;
    private static final int BUFFER_BYTES = 64 << 10;

    /** The direction from one process to another, whichever of them opened the connection. */
    public record Link(int sender, int receiver) {}

    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Set<Closeable> openSockets = ConcurrentHashMap.newKeySet();
    private final int processCount;
    private Set<Link> blockedLinks = Set.of();

    /** Listens for {@code processCount} processes, of which the first serve at {@code serverPorts} on 127.0.0.1. */
    public LinkProxy(List<Integer> serverPorts, int processCount) throws IOException {
        if (processCount > MAX_PROCESS_COUNT) {
            throw new IOException(
                    "the proxy supports %d nodes and clients, got %d".formatted(MAX_PROCESS_COUNT, processCount));
        }
        this.processCount = processCount;
        try {
            for (int source = 0; source < processCount; source++) {
                for (int server = 0; server < serverPorts.size(); server++) {
                    startListener(new Link(source, server), serverPorts.get(server));
                }
            }
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    public static String getSourceHost(int processIndex) {
        return "127.0.1." + (processIndex + 1);
    }

    public int getProcessCount() {
        return processCount;
    }

    /** Replaces the set of blocked directions. */
    public synchronized void setBlockedLinks(Set<Link> links) {
        blockedLinks = Set.copyOf(links);
        notifyAll();
    }

    private synchronized void waitUntilUnblocked(Link link) throws InterruptedException {
        while (blockedLinks.contains(link)) {
            wait();
        }
    }

    private void startListener(Link link, int port) throws IOException {
        ServerSocket listener = new ServerSocket();
        openSockets.add(listener);
        listener.setReuseAddress(true);
        listener.bind(new InetSocketAddress(getSourceHost(link.sender()), port));
        executor.submit(() -> {
            while (!listener.isClosed()) {
                Socket source = listener.accept();
                executor.submit(() -> relayConnection(link, source, port));
            }
            return link;
        });
    }

    private Link relayConnection(Link link, Socket source, int port) throws IOException, InterruptedException {
        Link reverseLink = new Link(/* sender= */ link.receiver(), /* receiver= */ link.sender());
        Socket server = new Socket();
        openSockets.addAll(List.of(source, server));
        try (source;
                server) {
            waitUntilUnblocked(link);
            waitUntilUnblocked(reverseLink);
            server.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            source.setTcpNoDelay(true);
            server.setTcpNoDelay(true);
            InputStream sourceInput = source.getInputStream();
            InputStream serverInput = server.getInputStream();
            OutputStream sourceOutput = source.getOutputStream();
            OutputStream serverOutput = server.getOutputStream();
            executor.invokeAll(List.of(
                    () -> relayBytes(link, sourceInput, serverOutput),
                    () -> relayBytes(reverseLink, serverInput, sourceOutput)));
        } finally {
            openSockets.remove(source);
            openSockets.remove(server);
        }
        return link;
    }

    /** Copies until either side fails, then closes the receiver's socket, which ends the opposite direction too. */
    private Link relayBytes(Link link, InputStream input, OutputStream output)
            throws IOException, InterruptedException {
        try (output) {
            try {
                byte[] buffer = new byte[BUFFER_BYTES];
                for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
                    waitUntilUnblocked(link);
                    output.write(buffer, 0, count);
                }
            } finally {
                waitUntilUnblocked(link);
            }
        }
        return link;
    }

    @Override
    public void close() throws IOException {
        executor.shutdownNow();
        for (Closeable socket : openSockets) {
            socket.close();
        }
    }
}
