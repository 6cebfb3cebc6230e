package io.leasefs.monitoring;

import com.google.common.base.Ascii;
import io.leasefs.gateway.GatewayNode;
import io.leasefs.http.HttpStatistics;
import java.io.IOException;

/** A gateway's metrics and health. */
public record GatewayMonitor(GatewayNode node) implements NodeMonitor {
    @Override
    public void collectSamples(Samples samples) {
        HttpStatistics statistics = node.getServer().getStatistics();
        samples.addGauge(
                "gateway_active_requests",
                "Requests in progress.",
                node.getServer().countActiveRequests());
        samples.addGauge(
                "gateway_max_requests",
                "The value of max.requests.",
                node.getServer().getMaxRequestCount());
        samples.addGauge(
                "gateway_buffered_bytes",
                "Unacknowledged writes and read-ahead.",
                node.getClient().getBufferedBytes());
        samples.addCounter("gateway_received_bytes", "Uploaded bytes.", statistics.getReceivedBytes());
        samples.addCounter("gateway_sent_bytes", "Downloaded bytes.", statistics.getSentBytes());
        statistics
                .getRequestCounts()
                .forEach((outcome, count) -> samples.addCounter(
                        "gateway_requests", "Finished requests.", count, "outcome", Ascii.toLowerCase(outcome.name())));
    }

    @Override
    public void checkLiveness() throws IOException {
        NodeCalls.waitForAnswer("an event loop", node.getClient().pingEventLoops());
    }

    @Override
    public void checkReadiness() throws IOException {
        NodeCalls.waitForAnswer("the leader", node.getClient().pingLeader());
    }
}
