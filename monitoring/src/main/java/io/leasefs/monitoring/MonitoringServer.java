package io.leasefs.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpLimits;
import io.leasefs.http.HttpServer;
import io.leasefs.http.HttpStatusException;
import io.leasefs.http.ServerClocks;
import io.leasefs.protocol.credentials.NodeCredentials;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import org.eclipse.jetty.http.HttpStatus;

/** A node's HTTP port for metrics, health checks and the status page. Every request needs the monitoring token. */
public final class MonitoringServer implements AutoCloseable {
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(20);
    private static final int MAX_REQUEST_COUNT = 64;

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final JvmGcMetrics collectorMetrics = new JvmGcMetrics();
    private final NodeCredentials credentials;
    private final NodeMonitor monitor;
    private final HttpServer server;

    /** Starts to listen. It uses TLS if the node has a certificate, and otherwise refuses any address but loopback. */
    public MonitoringServer(String address, NodeCredentials credentials, NodeMonitor monitor) throws IOException {
        this.credentials = credentials;
        this.monitor = monitor;
        collectorMetrics.bindTo(registry);
        new JvmMemoryMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        new FileDescriptorMetrics().bindTo(registry);
        new UptimeMetrics().bindTo(registry);
        monitor.registerMeters(registry);
        server = HttpServer.start(
                "monitoring",
                address,
                credentials.createHttpsContext(),
                new HttpLimits(IDLE_TIMEOUT, MAX_REQUEST_COUNT, 0),
                ServerClocks.SYSTEM,
                this::handleRequest);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        if (monitor.handleTicketRequest(exchange)) {
            return;
        }
        if (!credentials.isMonitoringToken(exchange.getToken())) {
            throw new HttpStatusException(
                    HttpStatus.UNAUTHORIZED_401, "the token is neither the monitoring token nor the root token");
        }
        exchange.requireMethod("GET", "HEAD");
        exchange.setHeader("Cache-Control", "no-store");
        switch (exchange.getPath()) {
            case "/metrics" ->
                exchange.sendBody(
                        HttpStatus.OK_200,
                        "text/plain; version=0.0.4; charset=utf-8",
                        scrapeMetrics().getBytes(UTF_8));
            case "/health/live" -> {
                monitor.checkLiveness();
                sendSuccess(exchange);
            }
            case "/health/ready" -> {
                monitor.checkReadiness();
                sendSuccess(exchange);
            }
            default -> monitor.handleRequest(exchange);
        }
    }

    private String scrapeMetrics() throws IOException {
        var samples = new Samples();
        monitor.collectSamples(samples);
        credentials
                .findCertificateExpiryTime()
                .ifPresent(time -> samples.addGauge(
                        "certificate_expiry_timestamp_seconds",
                        "The end of the validity of this node's certificate.",
                        time.getEpochSecond()));
        return samples.formatText() + registry.scrape();
    }

    private static void sendSuccess(HttpExchange exchange) throws IOException {
        exchange.sendBody(HttpStatus.OK_200, "text/plain; charset=utf-8", "ok\n".getBytes(UTF_8));
    }

    @Override
    public void close() {
        server.close();
        collectorMetrics.close();
        registry.close();
    }
}
