package io.leasefs.monitoring;

import static io.leasefs.protocol.FeedDefinitions.formatState;

import io.leasefs.protocol.wire.FeedStatus;
import io.leasefs.protocol.wire.IngestServerStatus;
import io.leasefs.protocol.wire.IngestState;
import io.leasefs.protocol.wire.IngestStatus;
import io.leasefs.protocol.wire.ReceiverStatus;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;

/** The leader's metrics of the ingest servers and their feeds. */
final class IngestSamples {
    /** Bounds the size of a scrape. The feeds that are not recording come first. */
    private static final int MAX_LABELLED_FEED_COUNT = 10_000;

    private IngestSamples() {}

    static void addSamples(Samples samples, IngestStatus status, List<FeedStatus> feeds) {
        for (IngestState state : EnumSet.complementOf(EnumSet.of(IngestState.STANDBY, IngestState.UNRECOGNIZED))) {
            long count = feeds.stream().filter(feed -> feed.getState() == state).count();
            samples.addGauge(
                    "cluster_feeds", "Cameras that ingest servers record.", count, "state", formatState(state));
        }
        for (IngestServerStatus server : status.getServersList()) {
            String[] labels = {"server", server.getName()};
            samples.addGauge(
                    "cluster_ingest_server_live", "Whether it sends heartbeats.", server.getIsLive() ? 1 : 0, labels);
            samples.addGauge(
                    "cluster_ingest_server_feeds", "The cameras that it receives.", server.getFeedCount(), labels);
            samples.addGauge(
                    "cluster_ingest_server_backlog_bytes",
                    "The input that it has yet to upload.",
                    server.getBacklogBytes(),
                    labels);
        }
        feeds.stream()
                .sorted(Comparator.comparing(feed -> feed.getState() == IngestState.RECORDING))
                .limit(MAX_LABELLED_FEED_COUNT)
                .forEach(feed -> addFeedSamples(samples, feed));
    }

    private static void addFeedSamples(Samples samples, FeedStatus feed) {
        String directory = feed.getDefinition().getDirectory();
        ReceiverStatus writer =
                feed.getReceiversCount() == 0 ? ReceiverStatus.getDefaultInstance() : feed.getReceivers(0);
        samples.addGauge(
                "cluster_feed_state",
                "A feed's state and writer.",
                1,
                "feed",
                directory,
                "state",
                formatState(feed.getState()),
                "server",
                writer.getServerName());
        samples.addGauge(
                "cluster_feed_bytes_per_second", "The camera's rate.", writer.getBytesPerSecond(), "feed", directory);
        samples.addGauge(
                "cluster_feed_backlog_bytes",
                "The input that is not acknowledged.",
                writer.getBacklogBytes(),
                "feed",
                directory);
        samples.addGauge(
                "cluster_feed_flush_wait_seconds",
                "The longest recent wait for the cluster.",
                writer.getFlushWaitMillis() / 1e3,
                "feed",
                directory);
    }
}
