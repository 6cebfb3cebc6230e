package io.leasefs.testkit;

/** Parses the Prometheus text format. */
public final class Metrics {
    private Metrics() {}

    /** Returns the value of {@code series}, which is a metric's name with its labels, or 0 if {@code text} lacks it. */
    public static double readSeries(String text, String series) {
        return text.lines()
                .filter(line -> line.startsWith(series + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .sum();
    }
}
