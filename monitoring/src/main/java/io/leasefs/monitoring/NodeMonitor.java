package io.leasefs.monitoring;

import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import org.eclipse.jetty.http.HttpStatus;

/** What one type of node contributes to its {@link MonitoringServer}. Any thread may call it. */
public interface NodeMonitor {
    /** Registers the meters that live as long as the process. */
    default void registerMeters(MeterRegistry registry) {}

    /** Adds the values of one scrape. */
    void collectSamples(Samples samples) throws IOException;

    /** Throws if the node needs a restart, because its event loop does not respond. */
    void checkLiveness() throws IOException;

    /** Throws, with the reason, unless the node takes part in a working cluster. */
    void checkReadiness() throws IOException;

    /**
     * Answers a request that is authorized by a status page ticket instead of a token, and returns false for any other.
     */
    default boolean handleTicketRequest(HttpExchange exchange) throws IOException {
        return false;
    }

    /** Answers a request for any path but those of the metrics and the health checks. */
    default void handleRequest(HttpExchange exchange) throws IOException {
        throw new HttpStatusException(
                HttpStatus.NOT_FOUND_404,
                "the paths are /metrics, /health/live and /health/ready; a metadata server has the status page at /");
    }
}
