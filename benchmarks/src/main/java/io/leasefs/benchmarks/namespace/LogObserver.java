package io.leasefs.benchmarks.namespace;

import io.leasefs.benchmarks.emulation.MetadataClients;
import io.leasefs.benchmarks.store.LeaseFsStore;
import io.leasefs.client.metadata.MetadataClient;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataServerStatus;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Polls each metadata server for its log size, its images and its applied index. Thread-safe. */
public final class LogObserver implements AutoCloseable {
    private static final long POLL_INTERVAL_MILLIS = 1000;

    /**
     * What one server has reported.
     *
     * @param imageCount the images that it wrote or downloaded
     * @param longestCatchUpSeconds the longest time for which it answered, but had not applied what another server had
     *     applied at the previous poll
     */
    public record ServerSummary(
            String address,
            int imageCount,
            long imageBytes,
            long peakLogBytes,
            double longestCatchUpSeconds,
            boolean isCaughtUp) {}

    private final MetadataClients clients;
    private final MetadataClient client;
    private final List<Server> servers;
    private final ScheduledExecutorService pollers;
    private volatile boolean isImageInProgress;

    public LogObserver(LeaseFsStore store) {
        clients = new MetadataClients(store.getConfig(), 1);
        client = clients.createClient();
        servers =
                store.getConfig().metadataAddresses().stream().map(Server::new).toList();
        pollers = Executors.newScheduledThreadPool(servers.size());
        servers.forEach(server -> pollers.scheduleWithFixedDelay(
                () -> pollServer(server), 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS));
    }

    /** Returns whether any server was writing an image at its last poll. */
    boolean isImageInProgress() {
        return isImageInProgress;
    }

    String formatCsvHeader() {
        return IntStream.rangeClosed(1, servers.size())
                .mapToObj("applied_index_%1$d,log_bytes_%1$d,is_writing_image_%1$d"::formatted)
                .collect(Collectors.joining(","));
    }

    /** A server that does not answer has zeros. */
    synchronized String formatCsvColumns() {
        return servers.stream()
                .map(server -> server.status.getAppliedIndex() + "," + server.status.getLogBytes() + ","
                        + (server.status.getIsWritingImage() ? 1 : 0))
                .collect(Collectors.joining(","));
    }

    synchronized long getTerm() {
        return servers.stream()
                .mapToLong(server -> server.status.getTerm())
                .max()
                .orElseThrow();
    }

    synchronized List<ServerSummary> summarizeServers() {
        return servers.stream()
                .map(server -> new ServerSummary(
                        server.address,
                        server.imageCount,
                        server.status.getImageBytes(),
                        server.peakLogBytes,
                        server.longestCatchUpNanos / 1e9,
                        server.isCaughtUp))
                .toList();
    }

    private void pollServer(Server server) {
        MetadataServerStatus status;
        try {
            // The whole status would delay the edits that are being measured.
            MetadataRequest.Builder request = MetadataRequest.newBuilder()
                    .setGetStatus(Empty.getDefaultInstance())
                    .setIsServerStatusOnly(true);
            status = client.callServer(server.address, request)
                    .get()
                    .getClusterStatus()
                    .getServer();
        } catch (InterruptedException _) {
            return;
        } catch (ExecutionException _) {
            status = MetadataServerStatus.getDefaultInstance();
        }
        synchronized (this) {
            server.recordStatus(
                    status,
                    servers.stream()
                            .mapToLong(other -> other.status.getAppliedIndex())
                            .max()
                            .orElseThrow());
            isImageInProgress = servers.stream().anyMatch(other -> other.status.getIsWritingImage());
        }
    }

    @Override
    public void close() {
        pollers.shutdownNow();
        clients.close();
    }

    private static final class Server {
        final String address;
        MetadataServerStatus status = MetadataServerStatus.getDefaultInstance();
        long imageIndex = -1;
        int imageCount;
        long peakLogBytes;
        long expectedIndex;
        long catchUpStartNanos = System.nanoTime();
        long longestCatchUpNanos;
        boolean isCaughtUp;

        Server(String address) {
            this.address = address;
        }

        void recordStatus(MetadataServerStatus newStatus, long highestAppliedIndex) {
            status = newStatus;
            boolean hasAnswered = !status.getAddress().isEmpty();
            if (hasAnswered && status.getImageIndex() > imageIndex) {
                imageCount += imageIndex < 0 ? 0 : 1;
                imageIndex = status.getImageIndex();
            }
            peakLogBytes = Math.max(peakLogBytes, status.getLogBytes());
            isCaughtUp = hasAnswered && status.getAppliedIndex() >= expectedIndex;
            expectedIndex = highestAppliedIndex;
            long nowNanos = System.nanoTime();
            if (isCaughtUp || !hasAnswered) {
                catchUpStartNanos = nowNanos;
            }
            longestCatchUpNanos = Math.max(longestCatchUpNanos, nowNanos - catchUpStartNanos);
        }
    }
}
