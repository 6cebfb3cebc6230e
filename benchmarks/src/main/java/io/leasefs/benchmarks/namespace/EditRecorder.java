package io.leasefs.benchmarks.namespace;

import io.leasefs.benchmarks.measurement.WaitSummary;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/** The waits of an {@link EditLoad} since the last summary, and the longest time in which edits waited and none was answered. Thread-safe. */
public final class EditRecorder implements EditLoad.Listener {
    public record Summary(WaitSummary latency, double longestGapMillis) {
        public String formatText() {
            return String.format(
                    Locale.ROOT,
                    "%d edits, p50 %.1f ms, p99 %.1f ms, worst %.1f ms, longest gap %.1f ms",
                    latency.count(),
                    latency.p50Millis(),
                    latency.p99Millis(),
                    latency.maxMillis(),
                    longestGapMillis);
        }
    }

    private final Histogram latencies = new Histogram(3);
    private long lastCompleteNanos = System.nanoTime();
    private long longestGapNanos;

    @Override
    public synchronized void onEditComplete(long dueNanos, long completeNanos) {
        latencies.recordValue((completeNanos - dueNanos) / 1000);
        longestGapNanos =
                Math.max(longestGapNanos, Math.min(completeNanos - dueNanos, completeNanos - lastCompleteNanos));
        lastCompleteNanos += Math.max(0, completeNanos - lastCompleteNanos);
    }

    public synchronized Summary takeSummary() {
        var summary = new Summary(WaitSummary.fromHistogram(latencies), longestGapNanos / 1e6);
        latencies.reset();
        longestGapNanos = 0;
        return summary;
    }
}
