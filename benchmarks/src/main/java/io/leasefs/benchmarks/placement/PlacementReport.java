package io.leasefs.benchmarks.placement;

import io.leasefs.benchmarks.measurement.Report;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The result of a {@link PlacementBenchmark}.
 *
 * @param lossProbability by the number of servers that are destroyed at once, in the worst of the {@code months}
 * @param lossProbabilityAfterOutage the same when a zone has just been cut off for 30 minutes
 * @param meanRepairHours for a lost disk of 24 TB, or 0 if none failed
 */
public record PlacementReport(
        PlacementSettings settings,
        Map<Integer, Double> lossProbability,
        Map<Integer, Double> lossProbabilityAfterOutage,
        double meanRepairHours,
        double maxRepairHours,
        List<Month> months,
        List<String> errors)
        implements Report {

    /**
     * The state at the end of a month, before that month's moves. Month 0 is the first fill.
     *
     * @param setCount the distinct sets of servers that hold a chunk
     * @param maxLoad the open replicas of the busiest server, as a multiple of the mean
     * @param maxFill the replicas of the fullest server, as a multiple of the mean at the start
     * @param linksPerServer the connections to other servers that the open chunks use
     * @param movedFraction the moves of the month per chunk
     */
    public record Month(
            int number,
            int serverCount,
            long setCount,
            Map<Integer, Double> lossProbability,
            double p99Load,
            double maxLoad,
            double maxFill,
            double linksPerServer,
            double movedFraction) {
        String formatRow() {
            return String.format(
                    Locale.ROOT,
                    "%5d %8d %11d %s %8.2f %8.2f %8.2f %6.1f %5.1f%%",
                    number,
                    serverCount,
                    setCount,
                    formatProbabilities(lossProbability),
                    p99Load,
                    maxLoad,
                    maxFill,
                    linksPerServer,
                    100 * movedFraction);
        }
    }

    @Override
    public String formatText() {
        return "month  servers        sets  loss of 3  loss of 5 loss of 25 p99 load max load max fill  links  moved\n"
                + months.stream().map(Month::formatRow).collect(Collectors.joining("\n"))
                + String.format(
                        Locale.ROOT,
                        "%n%-26s %s%n%-26s %s%nA lost disk of 24 TB is repaired in %.2f h on average, and in at most %.2f h.",
                        "worst month",
                        formatProbabilities(lossProbability),
                        "just after an outage",
                        formatProbabilities(lossProbabilityAfterOutage),
                        meanRepairHours,
                        maxRepairHours);
    }

    private static String formatProbabilities(Map<Integer, Double> probabilities) {
        return probabilities.values().stream()
                .map(probability -> String.format(Locale.ROOT, "%9.4f%%", 100 * probability))
                .collect(Collectors.joining(" "));
    }
}
