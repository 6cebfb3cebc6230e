package io.leasefs.http;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.channels.SelectableChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Connection;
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

    /**
     * Exceeds what the socket buffers of a sender, a proxy and this server hold. A peer that delivers more after the
     * timeout has not closed its connection, and so notices a reset.
     */
    private static final long MAX_BACKLOG_BYTES = 64 << 20;

    /** The accepted connections that have no end point yet. */
    private final Set<SelectableChannel> pendingChannels = ConcurrentHashMap.newKeySet();

    /** The requests in progress. */
    private final Map<EndPoint, RequestType> requestTypesBySocket = new ConcurrentHashMap<>();

    private enum RequestType {
        DOWNLOAD,
        /** Its sender, such as ffmpeg, may have exited without reading a response. */
        CHUNKED_UPLOAD,
        OTHER
    }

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
        boolean isChunked = request.getHeaders().contains(HttpHeader.TRANSFER_ENCODING);
        requestTypesBySocket.put(
                getSocket(request),
                request.getMethod().equals("GET")
                        ? RequestType.DOWNLOAD
                        : isChunked ? RequestType.CHUNKED_UPLOAD : RequestType.OTHER);
    }

    void endRequest(Request request) {
        requestTypesBySocket.remove(getSocket(request));
    }

    /** See {@link HttpServer#finishRequests}. */
    void drainConnections(Connector connector, Duration bodyTimeout, Duration timeout) {
        long startNanos = System.nanoTime();
        var maxBytesByConnection = new HashMap<Connection, Long>();
        for (boolean mayHaveInput = true; mayHaveInput; ) {
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
            long elapsedNanos = System.nanoTime() - startNanos;
            boolean hasTimedOut = elapsedNanos >= timeout.toNanos();
            // A handler stores its input after its connection has been reset too.
            mayHaveInput = (!hasTimedOut && !pendingChannels.isEmpty())
                    || requestTypesBySocket.values().stream().anyMatch(type -> isAwaited(type, hasTimedOut));
            for (EndPoint endPoint : connector.getConnectedEndPoints()) {
                SocketChannelEndPoint socket = HttpExchange.getSocket(endPoint);
                RequestType type = requestTypesBySocket.get(socket);
                mayHaveInput |= type == null || isAwaited(type, hasTimedOut);
                if ((isWaitingForInput(socket)
                                && (elapsedNanos >= bodyTimeout.toNanos() || !requestTypesBySocket.containsKey(socket)))
                        || (hasTimedOut && exceedsBacklog(socket.getConnection(), maxBytesByConnection))) {
                    HttpExchange.resetConnection(socket);
                }
            }
        }
    }

    private static boolean isAwaited(RequestType type, boolean hasTimedOut) {
        return type == RequestType.CHUNKED_UPLOAD || (type == RequestType.OTHER && !hasTimedOut);
    }

    private static boolean exceedsBacklog(Connection connection, Map<Connection, Long> maxBytesByConnection) {
        long receivedBytes = connection.getBytesIn();
        return receivedBytes > maxBytesByConnection.computeIfAbsent(connection, _ -> receivedBytes + MAX_BACKLOG_BYTES);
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
