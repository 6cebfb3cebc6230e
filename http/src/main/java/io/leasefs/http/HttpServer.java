package io.leasefs.http;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.leasefs.protocol.error.LeaseFsException;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An HTTP/1.1 server that runs a blocking handler on one virtual thread per request. */
public final class HttpServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(3);

    private static final int MIN_IDLE_CONNECTION_LIMIT = 256;

    /** The JDK sends no TLS 1.3 session ticket if sessions outlast the protocol's limit of 7 days for a ticket. */
    private static final Duration TICKETLESS_SESSION_TIMEOUT = Duration.ofDays(8);

    /** The limit on a request's header admits a path of the maximum length with every byte percent-encoded. */
    private static final int MAX_HEADER_BYTES = 16 << 10;

    /** Sends the response of one request, or throws an {@link HttpStatusException} or a {@link LeaseFsException}. */
    public interface RequestHandler {
        void handleRequest(HttpExchange exchange) throws IOException;

        /** Is called before the response to any failed request, also one that the server refuses by itself. */
        default void recordFailure(HttpExchange exchange, IOException error) {}

        /** Returns the response to such a request. */
        default HttpStatusException translateError(HttpExchange exchange, HttpStatusException error) {
            return error;
        }
    }

    private final Server server = new Server();
    private final HttpStatistics statistics = new HttpStatistics();
    private final ServerClocks clocks;
    private final ArrivalOrder arrivalOrder;
    private final ConnectionDrain connectionDrain = new ConnectionDrain();
    private final AtomicLong memoryBudget = MemoryReservation.createBudget();
    private final String name;
    private final RequestHandler handler;
    private final ServerConnector connector;
    private final IdleConnections idleConnections;
    private final int maxRequestCount;
    private final Semaphore requestPermits;

    private HttpServer(
            String name,
            HostAndPort address,
            @Nullable SSLContext tlsContext,
            HttpLimits limits,
            ServerClocks clocks,
            RequestHandler handler) {
        this.name = name;
        this.clocks = clocks;
        this.arrivalOrder = new ArrivalOrder(clocks.pauses());
        this.handler = handler;
        this.maxRequestCount = limits.maxRequestCount();
        this.requestPermits = new Semaphore(maxRequestCount);
        int maxIdleConnectionCount = Math.max(maxRequestCount, MIN_IDLE_CONNECTION_LIMIT);
        this.idleConnections = new IdleConnections(clocks.pauses(), limits.idleTimeout(), maxIdleConnectionCount);
        this.connector = createHttpConnector(tlsContext);
        connector.setHost(address.getHost());
        connector.setPort(address.getPort());
        connector.setIdleTimeout(limits.idleTimeout().toMillis());
        if (limits.sendBufferBytes() > 0) {
            connector.setAcceptedSendBufferSize(limits.sendBufferBytes());
        }
        // All clients may connect at once, as recorders do on the hour.
        connector.setAcceptQueueSize(maxIdleConnectionCount);
        server.addConnector(connector);
        // Only connections that are being refused or closed can reach this limit.
        server.addBean(new NetworkConnectionLimit(maxRequestCount + 2 * maxIdleConnectionCount, server));
        server.setHandler(new Handler.Abstract.NonBlocking() {
            @Override
            public boolean handle(Request request, Response response, Callback callback) {
                Thread.ofVirtual().name(name).start(() -> serveRequest(request, response, callback));
                return true;
            }
        });
    }

    /**
     * Starts a server on {@code address}.
     *
     * @param tlsContext null for plain HTTP, which is refused beyond loopback
     */
    public static HttpServer start(
            String name,
            String address,
            @Nullable SSLContext tlsContext,
            HttpLimits limits,
            ServerClocks clocks,
            RequestHandler handler)
            throws IOException {
        HostAndPort hostAndPort = HostAndPort.fromString(address);
        if (tlsContext == null && !InetAddress.getByName(hostAndPort.getHost()).isLoopbackAddress()) {
            throw new IOException("%s cannot listen on %s without TLS, because it is not a loopback address"
                    .formatted(name, address));
        }
        var httpServer = new HttpServer(name, hostAndPort, tlsContext, limits, clocks, handler);
        try {
            httpServer.server.start();
        } catch (Exception error) {
            LifeCycle.stop(httpServer.server);
            throw new IOException(
                    "%s cannot listen on %s: %s"
                            .formatted(
                                    name,
                                    address,
                                    Throwables.getRootCause(error).getMessage()),
                    error);
        }
        return httpServer;
    }

    public HttpStatistics getStatistics() {
        return statistics;
    }

    public int getMaxRequestCount() {
        return maxRequestCount;
    }

    public int countActiveRequests() {
        return maxRequestCount - requestPermits.availablePermits();
    }

    /** Closes the listening socket, so that the kernel refuses further connections. */
    public void refuseConnections() {
        connector.close();
    }

    /**
     * Accepts no further connection, and serves the uploads that the open ones have sent. It resets a connection once it has
     * no unread input: between two requests at once, and inside a request's body after {@code bodyTimeout}. After {@code
     * timeout} it waits only for chunked uploads, until their backlog is stored or their connection has failed.
     */
    public void finishRequests(Duration bodyTimeout, Duration timeout) {
        connector.close();
        connectionDrain.drainConnections(connector, bodyTimeout, timeout);
    }

    /** Resets all connections, and waits briefly for their handlers to return. */
    @Override
    public void close() {
        connector.close();
        connector.getConnectedEndPoints().forEach(HttpExchange::resetConnection);
        if (!Uninterruptibles.tryAcquireUninterruptibly(requestPermits, maxRequestCount, CLOSE_TIMEOUT)) {
            LOG.warn("{} stops with {} unfinished requests", name, countActiveRequests());
        }
        LifeCycle.stop(server);
    }

    private ServerConnector createHttpConnector(@Nullable SSLContext tlsContext) {
        var configuration = new HttpConfiguration();
        configuration.setSendServerVersion(false);
        configuration.setRequestHeaderSize(MAX_HEADER_BYTES);
        configuration.setInputBufferSize(HttpExchange.BUFFER_BYTES);
        // The cache of a connection's header fields would cost about 100 KiB.
        configuration.setHeaderCacheSize(0);
        // Jetty would otherwise change the case of well-known values, which an AWS signature covers.
        configuration.setHeaderCacheCaseSensitive(true);
        // File names may contain "%", ";" and "\". Only HttpExchange.getPath interprets a path, so none is ambiguous.
        configuration.setUriCompliance(UriCompliance.UNSAFE);
        var http = new HttpConnectionFactory(configuration);
        http.addEventListener(idleConnections);
        if (tlsContext == null) {
            return createConnector(http);
        }
        // A client may verify the certificate's role name while its Host header names the machine.
        configuration.addCustomizer(new SecureRequestCustomizer(false));
        var tls = new SslContextFactory.Server();
        tls.setSslContext(tlsContext);
        // ffmpeg closes an upload without reading. If a TLS session ticket is unread then, its kernel resets the
        // connection and discards the bytes that it has not yet sent. So nothing may be sent before the request body
        // has arrived.
        tls.setSslSessionTimeout((int) TICKETLESS_SESSION_TIMEOUT.toSeconds());
        tls.setSslSessionCacheSize(1);
        return createConnector(AbstractConnectionFactory.getFactories(tls, http));
    }

    private ServerConnector createConnector(ConnectionFactory... factories) {
        var newConnector = new ServerConnector(server, /* acceptors= */ 1, /* selectors= */ -1, factories) {
            @Override
            protected SocketChannelEndPoint newEndPoint(
                    SocketChannel channel, ManagedSelector selector, SelectionKey key) {
                var endPoint = new PauseTolerantEndPoint(channel, selector, key, clocks.pauses());
                endPoint.setIdleTimeout(getIdleTimeout());
                return endPoint;
            }
        };
        newConnector.getSelectorManager().addEventListener(arrivalOrder);
        newConnector.getSelectorManager().addEventListener(idleConnections);
        newConnector.getSelectorManager().addEventListener(connectionDrain);
        return newConnector;
    }

    private void serveRequest(Request request, Response response, Callback callback) {
        Connection connection = request.getConnectionMetaData().getConnection();
        idleConnections.removeConnection(connection);
        ArrivalOrder.Arrival arrival = arrivalOrder.startRequest(
                HttpExchange.getSocket(connection.getEndPoint()).getChannel());
        try {
            connectionDrain.startRequest(request);
            try (var memory = new MemoryReservation(memoryBudget)) {
                runExchange(new HttpExchange(request, response, statistics, arrival, clocks, memory));
            } finally {
                connectionDrain.endRequest(request);
            }
            arrival.confirmArrival();
            idleConnections.addConnection(connection);
            statistics.recordRequest(response.getStatus(), true);
            callback.succeeded();
        } catch (IOException error) {
            LOG.debug("{} resets the connection of {}: {}", name, connection.getEndPoint(), error.toString());
            statistics.recordRequest(response.getStatus(), false);
            HttpExchange.resetConnection(connection.getEndPoint());
            callback.failed(new Request.Handler.AbortException(error));
        } catch (RuntimeException | StackOverflowError error) {
            statistics.recordRequest(HttpStatus.INTERNAL_SERVER_ERROR_500, false);
            // Jetty logs it, and responds with status 500.
            callback.failed(error);
        }
    }

    private void runExchange(HttpExchange exchange) throws IOException {
        try {
            runHandler(exchange);
        } catch (IOException error) {
            handler.recordFailure(exchange, error);
            HttpStatusException response = switch (error) {
                case HttpStatusException refusal -> refusal;
                case LeaseFsException failure -> HttpStatusException.fromClusterError(failure);
                default -> throw error;
            };
            exchange.sendError(handler.translateError(exchange, response));
        }
    }

    private void runHandler(HttpExchange exchange) throws IOException {
        if (!requestPermits.tryAcquire()) {
            throw new HttpStatusException(
                    HttpStatus.SERVICE_UNAVAILABLE_503,
                    "%s is at its limit of %d concurrent requests".formatted(name, maxRequestCount));
        }
        try {
            handler.handleRequest(exchange);
        } finally {
            requestPermits.release();
        }
    }
}
