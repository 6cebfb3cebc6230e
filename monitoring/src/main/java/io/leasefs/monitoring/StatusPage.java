package io.leasefs.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMap;
import com.google.common.io.Resources;
import com.google.protobuf.util.JsonFormat;
import io.leasefs.http.HttpExchange;
import io.leasefs.metadata.overview.Diagnosis;
import io.leasefs.metadata.overview.OverviewCollector;
import io.leasefs.protocol.credentials.NodeCredentials;
import io.leasefs.protocol.wire.ClusterOverview;
import java.io.IOException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import org.eclipse.jetty.http.HttpStatus;

/** Serves the static files of the status page, and the data that its script renders. */
final class StatusPage {
    private static final String DATA_PATH = "/status.json";
    private static final Duration CACHE_DURATION = Duration.ofSeconds(1);
    private static final ImmutableMap<String, String> CONTENT_TYPES_BY_PATH = ImmutableMap.of(
            "/",
            "text/html",
            "/status.css",
            "text/css",
            "/status.js",
            "text/javascript",
            "/table.js",
            "text/javascript",
            "/format.js",
            "text/javascript",
            DATA_PATH,
            "application/json");

    /** Trusted types make the browser refuse every assignment of a string to an HTML sink. */
    private static final String CONTENT_SECURITY_POLICY = "default-src 'self'; img-src data:; base-uri 'none';"
            + " form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

    private final OverviewCollector overviewCollector;
    private final String ticket;
    private final String contentSecurityPolicy;
    private final Stopwatch dataAge = Stopwatch.createUnstarted();
    private byte[] cachedData = {};

    StatusPage(OverviewCollector overviewCollector, NodeCredentials credentials) {
        this.overviewCollector = overviewCollector;
        this.ticket = credentials.derivePageTicket();
        // The script reads the data from another metadata server when its own fails.
        this.contentSecurityPolicy = CONTENT_SECURITY_POLICY + "; connect-src "
                + (credentials.getTransportSecurity().hasTls() ? "https:" : "http:");
    }

    static boolean hasPath(String path) {
        return CONTENT_TYPES_BY_PATH.containsKey(path);
    }

    void sendContent(HttpExchange exchange) throws IOException {
        String path = exchange.getPath();
        byte[] body = path.equals(DATA_PATH)
                ? getData()
                : Resources.toByteArray(
                        Resources.getResource(StatusPage.class, path.equals("/") ? "index.html" : path.substring(1)));
        exchange.setHeader("Content-Security-Policy", contentSecurityPolicy);
        exchange.sendBody(HttpStatus.OK_200, CONTENT_TYPES_BY_PATH.get(path) + "; charset=utf-8", body);
    }

    /** The path ends with the ticket, so that the page of another server needs no preflight request. */
    boolean sendDataIfTicketMatches(HttpExchange exchange) throws IOException {
        byte[] expectedPath = (DATA_PATH + "/" + ticket).getBytes(UTF_8);
        if (!exchange.getMethod().equals("GET")
                || !MessageDigest.isEqual(expectedPath, exchange.getPath().getBytes(UTF_8))) {
            return false;
        }
        exchange.setHeader("Access-Control-Allow-Origin", "*");
        exchange.setHeader("Cache-Control", "no-store");
        exchange.sendBody(HttpStatus.OK_200, "application/json; charset=utf-8", getData());
        return true;
    }

    /** All viewers share one overview, so that their number does not affect the leader. */
    private synchronized byte[] getData() throws IOException {
        if (!dataAge.isRunning() || dataAge.elapsed().compareTo(CACHE_DURATION) > 0) {
            ClusterOverview overview =
                    NodeCalls.waitForAnswer("the event loop", overviewCollector.fetchClusterOverview());
            var diagnosis = new Diagnosis(overview.getMembersList(), Instant.now());
            cachedData = JsonFormat.printer()
                    .alwaysPrintFieldsWithNoPresence()
                    .omittingInsignificantWhitespace()
                    .print(overview.toBuilder()
                            .addAllFindings(diagnosis.listFindings())
                            .addAllGateways(diagnosis.listGateways())
                            .setPageTicket(ticket))
                    .getBytes(UTF_8);
            dataAge.reset().start();
        }
        return cachedData;
    }
}
