package io.leasefs.benchmarks.aging;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.benchmarks.aging.AgingReport.Period;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs the store for many disk fills on a modelled hard disk, with feeds, reads and deletions.
 *
 * @param liveFraction the share of the capacity that live replicas occupy in the steady state
 * @param fillCount the length of the run, in multiples of the time in which the feeds write the capacity
 */
public record AgingBenchmark(
        DeletionPattern pattern,
        double liveFraction,
        long capacityBytes,
        long chunkBytes,
        int fillCount,
        boolean isScrubbing,
        long seed) {
    private static final int READ_BYTES = 1 << 20;
    private static final double READ_BYTES_PER_SECOND = 20e6;

    public AgingBenchmark {
        checkArgument(liveFraction > 0 && liveFraction < 1, "--live must be between 0 and 1, got %s", liveFraction);
        checkArgument(fillCount > 0, "--fills must be positive, got %s", fillCount);
        checkArgument(
                chunkBytes >= 1 << 20 && chunkBytes <= Math.min(1 << 30, capacityBytes / 100),
                "--chunk-size must be between 1MiB and 1GiB, and at most 1/100 of --capacity, got %s bytes",
                chunkBytes);
    }

    /** The first period is the start of the first fill, in which the store writes as it does on an empty disk. */
    public AgingReport runBenchmark() throws IOException {
        ModelledServer server = ModelledServer.formatServer(capacityBytes, seed);
        var retention = new ModelledRetention(server.loop(), pattern, (long) (liveFraction * capacityBytes));
        var feeds = new ModelledFeeds(server, chunkBytes, retention::addReplica);
        feeds.enableChecksums();
        feeds.startFeeds();
        scheduleRead(server);
        var scrubber = new ModelledScrubber(server, retention);
        if (isScrubbing) {
            server.disk().setKeptContent(SparseDisk.KeptContent.ALL);
            scrubber.scrubNextReplica();
        }
        Duration fillTime = Duration.ofMillis(capacityBytes * 1000 / ModelledFeeds.BYTES_PER_SECOND);
        List<Period> periods = new ArrayList<>();
        for (int index = 0; index <= fillCount; index++) {
            int tenthCount = index == 0 ? 3 : index == 1 ? 7 : 10;
            periods.add(measurePeriod(
                    server,
                    feeds,
                    retention,
                    scrubber,
                    fillTime.multipliedBy(tenthCount).dividedBy(10)));
        }
        return new AgingReport(pattern, periods, scrubber.getErrors());
    }

    private Period measurePeriod(
            ModelledServer server,
            ModelledFeeds feeds,
            ModelledRetention retention,
            ModelledScrubber scrubber,
            Duration duration) {
        long startWrittenBytes = server.disk().getWrittenBytes();
        long startAcceptedBytes = feeds.getAcceptedBytes();
        long startBusyNanos = server.queue().getBusyNanos();
        long startRefusedCount = feeds.getRefusedFlushCount();
        long startScrubbedBytes = scrubber.getScrubbedBytes();
        server.loop().runFor(duration);
        return new Period(
                server.loop().getNanoTime() / 1e9 * ModelledFeeds.BYTES_PER_SECOND / capacityBytes,
                (double) retention.getLiveBytes() / capacityBytes,
                1 - (double) server.disk().getAvailableBytes() / capacityBytes,
                (double) (server.disk().getWrittenBytes() - startWrittenBytes)
                        / Math.max(1, feeds.getAcceptedBytes() - startAcceptedBytes),
                (double) (server.queue().getBusyNanos() - startBusyNanos) / duration.toNanos(),
                feeds.takeWaits(),
                feeds.getRefusedFlushCount() - startRefusedCount,
                (scrubber.getScrubbedBytes() - startScrubbedBytes) * 1e3 / duration.toNanos());
    }

    /** Reads arrive as a Poisson process. Each is one disk request, and does not pass through the store. */
    static void scheduleRead(ModelledServer server) {
        double delaySeconds = server.loop().getRandom().nextExponential() * READ_BYTES / READ_BYTES_PER_SECOND;
        server.loop().schedule((long) (delaySeconds * 1e9), () -> {
            server.attachedDisk().readExecutor().execute(() -> server.queue().addRequest(1, READ_BYTES));
            scheduleRead(server);
        });
    }
}
