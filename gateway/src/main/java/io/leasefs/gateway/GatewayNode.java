package io.leasefs.gateway;

import com.google.common.base.Stopwatch;
import io.leasefs.client.AsyncClient;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.gateway.admission.RequestAdmission;
import io.leasefs.http.HttpServer;
import io.leasefs.http.ServerClocks;
import io.leasefs.protocol.config.Units;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running HTTP gateway. It stores nothing, so a cluster may have any number of them. */
public final class GatewayNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayNode.class);
    private static final long WARM_UP_TIMEOUT_SECONDS = 3;

    /** After {@code drain.timeout}, for the wait for key frames and then for requests whose sender reads the response. */
    private static final Duration MAX_DRAIN_EXTENSION = RequestAdmission.KEY_FRAME_TIMEOUT.plusSeconds(1);

    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("gateway-timer").factory());
    private final LeaseFsClient client;
    private final Duration drainTimeout;
    private final RequestAdmission admission;
    private final RequestRouter router;
    private final HttpServer server;

    private GatewayNode(GatewayConfig config, LeaseFsClient client, ServerClocks clocks) throws IOException {
        timer.setRemoveOnCancelPolicy(true);
        this.client = client;
        this.drainTimeout = config.drainTimeout();
        this.admission = new RequestAdmission(config.maxDownloadCount());
        this.router = new RequestRouter(config, client, timer, admission, clocks.pauses());
        this.server = HttpServer.start(
                "gateway",
                config.address(),
                config.credentials().createHttpsContext(),
                config.limits(),
                clocks,
                router);
    }

    public static GatewayNode start(GatewayConfig config) throws IOException {
        return start(config, ServerClocks.SYSTEM);
    }

    public static GatewayNode start(GatewayConfig config, ServerClocks clocks) throws IOException {
        LeaseFsClient client = LeaseFsClient.connect(config.client());
        // Initializes gRPC before the first request: ffmpeg may send a short clip and exit without waiting for
        // its file. The outcome is ignored, because a gateway may start before the cluster.
        client.getAsyncClient()
                .getServerStatus(config.client().metadataAddresses().getFirst())
                .orTimeout(WARM_UP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .handle((_, _) -> true)
                .join();
        try {
            return new GatewayNode(config, client, clocks);
        } catch (IOException error) {
            client.close();
            throw error;
        }
    }

    public HttpServer getServer() {
        return server;
    }

    public AsyncClient getClient() {
        return client.getAsyncClient();
    }

    public RequestAdmission getAdmission() {
        return admission;
    }

    /** Returns the number of uploads that were refused or broke off. */
    public long getFailedUploadCount() {
        return router.failedUploadCount.sum();
    }

    public long getRepeatedLookupCount() {
        return router.downloads.getRepeatedLookupCount();
    }

    /**
     * Makes the readiness check fail, refuses further connections, and waits up to {@code drain.timeout} until no upload is
     * in progress. It then stores the input that the open connections have received.
     */
    public void drainUploads() {
        Stopwatch stopwatch = Stopwatch.createStarted();
        admission.announceDrain(drainTimeout);
        // A sender of segments would otherwise start its next one here, and the timeout would end that in the middle.
        server.refuseConnections();
        if (!admission.drainUploads(drainTimeout.minus(stopwatch.elapsed()))) {
            LOG.info("Uploads remain after drain.timeout {}", Units.formatDuration(drainTimeout));
        }
        Duration remainingTime = drainTimeout.minus(stopwatch.elapsed());
        server.finishRequests(remainingTime, remainingTime.plus(MAX_DRAIN_EXTENSION));
    }

    /** Interrupts all requests. The file of each upload closes at its last complete frame. */
    @Override
    public void close() {
        try (client;
                timer) {
            server.close();
        }
    }
}
