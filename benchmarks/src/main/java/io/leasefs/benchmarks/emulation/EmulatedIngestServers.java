package io.leasefs.benchmarks.emulation;

import com.google.common.collect.Lists;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.metadata.MetadataClient;
import io.leasefs.client.runtime.ClientLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.wire.MetadataRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Feeds that record on {@link EmulatedChunkServers}, in a few sessions. Every call to the metadata servers is real, and no
 * byte is written. Each event starts a new measurement of the {@link FeedProgress}. One thread at a time may call it.
 */
public final class EmulatedIngestServers implements AutoCloseable {
    private static final int MAX_THREAD_COUNT = 6;

    /** The clients share a few threads, on which all TLS handshakes at once would time out. */
    private static final int MAX_CONNECTING_COUNT = 200;

    private final MetadataClients clients;
    private final List<EmulatedIngestServer> servers = new ArrayList<>();
    private final FeedProgress progress = new FeedProgress();

    /** Creates the clients, and starts no feed. Their sockets are in this process if {@code relays} is empty. */
    public EmulatedIngestServers(
            ClientConfig config,
            List<Network> relays,
            EmulatedChunkServers chunkServers,
            int feedCount,
            int sessionCount) {
        clients = new MetadataClients(
                config, Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_THREAD_COUNT));
        for (int index = 0; index < sessionCount; index++) {
            ClientLoop loop = clients.selectLoop();
            MetadataClient client = relays.isEmpty()
                    ? clients.createClient(loop)
                    : clients.createClient(loop, relays.get(index % relays.size()));
            servers.add(new EmulatedIngestServer(loop.getEventLoop(), client, chunkServers, progress));
        }
        for (int feedIndex = 0; feedIndex < feedCount; feedIndex++) {
            servers.get(feedIndex % sessionCount).addFeed(feedIndex);
        }
    }

    public FeedProgress getProgress() {
        return progress;
    }

    public void startFeeds() {
        for (List<EmulatedIngestServer> group : Lists.partition(servers, MAX_CONNECTING_COUNT)) {
            group.stream()
                    .map(server -> server.client.callLeader(
                            MetadataRequest.newBuilder().setStatPath("/")))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        servers.forEach(server -> server.loop.execute(server::startFlushes));
        startEvent(servers, EmulatedFeed::startFeed);
    }

    public void rollOverFeeds() {
        startEvent(servers, EmulatedFeed::rollOver);
    }

    /** Stops the feeds of one session, and takes them over at once. */
    public void crashServer(int serverIndex) {
        startEvent(List.of(servers.get(serverIndex % servers.size())), EmulatedFeed::crashAndTakeOver);
    }

    /** Makes the feeds notice the chunk servers that were stopped. */
    public void checkPipelines() {
        startEvent(servers, EmulatedFeed::checkPipelines);
    }

    @Override
    public void close() {
        clients.close();
    }

    private void startEvent(List<EmulatedIngestServer> affectedServers, Consumer<EmulatedFeed> action) {
        progress.startEvent();
        affectedServers.stream()
                .map(server -> CompletableFuture.runAsync(() -> server.forEachFeed(action), server.loop))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
