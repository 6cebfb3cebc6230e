package io.leasefs.benchmarks.scale;

import io.leasefs.benchmarks.emulation.ClusterSize;
import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.benchmarks.namespace.EditRecorder;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** The result of {@link BackgroundBenchmark}. */
public record BackgroundReport(
        ClusterSize size, int editsPerSecond, List<Task> tasks, int spuriousElectionCount, List<String> errors)
        implements Report {
    /**
     * One kind of background work, and the edits that ran beside it.
     *
     * @param completedCount how many of the {@code totalCount} items of {@code unit} were finished within {@code seconds}
     */
    public record Task(
            String name,
            double seconds,
            long completedCount,
            long totalCount,
            String unit,
            EditRecorder.Summary edits) {
        String formatText() {
            return String.format(
                    Locale.ROOT,
                    "%s: %d of %d %s in %.1f s; %s",
                    name,
                    completedCount,
                    totalCount,
                    unit,
                    seconds,
                    edits.formatText());
        }
    }

    @Override
    public String formatText() {
        return tasks.stream()
                .map(Task::formatText)
                .collect(Collectors.joining("\n", "", "\nSpurious elections: " + spuriousElectionCount));
    }
}
