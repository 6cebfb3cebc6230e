package io.leasefs.benchmarks;

import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.benchmarks.stream.NeighborLoad;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code leasefs bench neighbors}. The field values are the defaults. */
@Command(
        name = "neighbors",
        sortOptions = false,
        description = "Compete with the feeds of the cluster of --config: write and delete files, and report the rate"
                + " and the refusals.")
final class NeighborsCommand extends ReportCommand {
    @Option(names = "--streams", paramLabel = "N", description = "Default: 16.")
    int streamCount = 16;

    @Option(names = "--clients", paramLabel = "N", description = "Clients that share the streams. Default: 1.")
    int clientCount = 1;

    @Option(names = "--file-size", paramLabel = "SIZE", description = "Default: 64MiB.")
    Long fileSizeBytes = 64L << 20;

    @Option(names = "--write-size", paramLabel = "SIZE", description = "Default: 1MiB.")
    Long writeSizeBytes = 1L << 20;

    @Option(
            names = "--flush",
            paramLabel = "MODE",
            description = "After each write: none, async (the default) or sync, which waits for the flush.")
    NeighborLoad.FlushMode flushMode = NeighborLoad.FlushMode.ASYNC;

    @Option(
            names = "--write-interval",
            paramLabel = "TIME",
            description = "Pace the writes of each stream, as a feed does. Default: 0s, as fast as possible.")
    Duration writeInterval = Duration.ZERO;

    @Option(names = "--named-feeds", description = "Make each stream a named feed.")
    boolean areNamedFeeds;

    @Option(names = "--duration", paramLabel = "TIME", description = "Default: 20s.")
    Duration duration = Duration.ofSeconds(20);

    @Override
    Report runBenchmark() throws IOException, InterruptedException {
        if (streamCount < 1 || clientCount < 1 || !duration.isPositive()) {
            throw createUsageError("--streams, --clients and --duration must be positive");
        }
        if (writeSizeBytes < 1 || writeSizeBytes > Math.min(fileSizeBytes, 64 << 20)) {
            throw createUsageError("--write-size must be between 1 byte and --file-size, and at most 64MiB");
        }
        return new NeighborLoad(fileSizeBytes, writeSizeBytes.intValue(), flushMode, writeInterval, areNamedFeeds)
                .runLoad(loadClientConfig(), clientCount, streamCount, duration);
    }
}
