package io.leasefs.benchmarks.scale;

import io.leasefs.benchmarks.emulation.FeedProgress;
import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.benchmarks.namespace.EditRecorder;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@link BurstBenchmark}.
 *
 * @param openReplicaCount the replicas of open chunks before the first event
 */
public record BurstReport(
        int feedCount, int sessionCount, long openReplicaCount, List<Event> events, List<String> errors)
        implements Report {
    /**
     * What followed one event.
     *
     * @param durationSeconds until the feeds had taken all steps, and the replicas of their old chunks were sealed or deleted
     * @param loopCpuSeconds the CPU time of the busiest metadata server's event loop in that time
     * @param edits the waits of another client's edits in that time
     * @param failover the time to service after the leader's failure, if the event has one
     * @param electionCount includes that failover
     */
    public record Event(
            String name,
            double durationSeconds,
            Map<FeedProgress.Step, FeedProgress.StepTimes> steps,
            double loopCpuSeconds,
            EditRecorder.Summary edits,
            @Nullable ServiceTimes failover,
            int electionCount) {
        String formatText() {
            var text = new StringBuilder(String.format(
                    Locale.ROOT,
                    "%s: %.1f s, loop %.1f s, %d elections; %s",
                    name,
                    durationSeconds,
                    loopCpuSeconds,
                    electionCount,
                    edits.formatText()));
            steps.forEach((step, times) -> text.append(String.format(
                    Locale.ROOT,
                    "; %s %.2f/%.2f/%.2f s",
                    step.name().toLowerCase(Locale.ROOT),
                    times.p50Seconds(),
                    times.p90Seconds(),
                    times.maxSeconds())));
            return failover == null ? text.toString() : text + "; service after " + failover.formatText();
        }
    }

    @Override
    public String formatText() {
        return "%d feeds in %d sessions, with %d open replicas. Steps are p50/p90/last.\n"
                        .formatted(feedCount, sessionCount, openReplicaCount)
                + events.stream().map(Event::formatText).collect(Collectors.joining("\n"));
    }
}
