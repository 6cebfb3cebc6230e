package io.leasefs.benchmarks.stream;

import io.leasefs.benchmarks.measurement.Measurement;
import io.leasefs.benchmarks.measurement.Report;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;

/** The result of {@code bench streams} or {@code bench files}. An error ends the run, so later measurements are absent. */
public record MeasurementReport(boolean passed, List<Measurement> measurements, List<String> errors) implements Report {
    @Override
    public String formatText() {
        Formatter output = new Formatter(Locale.ROOT);
        output.format(
                "%-8s %7s %8s %9s %8s %8s %8s %13s %13s%n",
                "", "threads", "MB/s", "calls/s", "p50 ms", "p99 ms", "worst ms", "server cores", "client cores");
        for (Measurement row : measurements) {
            output.format(
                    "%-8s %7d %8.0f %9.0f %8.3f %8.3f %8.1f %13.2f %13.2f%n",
                    row.name(),
                    row.threadCount(),
                    row.bytesPerSecond() / 1e6,
                    row.operationsPerSecond(),
                    row.latency().p50Millis(),
                    row.latency().p99Millis(),
                    row.latency().maxMillis(),
                    row.serverCores(),
                    row.clientCores());
        }
        return output.toString().stripTrailing();
    }
}
