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
        samples.addGauge(
                "gateway_active_downloads",
                "Downloads in progress.",
                node.getAdmission().countDownloads());
        samples.addCounter(
                "gateway_failed_uploads", "Uploads that were refused or broke off.", node.getFailedUploadCount());
        samples.addCounter(
                "gateway_repeated_lookups",
                "Paths that were replaced during a request, and looked up again.",
                node.getRepeatedLookupCount());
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
        node.getAdmission().checkReadiness();
        NodeCalls.waitForAnswer("the leader", node.getClient().pingLeader());
    }
}
