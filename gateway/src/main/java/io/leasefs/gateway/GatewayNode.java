package io.leasefs.gateway;

import io.leasefs.client.AsyncClient;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.http.HttpServer;
import java.io.IOException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A running HTTP gateway. It stores nothing, so a cluster may have any number of them. */
public final class GatewayNode implements AutoCloseable {
    private static final long WARM_UP_TIMEOUT_SECONDS = 3;

    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("gateway-timer").factory());
    private final LeaseFsClient client;
    private final HttpServer server;

    private GatewayNode(GatewayConfig config, LeaseFsClient client) throws IOException {
        timer.setRemoveOnCancelPolicy(true);
        this.client = client;
        this.server = HttpServer.start(
                "gateway",
                config.address(),
                config.credentials().createHttpsContext(),
                config.idleTimeout(),
                config.maxRequestCount(),
                new FileRequestHandler(client, timer, config.flushInterval()));
    }

    public static GatewayNode start(GatewayConfig config) throws IOException {
        LeaseFsClient client = LeaseFsClient.connect(config.client());
        // Initializes gRPC before the first request: ffmpeg may send a short clip and exit without waiting for
        // its file. The outcome is ignored, because a gateway may start before the cluster.
        client.getAsyncClient()
                .getServerStatus(config.client().metadataAddresses().getFirst())
                .orTimeout(WARM_UP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .handle((_, _) -> true)
                .join();
        try {
            return new GatewayNode(config, client);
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

    /** Interrupts all requests. The files of uploads close at their last boundaries. */
    @Override
    public void close() {
        try (client;
                timer) {
            server.close();
        }
    }
}
