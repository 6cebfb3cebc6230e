package io.leasefs.benchmarks.measurement;

import java.util.List;
import java.util.Map;

/**
 * Where the flushes of one period spent their time.
 *
 * @param totalMillis the sum of each phase over all flushes
 * @param slowestPercentMillis the same over the slowest 1%
 * @param worstFlushes the longest waits, worst first
 */
public record PhaseSummary(
        Map<String, Double> totalMillis, Map<String, Double> slowestPercentMillis, List<Flush> worstFlushes) {

    /** One flush, whose {@code cause} is its longest phase. */
    public record Flush(
            double dueSeconds,
            double waitMillis,
            int feedIndex,
            String cause,
            String server,
            Map<String, Double> phaseMillis) {}
}
