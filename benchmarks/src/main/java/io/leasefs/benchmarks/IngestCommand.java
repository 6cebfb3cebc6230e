package io.leasefs.benchmarks;

import io.leasefs.benchmarks.ingest.IngestTrial;
import io.leasefs.benchmarks.ingest.IngestTrial.Event;
import io.leasefs.benchmarks.ingest.LiveCamera;
import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code leasefs bench ingest}. The field values are the defaults. */
@Command(
        name = "ingest",
        sortOptions = false,
        abbreviateSynopsis = true,
        description =
                "Record numbered test video through the ingest servers of a temporary cluster, measure their memory and"
                        + " CPU, and count the frames that the loss of one server costs. It needs ffmpeg.")
final class IngestCommand extends ReportCommand {
    @Option(
            names = "--cameras",
            paramLabel = "N",
            description = "Feeds, which all pull one encoder's stream. Default: 20.")
    int cameraCount = 20;

    @Option(names = "--ingest-servers", paramLabel = "N", description = "Default: 3.")
    int serverCount = 3;

    @Option(names = "--receivers", paramLabel = "N", description = "1 or 2. Default: 1.")
    int receiverCount = 1;

    @Option(
            names = "--event",
            paramLabel = "EVENT",
            description = "What happens to a server: none, kill, pause or stop. Default: kill.")
    Event event = Event.KILL;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            description = "The time before the event, whose second half is measured. Default: 20s.")
    Duration duration = Duration.ofSeconds(20);

    @Option(
            names = "--decoded-cameras",
            paramLabel = "N",
            description = "How many of that server's feeds are decoded. Default: 8.")
    int decodedCount = 8;

    @Option(
            names = "--rtsp-url",
            paramLabel = "URL",
            description =
                    "Publish to this path of a running RTSP server, and record from it. Default: MPEG-TS over HTTP, from this process.")
    Optional<String> rtspUrl = Optional.empty();

    @Option(
            names = "--key-frame-interval",
            paramLabel = "FRAMES",
            description = "At 25 frames per second. Default: 50.")
    int keyFrameInterval = 50;

    @Option(names = "--megabits", paramLabel = "N", description = "The video's bit rate per second. Default: 4.")
    double megabitsPerSecond = 4;

    @Override
    Report runBenchmark() throws IOException, InterruptedException {
        if (cameraCount < 1
                || decodedCount < 1
                || keyFrameInterval < 1
                || megabitsPerSecond <= 0
                || duration.isZero()) {
            throw createUsageError(
                    "--cameras, --decoded-cameras, --key-frame-interval, --megabits and --duration must be positive");
        }
        if (receiverCount < 1
                || receiverCount > 2
                || serverCount < (event == Event.NONE ? receiverCount : 2)
                || serverCount > 64) {
            throw createUsageError(
                    "--receivers must be 1 or 2, and --ingest-servers at most 64, and at least 2 with an event or two receivers");
        }
        long bitsPerSecond = (long) (megabitsPerSecond * 1e6);
        ClusterSettings settings =
                ClusterSettings.DEFAULT.withChunkServerCount(3).withTls(hasTls).withIngestServerCount(serverCount);
        try (LiveCamera camera = rtspUrl.isPresent()
                        ? LiveCamera.publishToRtsp(rtspUrl.get(), keyFrameInterval, bitsPerSecond, List.of())
                        : LiveCamera.serveOverHttp(keyFrameInterval, bitsPerSecond);
                LocalCluster cluster = BenchmarkCommand.startTemporaryCluster(temporaryDirectory, settings)) {
            return new IngestTrial(cameraCount, receiverCount, event, duration, decodedCount)
                    .runTrial(cluster, camera.getUrl());
        }
    }
}
