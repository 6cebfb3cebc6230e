package io.leasefs.benchmarks.scale;

import java.util.Locale;

/** The time from a fault until each kind of request had succeeded. */
public record ServiceTimes(double editSeconds, double readSeconds, double allocationSeconds, double recoverySeconds) {
    double computeMaxSeconds() {
        return Math.max(Math.max(editSeconds, readSeconds), Math.max(allocationSeconds, recoverySeconds));
    }

    String formatText() {
        return String.format(
                Locale.ROOT,
                "%.2f s (edit %.2f, read with locations %.2f, allocation %.2f, lease recovery %.2f)",
                computeMaxSeconds(),
                editSeconds,
                readSeconds,
                allocationSeconds,
                recoverySeconds);
    }
}
