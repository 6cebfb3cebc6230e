package io.leasefs.benchmarks.aging;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.benchmarks.measurement.WaitSummary;
import io.leasefs.chunkserver.store.JournalStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * Runs many equal feeds and 20 MB/s of reads on a modelled hard disk of 24 TB.
 *
 * @param ssdJournalBytes the size of a journal on a modelled SSD, or 0 if the disk has its own journal
 * @param usesAdmission whether the feeds state their pace, so that the store slows the newest before its journal fills
 */
public record DensityBenchmark(
        int replicaCount,
        long flushBytes,
        Duration duration,
        boolean cachesJournal,
        long ssdJournalBytes,
        boolean usesAdmission,
        long seed) {
    private static final long CAPACITY_BYTES = 24_000_000_000_000L;
    private static final int CHUNK_BYTES = 64 << 20;
    private static final int PERIOD_COUNT = 6;

    /** The store is in a steady state if {@code journalFraction} and {@code backlogBytes} stop growing. */
    public record Period(
            WaitSummary flushWaits,
            double maxOldWaitMillis,
            double busyFraction,
            double flushFraction,
            double destagingFraction,
            double journalFraction,
            long backlogBytes,
            long maxExcessBytesPerSecond) {
        String formatRow() {
            return String.format(
                    Locale.ROOT,
                    "%7.0f %7.0f %7.0f %11.0f %5.0f%% %7.0f%% %9.0f%% %7.0f%% %11d %12.1f",
                    flushWaits.p50Millis(),
                    flushWaits.p99Millis(),
                    flushWaits.maxMillis(),
                    maxOldWaitMillis,
                    100 * busyFraction,
                    100 * flushFraction,
                    100 * destagingFraction,
                    100 * journalFraction,
                    backlogBytes / 1_000_000,
                    maxExcessBytesPerSecond / 1e6);
        }
    }

    /** The result of a run. */
    public record DensityReport(List<Period> periods, List<String> errors) implements Report {
        @Override
        public String formatText() {
            return "    p50     p99   worst  oldest 1/4   busy  flushes  destaging  journal  backlog MB  excess MB/s\n"
                    + periods.stream().map(Period::formatRow).collect(Collectors.joining("\n"));
        }
    }

    public DensityBenchmark {
        checkArgument(replicaCount > 0, "--replicas must be positive, got %s", replicaCount);
        checkArgument(
                flushBytes > 0 && flushBytes <= 4 << 20, "--flush-size must be 1 to 4MiB, got %s bytes", flushBytes);
        checkArgument(duration.isPositive(), "--duration must be positive, got %s", duration);
        checkArgument(ssdJournalBytes >= 0, "--ssd-journal-size must not be negative, got %s bytes", ssdJournalBytes);
    }

    /** A run without an SSD and without admission. */
    public DensityBenchmark(int replicaCount, long flushBytes, Duration duration, boolean cachesJournal, long seed) {
        this(replicaCount, flushBytes, duration, cachesJournal, 0, false, seed);
    }

    /** Without admission the run ends early if the journal is nearly full, because a cluster's writers then leave the disk. */
    public DensityReport runBenchmark() throws IOException {
        ModelledServer server = ModelledServer.formatServer(CAPACITY_BYTES, ssdJournalBytes, seed);
        server.disk().setCachingJournal(cachesJournal);
        var feeds = new ModelledFeeds(server, CHUNK_BYTES, (_, _) -> {});
        feeds.enableChecksums();
        if (usesAdmission) {
            feeds.enablePace();
        }
        feeds.startEqualFeeds(replicaCount, (int) flushBytes);
        AgingBenchmark.scheduleRead(server);
        List<Period> periods = new ArrayList<>();
        JournalStatus status = server.store().describeJournal();
        while (periods.size() < PERIOD_COUNT && !endsRun(status)) {
            long startNanos = server.loop().getNanoTime();
            long startBusyNanos = server.queue().getBusyNanos();
            long startWriteNanos = server.queue().getWriteNanos();
            long startDestagingNanos = server.queue().getDestagingNanos();
            long maxExcessBytesPerSecond = 0;
            long elapsedNanos = 0;
            while (elapsedNanos < duration.toNanos() / PERIOD_COUNT && !endsRun(status)) {
                server.loop().runFor(Duration.ofSeconds(1));
                status = server.store().describeJournal();
                maxExcessBytesPerSecond =
                        Math.max(maxExcessBytesPerSecond, status.feedLoad().getExcessBytesPerSecond());
                elapsedNanos = server.loop().getNanoTime() - startNanos;
            }
            periods.add(new Period(
                    feeds.takeWaits(),
                    feeds.takeMaxOldWaitMillis(),
                    (double) (server.queue().getBusyNanos() - startBusyNanos) / elapsedNanos,
                    (double) (server.queue().getWriteNanos() - startWriteNanos) / elapsedNanos,
                    (double) (server.queue().getDestagingNanos() - startDestagingNanos) / elapsedNanos,
                    (double) status.usedBytes() / status.sizeBytes(),
                    status.backlogBytes(),
                    maxExcessBytesPerSecond));
        }
        long endSeconds = Duration.ofNanos(server.loop().getNanoTime()).toSeconds();
        return new DensityReport(
                periods,
                endsRun(status) ? List.of("the journal was nearly full after " + endSeconds + " s") : List.of());
    }

    private boolean endsRun(JournalStatus status) {
        return status.isNearlyFull() && !usesAdmission;
    }
}
