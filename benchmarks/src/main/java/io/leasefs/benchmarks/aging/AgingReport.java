package io.leasefs.benchmarks.aging;

import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.benchmarks.measurement.WaitSummary;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** The result of an {@link AgingBenchmark}. */
public record AgingReport(DeletionPattern pattern, List<Period> periods, List<String> errors) implements Report {
    /**
     * One interval of the run. The two fractions of the capacity are taken at its end.
     *
     * @param endFillCount the end of the interval, in multiples of the time in which the feeds write the capacity
     * @param writeAmplification the bytes written to the disk per byte of accepted flushes
     */
    public record Period(
            double endFillCount,
            double liveFraction,
            double usedFraction,
            double writeAmplification,
            double busyFraction,
            WaitSummary flushWaits,
            long refusedFlushCount,
            double scrubMegabytesPerSecond) {
        String formatRow() {
            return String.format(
                    Locale.ROOT,
                    "%5.1f %5.1f%% %5.1f%% %13.2f %5.1f%% %7.0f %7.0f %7.0f %8d %11.1f",
                    endFillCount,
                    100 * liveFraction,
                    100 * usedFraction,
                    writeAmplification,
                    100 * busyFraction,
                    flushWaits.p50Millis(),
                    flushWaits.p99Millis(),
                    flushWaits.maxMillis(),
                    refusedFlushCount,
                    scrubMegabytesPerSecond);
        }
    }

    @Override
    public String formatText() {
        return "fills   live   used amplification   busy  p50 ms  p99 ms  max ms  refused  scrub MB/s\n"
                + periods.stream().map(Period::formatRow).collect(Collectors.joining("\n"));
    }
}
