package io.leasefs.benchmarks.feed;

import io.leasefs.benchmarks.measurement.Measurement;
import io.leasefs.benchmarks.measurement.PhaseSummary;
import io.leasefs.benchmarks.measurement.ProcessMonitor.Usage;
import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.benchmarks.measurement.WaitSummary;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run. The JSON field names are the component names in snake case.
 *
 * @param passed whether every stream, fault command, follower and read-back succeeded
 * @param backgroundReads the reads of {@code --readers}, or null without them
 * @param exports the reads of {@code --exports}, or null without them
 * @param generatorStallMillis the longest delay of a timer on the loops of the feeds
 * @param incompleteFlushCount flushes that failed or never completed; {@code flushWait} includes them
 * @param chunksPerFeed chunks issued per feed, reserved ones included, or null if the store does not report them
 * @param errors the first errors of each activity of the run
 */
public record FeedReport(
        boolean passed,
        int feedCount,
        double durationSeconds,
        double offeredBytesPerSecond,
        WaitSummary flushWait,
        PhaseSummary flushPhases,
        List<FaultResult> faults,
        WaitSummary followLatency,
        @Nullable Measurement backgroundReads,
        @Nullable Measurement exports,
        double generatorStallMillis,
        int failedStreamCount,
        long incompleteFlushCount,
        long verifiedBytes,
        int failedVerificationCount,
        @Nullable Double chunksPerFeed,
        Usage servers,
        Usage client,
        List<String> errors)
        implements Report {

    /** The waits from the start of a fault to the start of the next. */
    public record FaultResult(String name, double startSeconds, WaitSummary flushWait, PhaseSummary flushPhases) {}

    @Override
    public String formatText() {
        Formatter output = new Formatter(Locale.ROOT);
        output.format("%d feeds for %.0f s, %.1f MB/s%n", feedCount, durationSeconds, offeredBytesPerSecond / 1e6);
        output.format("%-36s %9s %9s %9s %9s %9s%n", "wait in ms", "flushes", "p50", "p99", "p99.9", "worst");
        appendRow(output, "whole run", flushWait);
        faults.forEach(fault ->
                appendRow(output, "%s at %.0f s".formatted(fault.name(), fault.startSeconds()), fault.flushWait()));
        if (followLatency.count() > 0) {
            appendRow(output, "acknowledged to seen by a follower", followLatency);
        }
        if (backgroundReads != null) {
            appendRow(
                    output,
                    "reads at %.0f MB/s".formatted(backgroundReads.bytesPerSecond() / 1e6),
                    backgroundReads.latency());
        }
        if (exports != null) {
            appendRow(output, "exports at %.0f MB/s".formatted(exports.bytesPerSecond() / 1e6), exports.latency());
        }
        flushPhases.worstFlushes().stream()
                .findFirst()
                .ifPresent(flush -> output.format(
                        "worst flush: %.1f ms of %s %s%n",
                        flush.phaseMillis().get(flush.cause()), flush.cause(), flush.server()));
        output.format("longest stall of the generator: %.1f ms%n", generatorStallMillis);
        output.format("failed streams: %d, incomplete flushes: %d%n", failedStreamCount, incompleteFlushCount);
        output.format("read back: %d bytes correct, %d files failed%n", verifiedBytes, failedVerificationCount);
        if (chunksPerFeed != null) {
            output.format("chunks per feed: %.2f%n", chunksPerFeed);
        }
        appendUsage(output, "servers", servers);
        appendUsage(output, "client", client);
        return output.toString().stripTrailing();
    }

    private static void appendRow(Formatter output, String label, WaitSummary waits) {
        output.format(
                "%-36s %9d %9.1f %9.1f %9.1f %9.1f%n",
                label, waits.count(), waits.p50Millis(), waits.p99Millis(), waits.p999Millis(), waits.maxMillis());
    }

    private static void appendUsage(Formatter output, String label, Usage usage) {
        if (usage.processCount() > 0) {
            output.format(
                    "%s: %.3f ms of CPU per flush, %d MiB resident at the peak%n",
                    label, usage.cpuMillisPerFlush(), usage.peakResidentBytes() >> 20);
        }
    }
}
