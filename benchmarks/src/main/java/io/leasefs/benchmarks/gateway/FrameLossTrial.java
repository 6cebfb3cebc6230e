package io.leasefs.benchmarks.gateway;

import com.google.common.base.Splitter;
import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.benchmarks.video.FrameCount;
import io.leasefs.benchmarks.video.NumberedVideo;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsClient;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;

/** Records numbered video through HAProxy and the first of two gateways, stops that gateway, and counts the frames. */
public final class FrameLossTrial implements AutoCloseable {
    private static final int KEY_FRAME_INTERVAL = NumberedVideo.FRAME_RATE;
    private static final int BITS_PER_SECOND = 2_000_000;
    private static final Duration START_TIME = Duration.ofSeconds(6);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** The options of the recipe for plain ffmpeg in docs/guides/recipes.md. */
    private static final String FIFO_OPTIONS =
            "-map 0 -bsf:v h264_mp4toannexb -f fifo -fifo_format segment -queue_size 10000"
                    + " -attempt_recovery 1 -recover_any_error 1 -recovery_wait_time 0.1 -max_recovery_attempts 3000"
                    + " -format_opts segment_time=60:segment_atclocktime=1:strftime=1";

    /** The uploading program. */
    public enum Client {
        TUS,
        FFMPEG
    }

    /** The frames of one feed. */
    public record FeedResult(Client client, FrameCount frames) {}

    /** It has an error if a resuming client lost or duplicated a frame. */
    public record FrameLossReport(String signal, List<FeedResult> feeds, List<String> errors) implements Report {
        @Override
        public String formatText() {
            return feeds.stream()
                    .map(feed -> "SIG%s, %s: %d of %d frames lost, %d duplicated, in %d files"
                            .formatted(
                                    signal,
                                    feed.client().name().toLowerCase(Locale.ROOT),
                                    feed.frames().lostFrames(),
                                    feed.frames().expectedFrames(),
                                    feed.frames().duplicatedFrames(),
                                    feed.frames().fileCount()))
                    .collect(Collectors.joining("\n"));
        }
    }

    private final LocalCluster cluster;
    private final LeaseFsClient client;
    private final String token;
    private final int frameCount;
    private final String proxyAddress;
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final List<Process> processes = new CopyOnWriteArrayList<>();

    /** {@code cluster} has TLS and two gateways. */
    public FrameLossTrial(LocalCluster cluster, Duration duration) throws IOException {
        this.cluster = cluster;
        this.client = LeaseFsClient.connect(ClientConfig.load(cluster.getClientConfigFile()));
        this.token = Files.readString(cluster.getTokenFile()).strip();
        this.frameCount = (int) duration.toSeconds() * NumberedVideo.FRAME_RATE;
        try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.3"))) {
            this.proxyAddress = "127.0.0.3:" + socket.getLocalPort();
        }
    }

    /** Runs {@code feedCount} feeds of each client. Their starts are spread over one key frame interval. */
    public FrameLossReport runTrial(Path proxyConfigFile, int feedCount, boolean shouldKill)
            throws IOException, InterruptedException {
        LocalNode activeGateway = cluster.getGateways().getFirst();
        LocalNode spareGateway = cluster.getGateways().getLast();
        spareGateway.kill();
        startProxy(proxyConfigFile);
        var uploads = new ArrayList<FutureTask<FeedResult>>();
        for (int index = 0; index < feedCount; index++) {
            for (Client kind : Client.values()) {
                String directory = "/cameras/" + kind + index;
                client.createDirectory(directory, true);
                Callable<FeedResult> upload = () -> recordFeed(kind, directory);
                uploads.add(new FutureTask<>(upload));
                Thread.ofVirtual().start(uploads.getLast());
            }
            Thread.sleep(Duration.ofSeconds(1).dividedBy(feedCount));
        }
        cluster.startNode(spareGateway);
        Thread.sleep(START_TIME);
        var errors = new ArrayList<String>();
        if (uploads.stream().anyMatch(FutureTask::isDone)) {
            errors.add("a feed ended before the gateway was stopped");
        }
        if (shouldKill) {
            activeGateway.kill();
        } else {
            activeGateway.stop();
        }
        var feeds = new ArrayList<FeedResult>();
        for (FutureTask<FeedResult> upload : uploads) {
            try {
                feeds.add(upload.get());
            } catch (ExecutionException error) {
                errors.add("an upload failed: " + error.getCause());
            }
        }
        feeds.stream()
                .filter(feed ->
                        feed.client() == Client.TUS && !feed.frames().equals(new FrameCount(frameCount, 0, 0, 1, 0)))
                .forEach(feed -> errors.add("a resuming client has " + feed.frames()));
        return new FrameLossReport(shouldKill ? "KILL" : "TERM", feeds, errors);
    }

    @Override
    public void close() {
        processes.forEach(Process::destroyForcibly);
        http.shutdownNow();
        client.close();
    }

    private void startProxy(Path configFile) throws IOException, InterruptedException {
        var builder = new ProcessBuilder(
                "sh", "-c", "PATH=$PATH:/usr/sbin; exec haproxy -q -f \"$0\"", configFile.toString());
        builder.environment()
                .putAll(Map.of(
                        "PROXY", proxyAddress,
                        "GATEWAY", cluster.getGateways().getFirst().getAddress(),
                        "SECOND_GATEWAY", cluster.getGateways().getLast().getAddress(),
                        "CA", cluster.getCredentials().getAuthorityFile().toString()));
        // Gives HAProxy time to listen, and to check both gateways.
        if (startProcess(builder).waitFor(Duration.ofSeconds(2))) {
            throw new IOException("haproxy has exited; it must be installed, and " + configFile + " must exist");
        }
    }

    private FeedResult recordFeed(Client kind, String directory) throws Exception {
        var command =
                new ArrayList<>(NumberedVideo.createEncoderCommand(frameCount, KEY_FRAME_INTERVAL, BITS_PER_SECOND));
        String output = kind == Client.TUS
                ? "-f mpegts -"
                : "%s http://camera:%s@%s/files%s/%%H%%M%%S.ts".formatted(FIFO_OPTIONS, token, proxyAddress, directory);
        command.addAll(Splitter.on(' ').splitToList(output));
        Process encoder = startProcess(new ProcessBuilder(command));
        if (kind == Client.TUS) {
            new LiveTusUploader(http, URI.create("http://" + proxyAddress + "/uploads" + directory + "/live.ts"), token)
                    .uploadStream(encoder.getInputStream());
        }
        if (encoder.waitFor() != 0) {
            throw new IOException("ffmpeg exited with status " + encoder.exitValue());
        }
        while (client.listDirectory(directory).stream().anyMatch(FileStatus::isOpen)) {
            Thread.sleep(POLL_INTERVAL);
        }
        return new FeedResult(kind, FrameCount.countFrames(client, directory, frameCount));
    }

    /** ffmpeg's error messages contain its token. */
    private Process startProcess(ProcessBuilder builder) throws IOException {
        Process process = builder.redirectError(Redirect.DISCARD).start();
        processes.add(process);
        return process;
    }
}
