package io.leasefs.benchmarks.ingest;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import io.leasefs.benchmarks.video.FrameCount;
import io.leasefs.benchmarks.video.NumberedVideo;
import io.leasefs.benchmarks.video.NumberedVideo.DecodedFile;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.cli.common.Deadline;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.wire.FeedDefinition;
import io.leasefs.protocol.wire.FeedStatus;
import io.leasefs.protocol.wire.IngestState;
import io.leasefs.protocol.wire.ReceiverStatus;
import io.leasefs.recorder.split.FileNames;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Records one camera as many feeds, applies an event to an ingest server, and counts the decoded frames. A killed or paused server
 * never returns, so its spools contribute nothing.
 *
 * @param steadyTime the time before the event in which the costs are measured
 * @param maxDecodedCount how many of the affected feeds are decoded
 */
public record IngestTrial(int cameraCount, int receiverCount, Event event, Duration steadyTime, int maxDecodedCount) {
    private static final String DIRECTORY = "/cameras";
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    public enum Event {
        NONE,
        KILL,
        /** To the cluster, the server looks like a machine without power: its connections stay open. */
        PAUSE,
        STOP
    }

    private record Usage(long privateBytes, Duration cpuTime) {}

    public IngestReport runTrial(LocalCluster cluster, String sourceUrl) throws IOException, InterruptedException {
        try (LeaseFsClient client = LeaseFsClient.connect(ClientConfig.load(cluster.getClientConfigFile()))) {
            return runTrial(cluster, client, sourceUrl);
        }
    }

    private IngestReport runTrial(LocalCluster cluster, LeaseFsClient client, String sourceUrl)
            throws IOException, InterruptedException {
        List<FeedDefinition> definitions = IntStream.range(0, cameraCount)
                .mapToObj(index -> FeedDefinition.newBuilder()
                        .setDirectory(DIRECTORY + "/" + index)
                        .setSource(ByteString.copyFromUtf8(sourceUrl))
                        .setReceiverCount(receiverCount)
                        .build())
                .toList();
        client.getIngestClient().importFeeds(definitions);
        waitForFeeds(client, "have all receivers", this::hasAllReceivers);
        // The first half lets the compiler finish.
        Thread.sleep(steadyTime.dividedBy(2));
        List<ProcessHandle> servers = cluster.getIngestServers().stream()
                .flatMap(node -> ProcessHandle.of(node.findPid().orElseThrow()).stream())
                .toList();
        List<ProcessHandle> children =
                servers.stream().flatMap(ProcessHandle::children).toList();
        long startNanos = System.nanoTime();
        Usage serverStart = measureUsage(servers);
        Usage childStart = measureUsage(children);
        Thread.sleep(steadyTime.dividedBy(2));
        double percentPerNano = 100.0 / (System.nanoTime() - startNanos) / cameraCount;
        Usage serverEnd = measureUsage(servers);
        Usage childEnd = measureUsage(children);

        List<FeedStatus> feeds = waitForFeeds(client, "have all receivers", this::hasAllReceivers);
        LocalNode target = cluster.getNode(feeds.getFirst().getReceivers(0).getServerName());
        List<String> movedDirectories = feeds.stream()
                .filter(feed -> isWriter(target, feed))
                .map(feed -> feed.getDefinition().getDirectory())
                .toList();
        applyEvent(target);
        waitForFeeds(
                client,
                "record again",
                feed -> feed.getState() == IngestState.RECORDING && (event == Event.NONE || !isWriter(target, feed)));
        client.getIngestClient()
                .importFeeds(definitions.stream()
                        .map(definition ->
                                definition.toBuilder().setIsPaused(true).build())
                        .toList());

        var errors = new ArrayList<String>();
        var counts = new ArrayList<FrameCount>();
        int decodedCount = Math.min(maxDecodedCount, movedDirectories.size());
        for (int index = 1; index <= decodedCount; index++) {
            String directory = movedDirectories.get(index * movedDirectories.size() / decodedCount - 1);
            FrameCount count = countFrames(client, directory);
            counts.add(count);
            if (count.unplayableFileCount() > 0 || count.expectedFrames() <= 0) {
                errors.add("%s has no frame, or a file that does not play: %s".formatted(directory, count));
            } else if (count.lostFrames() > 0 && (receiverCount > 1 || event == Event.NONE || event == Event.STOP)) {
                errors.add("%s has lost %d frames".formatted(directory, count.lostFrames()));
            }
        }
        return new IngestReport(
                cameraCount,
                receiverCount,
                Ascii.toLowerCase(event.name()),
                movedDirectories.size(),
                decodedCount,
                counts.stream()
                        .mapToInt(count -> count.expectedFrames() - count.lostFrames())
                        .sum(),
                counts.stream().mapToInt(FrameCount::lostFrames).max().orElse(0),
                counts.stream().mapToInt(FrameCount::duplicatedFrames).max().orElse(0),
                feeds.stream()
                        .mapToLong(feed -> feed.getReceivers(0).getFlushWaitMillis())
                        .max()
                        .orElse(0),
                serverEnd.privateBytes() / 1e6 / cameraCount,
                childEnd.privateBytes() / 1e6 / cameraCount,
                serverEnd.cpuTime().minus(serverStart.cpuTime()).toNanos() * percentPerNano,
                childEnd.cpuTime().minus(childStart.cpuTime()).toNanos() * percentPerNano,
                errors);
    }

    /** Decodes each file of a feed that has been paused or removed, and counts from its first frame to its last. */
    public static FrameCount countFrames(LeaseFsClient client, String directory)
            throws IOException, InterruptedException {
        var deadline = new Deadline(TIMEOUT);
        List<FileStatus> statuses = List.of();
        // A drain creates its file after the writer's close.
        for (List<FileStatus> previous = null;
                !statuses.equals(previous) || statuses.stream().anyMatch(FileStatus::isOpen); ) {
            deadline.waitForNextPoll("the files of %s are not closed".formatted(directory));
            Thread.sleep(POLL_INTERVAL);
            previous = statuses;
            statuses = listFiles(client, directory);
        }
        var files = new ArrayList<DecodedFile>();
        for (FileStatus status : statuses) {
            if (!status.path().endsWith(FileNames.UNPARSED_SUFFIX)) {
                try (InputStream content = client.openFile(status.path())) {
                    files.add(NumberedVideo.decodeCameraFile(content));
                }
            }
        }
        IntSummaryStatistics range = files.stream()
                .flatMap(file -> file.frameNumbers().stream())
                .filter(number -> number != NumberedVideo.UNREADABLE)
                .mapToInt(Integer::intValue)
                .summaryStatistics();
        // The end of the recording can fall between a frame and the B-frames that are displayed before it.
        int frameCount = range.getCount() == 0 ? 0 : range.getMax() - range.getMin() - 2;
        return FrameCount.countFrames(
                files.stream()
                        .map(file -> new DecodedFile(
                                file.frameNumbers().stream()
                                        .filter(number -> number != NumberedVideo.UNREADABLE)
                                        .map(number -> number - range.getMin())
                                        .toList(),
                                file.isPlayable()))
                        .toList(),
                frameCount);
    }

    private static List<FileStatus> listFiles(LeaseFsClient client, String directory) throws IOException {
        var files = new ArrayList<FileStatus>();
        for (FileStatus day : client.listDirectory(directory)) {
            files.addAll(client.listDirectory(day.path()));
        }
        return files;
    }

    private void applyEvent(LocalNode target) throws IOException {
        switch (event) {
            case NONE -> {}
            case KILL -> target.kill();
            case PAUSE -> target.pause();
            case STOP -> target.stop();
        }
    }

    private boolean hasAllReceivers(FeedStatus feed) {
        return feed.getState() == IngestState.RECORDING
                && feed.getReceiversCount() == receiverCount
                && feed.getReceiversList().stream().skip(1).allMatch(ReceiverStatus::getHasOverlap);
    }

    private static boolean isWriter(LocalNode node, FeedStatus feed) {
        return feed.getReceivers(0).getServerName().equals(node.getName());
    }

    private static List<FeedStatus> waitForFeeds(
            LeaseFsClient client, String description, Predicate<FeedStatus> condition)
            throws IOException, InterruptedException {
        var deadline = new Deadline(TIMEOUT);
        while (true) {
            List<FeedStatus> feeds = client.getIngestClient().listFeeds(DIRECTORY);
            List<FeedStatus> pendingFeeds =
                    feeds.stream().filter(condition.negate()).toList();
            if (pendingFeeds.isEmpty()) {
                return feeds;
            }
            deadline.waitForNextPoll("%d feeds do not %s, such as %s"
                    .formatted(pendingFeeds.size(), description, pendingFeeds.getFirst()));
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private static Usage measureUsage(List<ProcessHandle> processes) {
        long privateBytes = 0;
        Duration cpuTime = Duration.ZERO;
        for (ProcessHandle process : processes) {
            cpuTime = cpuTime.plus(process.info().totalCpuDuration().orElse(Duration.ZERO));
            try {
                privateBytes +=
                        Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "smaps_rollup")).stream()
                                .filter(line -> line.startsWith("Private_"))
                                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
                                .sum();
            } catch (IOException _) {
                // The process has exited.
            }
        }
        return new Usage(privateBytes, cpuTime);
    }
}
