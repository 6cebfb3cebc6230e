package io.leasefs.ingest.node;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.client.ClientConfig;
import io.leasefs.protocol.FeedDefinitions;
import java.nio.file.Path;

/** The configuration of an {@link IngestNode}. {@code spoolBytes} limits each feed's spool. */
public record IngestConfig(
        ClientConfig client,
        String name,
        String failureDomain,
        Path spoolDirectory,
        long spoolBytes,
        int maxFeedCount,
        String ffmpegExecutable) {
    public static final long DEFAULT_SPOOL_BYTES = 4L << 30;
    public static final int DEFAULT_MAX_FEED_COUNT = 500;

    private static final long MIN_SPOOL_BYTES = 1 << 20;

    public IngestConfig {
        checkArgument(spoolBytes >= MIN_SPOOL_BYTES, "spool.size must be at least 1MiB");
        checkArgument(
                maxFeedCount >= 1 && maxFeedCount <= FeedDefinitions.MAX_FEEDS_PER_SERVER,
                "max.feeds must be between 1 and %s",
                FeedDefinitions.MAX_FEEDS_PER_SERVER);
    }
}
