package io.leasefs.benchmarks;

import io.leasefs.benchmarks.fault.Fault;
import io.leasefs.benchmarks.fault.FaultSpecification;
import io.leasefs.benchmarks.feed.FeedBenchmark;
import io.leasefs.benchmarks.feed.FeedReport;
import io.leasefs.benchmarks.feed.FeedReport.FaultResult;
import io.leasefs.benchmarks.ingest.IngestReport;
import io.leasefs.benchmarks.ingest.IngestTrial;
import io.leasefs.benchmarks.ingest.LiveCamera;
import io.leasefs.benchmarks.measurement.StartTime;
import io.leasefs.benchmarks.measurement.WaitRecorder;
import io.leasefs.benchmarks.store.LeaseFsStore;
import io.leasefs.benchmarks.stream.BackgroundReads;
import io.leasefs.benchmarks.video.NumberedVideo;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.common.Subcommand;
import io.leasefs.client.ClientConfig;
import io.leasefs.ingest.ffmpeg.Ffmpeg;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;

/** {@code leasefs demo}: a preset of the feed benchmark that fits two cores. */
@Command(name = "demo", description = "Record feeds on a temporary cluster while nodes fail, and verify them.")
final class DemoCommand extends Subcommand {
    private static final ClusterSettings SETTINGS = ClusterSettings.DEFAULT.withChunkSizeBytes(1 << 20);
    private static final Duration DURATION = Duration.ofSeconds(10);

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        FeedReport report;
        Optional<IngestReport> cameraReport = Optional.empty();
        boolean hasFfmpeg = checkFfmpeg();
        try (LocalCluster cluster = BenchmarkCommand.startTemporaryCluster(
                LocalCluster.TEMPORARY_DIRECTORY, SETTINGS.withIngestServerCount(hasFfmpeg ? 2 : 0))) {
            report = recordFeeds(cluster);
            if (hasFfmpeg) {
                cameraReport = Optional.of(recordCamera(cluster));
            }
        }
        stdout.printLine(
                "Recorded %d feeds, with %d durable flushes.",
                report.feedCount(), report.flushWait().count());
        stdout.printLine("  median flush wait: %.1f ms", report.flushWait().p50Millis());
        for (FaultResult fault : report.faults()) {
            stdout.printLine(
                    "  worst flush wait after %s: %.1f ms",
                    fault.name(), fault.flushWait().maxMillis());
        }
        stdout.printLine(
                "  worst flush wait overall: %.1f ms", report.flushWait().maxMillis());
        cameraReport.ifPresent(camera -> camera.errors().forEach(error -> reportFailure(new IOException(error))));
        if (cameraReport.isPresent()) {
            stdout.printLine(
                    "Recorded a camera through the death of its ingest server: %d frames decode, and %d are lost.",
                    cameraReport.get().decodedFrames(), cameraReport.get().lostFrames());
        }
        report.errors().forEach(error -> reportFailure(new IOException(error)));
        if (report.passed()) {
            stdout.printLine("No stream failed, and all %,d bytes read back correctly.", report.verifiedBytes());
        }
    }

    private static boolean checkFfmpeg() {
        try {
            var _ = Ffmpeg.verifyExecutable(Ffmpeg.DEFAULT_EXECUTABLE);
            return true;
        } catch (IOException error) {
            System.err.println("Recording no camera, because " + error.getMessage());
            return false;
        }
    }

    private static IngestReport recordCamera(LocalCluster cluster) throws IOException, InterruptedException {
        System.err.println("Recording a camera with two receivers, and killing the ingest server that writes it");
        try (LiveCamera camera = LiveCamera.serveOverHttp(NumberedVideo.FRAME_RATE, 1_000_000)) {
            return new IngestTrial(1, 2, IngestTrial.Event.KILL, Duration.ofSeconds(1), 1)
                    .runTrial(cluster, camera.getUrl());
        }
    }

    private static FeedReport recordFeeds(LocalCluster cluster) throws IOException, InterruptedException {
        WorkloadOptions options = new WorkloadOptions();
        options.feedCount = 20;
        options.rateScale = 0.1;
        options.flushInterval = Duration.ofMillis(250);
        options.warmUpTime = Duration.ofSeconds(3);
        options.duration = DURATION;
        options.clientCount = 2;
        options.threadCount = 1;
        // Both nodes restart after the measurement, because a starting JVM would occupy one of two cores.
        List<Fault> faults = List.of(
                FaultSpecification.parseSpecification("2s:kill-leader:8s").createFault(cluster, 0),
                FaultSpecification.parseSpecification("6s:kill-chunk-server:4s").createFault(cluster, 0));
        return FeedBenchmark.runBenchmark(
                new LeaseFsStore(ClientConfig.load(cluster.getClientConfigFile())),
                options.createWorkload(),
                StartTime.IMMEDIATE,
                BackgroundReads.NONE,
                faults,
                List::of,
                new WaitRecorder(faults.stream().map(Fault::startTime).toList(), DURATION));
    }
}
