package io.leasefs.gateway;

import io.leasefs.client.LeaseFsClient;
import io.leasefs.http.HttpServer;
import java.io.IOException;
import java.util.concurrent.ScheduledThreadPoolExecutor;

/** A running HTTP gateway. It stores nothing, so a cluster may have any number of them. */
public final class GatewayNode implements AutoCloseable {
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
        try {
            return new GatewayNode(config, client);
        } catch (IOException error) {
            client.close();
            throw error;
        }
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
