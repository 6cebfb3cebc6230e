package io.leasefs.benchmarks.measurement;

import org.HdrHistogram.Histogram;

/** Percentiles of a set of waits. All are 0 if the set is empty. */
public record WaitSummary(long count, double p50Millis, double p99Millis, double p999Millis, double maxMillis) {
    /** Summarizes a histogram of microseconds. */
    public static WaitSummary fromHistogram(Histogram histogram) {
        return new WaitSummary(
                histogram.getTotalCount(),
                histogram.getValueAtPercentile(50) / 1e3,
                histogram.getValueAtPercentile(99) / 1e3,
                histogram.getValueAtPercentile(99.9) / 1e3,
                histogram.getMaxValue() / 1e3);
    }
}
