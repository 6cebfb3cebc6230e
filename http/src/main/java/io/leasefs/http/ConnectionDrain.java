package io.leasefs.http;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.channels.SelectableChannel;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.SelectorManager;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.Request;

/**
 * Ends each connection of a stopping server only when all of its input is consumed. A reset discards unread input, and
 * ffmpeg sends nothing again that its kernel has accepted. Thread-safe.
 */
final class ConnectionDrain implements SelectorManager.AcceptListener {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    /** The accepted connections that have no end point yet. */
    private final Set<SelectableChannel> pendingChannels = ConcurrentHashMap.newKeySet();

    /** Of the requests in progress. */
    private final Map<EndPoint, String> methodsBySocket = new ConcurrentHashMap<>();

    @Override
    public void onAccepting(SelectableChannel channel) {
        pendingChannels.add(channel);
    }

    @Override
    public void onAccepted(SelectableChannel channel) {
        pendingChannels.remove(channel);
    }

    @Override
    public void onAcceptFailed(SelectableChannel channel, Throwable cause) {
        pendingChannels.remove(channel);
    }

    void startRequest(Request request) {
        methodsBySocket.put(getSocket(request), request.getMethod());
    }

    void endRequest(Request request) {
        methodsBySocket.remove(getSocket(request));
    }

    /** See {@link HttpServer#finishRequests}. */
    void drainConnections(Connector connector, Duration bodyTimeout, Duration timeout) {
        long startNanos = System.nanoTime();
        boolean mayHaveInput = true;
        for (long elapsedNanos = 0;
                mayHaveInput && elapsedNanos < timeout.toNanos();
                elapsedNanos = System.nanoTime() - startNanos) {
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
            // A handler stores its input after its connection has been reset too.
            mayHaveInput = !pendingChannels.isEmpty()
                    || !methodsBySocket.values().stream().allMatch("GET"::equals);
            for (EndPoint endPoint : connector.getConnectedEndPoints()) {
                SocketChannelEndPoint socket = HttpExchange.getSocket(endPoint);
                mayHaveInput |= !"GET".equals(methodsBySocket.get(socket));
                if (isWaitingForInput(socket)
                        && (elapsedNanos >= bodyTimeout.toNanos() || !methodsBySocket.containsKey(socket))) {
                    HttpExchange.resetConnection(socket);
                }
            }
        }
    }

    /** Jetty waits for a socket only when its own buffers are consumed, so the kernel's buffer is checked first. */
    private static boolean isWaitingForInput(SocketChannelEndPoint socket) {
        try {
            return socket.getChannel().socket().getInputStream().available() == 0 && socket.isFillInterested();
        } catch (IOException _) {
            // The socket is closed.
            return false;
        }
    }

    private static EndPoint getSocket(Request request) {
        return HttpExchange.getSocket(
                request.getConnectionMetaData().getConnection().getEndPoint());
    }
}
