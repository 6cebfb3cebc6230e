package io.leasefs.http;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.leasefs.protocol.error.LeaseFsException;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.io.Connection;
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

    /** Holds a path of the maximum length with every byte percent-encoded. */
    private static final int MAX_HEADER_BYTES = 16 << 10;

    /** Sends the response of one request, or throws an {@link HttpStatusException} or a {@link LeaseFsException}. */
    public interface RequestHandler {
        void handleRequest(HttpExchange exchange) throws IOException;
    }

    private final Server server = new Server();
    private final HttpStatistics statistics = new HttpStatistics();
    private final String name;
    private final RequestHandler handler;
    private final ServerConnector connector;
    private final HeaderDeadlines headerDeadlines;
    private final int maxRequestCount;
    private final Semaphore requestPermits;

    private HttpServer(
            String name,
            HostAndPort address,
            @Nullable SSLContext tlsContext,
            Duration idleTimeout,
            int maxRequestCount,
            RequestHandler handler) {
        this.name = name;
        this.handler = handler;
        this.maxRequestCount = maxRequestCount;
        this.requestPermits = new Semaphore(maxRequestCount);
        this.headerDeadlines = new HeaderDeadlines(server.getScheduler(), idleTimeout);
        this.connector = createConnector(tlsContext);
        connector.setHost(address.getHost());
        connector.setPort(address.getPort());
        connector.setIdleTimeout(idleTimeout.toMillis());
        // All clients may connect at once, as recorders do on the hour.
        connector.setAcceptQueueSize(maxRequestCount);
        server.addConnector(connector);
        server.addBean(new NetworkConnectionLimit(2 * maxRequestCount, server));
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
     * @param idleTimeout limits a stall of the peer in a body, and the wait for a complete request header
     * @param maxRequestCount further concurrent requests get status 503. Twice as many connections are accepted.
     */
    public static HttpServer start(
            String name,
            String address,
            @Nullable SSLContext tlsContext,
            Duration idleTimeout,
            int maxRequestCount,
            RequestHandler handler)
            throws IOException {
        HostAndPort hostAndPort = HostAndPort.fromString(address);
        if (tlsContext == null && !InetAddress.getByName(hostAndPort.getHost()).isLoopbackAddress()) {
            throw new IOException("%s cannot listen on %s without TLS, because it is not a loopback address"
                    .formatted(name, address));
        }
        var httpServer = new HttpServer(name, hostAndPort, tlsContext, idleTimeout, maxRequestCount, handler);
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

    private ServerConnector createConnector(@Nullable SSLContext tlsContext) {
        var configuration = new HttpConfiguration();
        configuration.setSendServerVersion(false);
        configuration.setRequestHeaderSize(MAX_HEADER_BYTES);
        configuration.setInputBufferSize(HttpExchange.BUFFER_BYTES);
        // The cache of a connection's header fields would cost about 100 KiB.
        configuration.setHeaderCacheSize(0);
        // File names may contain "%", ";" and "\". Only HttpExchange.getPath interprets a path, so none is ambiguous.
        configuration.setUriCompliance(UriCompliance.UNSAFE);
        var http = new HttpConnectionFactory(configuration);
        http.addEventListener(headerDeadlines);
        if (tlsContext == null) {
            return new ServerConnector(server, http);
        }
        // A client may verify the certificate's role name while its Host header names the machine.
        configuration.addCustomizer(new SecureRequestCustomizer(false));
        var tls = new SslContextFactory.Server();
        tls.setSslContext(tlsContext);
        return new ServerConnector(server, tls, http);
    }

    private void serveRequest(Request request, Response response, Callback callback) {
        Connection connection = request.getConnectionMetaData().getConnection();
        headerDeadlines.cancelDeadline(connection);
        try {
            var exchange = new HttpExchange(request, response, statistics);
            try {
                runHandler(exchange);
            } catch (HttpStatusException error) {
                exchange.sendError(error);
            } catch (LeaseFsException error) {
                exchange.sendError(HttpStatusException.fromClusterError(error));
            }
            headerDeadlines.restartDeadline(connection);
            statistics.recordRequest(response.getStatus(), true);
            callback.succeeded();
        } catch (IOException error) {
            LOG.debug("{} resets the connection of {}: {}", name, connection.getEndPoint(), error.toString());
            statistics.recordRequest(response.getStatus(), false);
            HttpExchange.resetConnection(connection.getEndPoint());
            callback.failed(new Request.Handler.AbortException(error));
        } catch (RuntimeException error) {
            statistics.recordRequest(HttpStatus.INTERNAL_SERVER_ERROR_500, false);
            // Jetty logs it, and responds with status 500.
            callback.failed(error);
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
