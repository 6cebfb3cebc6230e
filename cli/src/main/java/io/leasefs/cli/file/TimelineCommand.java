package io.leasefs.cli.file;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.playback.Footage;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.client.playback.Timeline;
import io.leasefs.gateway.playback.TimelineJson;
import io.leasefs.protocol.FilePath;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "timeline", description = "Print when a feed has footage, and its gaps.")
public final class TimelineCommand extends ClientCommand {
    @Parameters(paramLabel = "DIRECTORY", description = "The feed's directory, or one file.")
    FilePath path;

    @Mixin
    TimeRangeOptions rangeOptions;

    @Option(names = "--json", description = "Print one JSON object.")
    boolean isJson;

    @Override
    protected void validateOptions() {
        rangeOptions.parseRange();
    }

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        Timeline timeline = new Footage(client, path.toString()).getTimeline(rangeOptions.parseRange());
        if (isJson) {
            stdout.printJson(json -> TimelineJson.writeFields(json, timeline));
            return;
        }
        var rows = new ArrayList<List<String>>();
        for (Timeline.Span span : timeline.spans()) {
            rows.add(createRow(
                    new TimeRange(span.start(), span.end()),
                    "footage" + (span.isEstimated() ? ", estimated" : "") + (span.isLive() ? ", live" : "")));
        }
        timeline.gaps().forEach(gap -> rows.add(createRow(gap, "gap")));
        rows.sort(Comparator.comparing(List::getFirst));
        rows.addFirst(List.of("START", "END", "DURATION", "CONTENT"));
        stdout.printTable(rows);
    }

    static String formatDuration(Duration duration) {
        return String.format(
                Locale.ROOT,
                "%d:%02d:%02d.%03d",
                duration.toHours(),
                duration.toMinutesPart(),
                duration.toSecondsPart(),
                duration.toMillisPart());
    }

    private static List<String> createRow(TimeRange range, String content) {
        return List.of(
                TimeRange.formatTime(range.start()),
                TimeRange.formatTime(range.end()),
                formatDuration(range.getDuration()),
                content);
    }
}
