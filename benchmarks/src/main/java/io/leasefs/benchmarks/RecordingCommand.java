package io.leasefs.benchmarks;

import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.benchmarks.video.CameraFeed.Format;
import io.leasefs.benchmarks.video.RecordingTrial;
import io.leasefs.benchmarks.video.RecordingTrial.Event;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code leasefs bench recording}. The field values are the defaults. */
@Command(
        name = "recording",
        sortOptions = false,
        abbreviateSynopsis = true,
        description = "Record numbered test video with 'leasefs record' on a temporary cluster, one feed per event and"
                + " format, and count the lost and duplicated frames. It needs ffmpeg.")
final class RecordingCommand extends ReportCommand {
    @Option(
            names = "--events",
            split = ",",
            paramLabel = "EVENT",
            description = "What happens to a recorder: none, crash, restart, expiry or takeover. Default: all.")
    List<Event> events = List.of(Event.values());

    @Option(names = "--formats", split = ",", paramLabel = "FORMAT", description = "ts, mp4 or mkv. Default: all.")
    List<Format> formats = List.of(Format.values());

    @Option(
            names = "--outage",
            paramLabel = "TIME",
            description = "Kill all nodes for this long. The events happen halfway through.")
    Duration outage = Duration.ZERO;

    @Option(names = "--segment-time", paramLabel = "TIME", description = "Default: 5s.")
    Duration segmentTime = Duration.ofSeconds(5);

    @Option(
            names = "--key-frame-interval",
            paramLabel = "FRAMES",
            description = "At 25 frames per second. Default: 50.")
    int keyFrameInterval = 50;

    @Option(names = "--megabits", paramLabel = "N", description = "The video's bit rate per second. Default: 8.")
    double megabitsPerSecond = 8;

    @Override
    Report runBenchmark() throws IOException, InterruptedException {
        if (keyFrameInterval < 1 || megabitsPerSecond <= 0 || segmentTime.toSeconds() < 1) {
            throw createUsageError(
                    "--key-frame-interval and --megabits must be positive, and --segment-time at least 1s");
        }
        ClusterSettings settings = ClusterSettings.DEFAULT.withTls(hasTls).withLeaseTimeout(Duration.ofSeconds(10));
        try (LocalCluster cluster = BenchmarkCommand.startTemporaryCluster(temporaryDirectory, settings)) {
            return new RecordingTrial(cluster, outage, segmentTime, keyFrameInterval, (long) (megabitsPerSecond * 1e6))
                    .runTrial(events, formats);
        }
    }
}
