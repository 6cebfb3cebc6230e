package io.leasefs.benchmarks.video;

import com.google.common.base.Ascii;
import com.google.common.io.Closer;
import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.benchmarks.video.CameraFeed.Format;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Records one feed per format and event at the same time, and counts the frames of each.
 *
 * @param outage for how long all nodes are killed, or zero. The events then happen during the outage
 */
public record RecordingTrial(
        LocalCluster cluster, Duration outage, Duration segmentTime, int keyFrameInterval, long bitsPerSecond) {

    /** What happens to a feed's recorder, once. */
    public enum Event {
        NONE,
        /** SIGKILL, and a restart. */
        CRASH,
        /** SIGTERM, and a restart. */
        RESTART,
        /** SIGSTOP until the lease has expired. */
        EXPIRY,
        /** A standby takes over, and the recorder's spool is drained. Only MPEG-TS can be joined. */
        TAKEOVER
    }

    public record FeedResult(
            Event event,
            Format format,
            FrameCount frames,
            long peakResidentBytes,
            long peakPrivateBytes,
            long longestInputWaitMillis,
            long longestSourcePauseMillis) {}

    public record Result(List<FeedResult> feeds, FrameCount total, List<String> errors) implements Report {
        @Override
        public String formatText() {
            var text = new StringBuilder(
                    "event     format  frames  lost  duplicated  files  unplayable  RSS MB  private MB  input wait ms");
            for (FeedResult feed : feeds) {
                FrameCount frames = feed.frames();
                text.append(String.format(
                        Locale.ROOT,
                        "%n%-9s %-6s %7d %5d %11d %6d %11d %7.1f %11.1f %14d",
                        Ascii.toLowerCase(feed.event().name()),
                        Ascii.toLowerCase(feed.format().name()),
                        frames.expectedFrames(),
                        frames.lostFrames(),
                        frames.duplicatedFrames(),
                        frames.fileCount(),
                        frames.unplayableFileCount(),
                        feed.peakResidentBytes() / 1e6,
                        feed.peakPrivateBytes() / 1e6,
                        feed.longestInputWaitMillis()));
            }
            return text.toString();
        }
    }

    private record Feed(Event event, Format format, CameraFeed camera) {}

    private static final Duration TIME_AROUND_EVENT = Duration.ofSeconds(14);

    public Result runTrial(List<Event> events, List<Format> formats) throws IOException, InterruptedException {
        try (LeaseFsClient client = LeaseFsClient.connect(ClientConfig.load(cluster.getClientConfigFile()));
                ExecutorService threads = Executors.newCachedThreadPool();
                Closer closer = Closer.create()) {
            var starts = new ArrayList<Callable<Feed>>();
            for (Event event : events) {
                formats.stream()
                        .filter(format -> event != Event.TAKEOVER || format == Format.TS)
                        .forEach(format -> starts.add(() -> startFeed(client, event, format)));
            }
            var feeds = new ArrayList<Feed>();
            for (Future<Feed> start : threads.invokeAll(starts)) {
                feeds.add(getResult(start));
                closer.register(feeds.getLast().camera()::close);
            }
            if (outage.isPositive()) {
                LocalCluster.killNodes(cluster.getNodes());
            }
            List<Future<FeedResult>> results = feeds.stream()
                    .map(feed -> threads.submit(() -> finishFeed(client, feed)))
                    .toList();
            if (outage.isPositive()) {
                Thread.sleep(outage);
                cluster.start();
            }
            return collectResults(results);
        }
    }

    private Feed startFeed(LeaseFsClient client, Event event, Format format) throws IOException, InterruptedException {
        Duration duration = TIME_AROUND_EVENT.plus(event == Event.EXPIRY ? getExpiryPause() : outage);
        var settings = new CameraFeed.Settings(
                format,
                (int) duration.toSeconds() * NumberedVideo.FRAME_RATE,
                keyFrameInterval,
                bitsPerSecond,
                segmentTime);
        String name = Ascii.toLowerCase(event + "-" + format + "-") + Long.toHexString(System.nanoTime());
        var camera = new CameraFeed(cluster, client, name, settings);
        camera.waitForAcknowledgement();
        return new Feed(event, format, camera);
    }

    private FeedResult finishFeed(LeaseFsClient client, Feed feed) throws IOException, InterruptedException {
        CameraFeed camera = feed.camera();
        Thread.sleep(outage.dividedBy(2).plusMillis(ThreadLocalRandom.current().nextInt(2000)));
        switch (feed.event()) {
            case NONE -> {}
            case CRASH -> camera.restartRecorder("KILL");
            case RESTART -> camera.restartRecorder("TERM");
            case EXPIRY -> {
                camera.sendSignal("STOP");
                Thread.sleep(getExpiryPause());
                camera.sendSignal("CONT");
            }
            case TAKEOVER -> camera.takeOver();
        }
        FrameCount frames = camera.countFrames(client);
        return new FeedResult(
                feed.event(),
                feed.format(),
                frames,
                camera.getPeakResidentBytes(),
                camera.getPeakPrivateBytes(),
                camera.getLongestInputWait().toMillis(),
                camera.getLongestSourcePause().toMillis());
    }

    private Duration getExpiryPause() {
        return cluster.getSettings().policy().leaseTimeout().plusSeconds(3);
    }

    private static Result collectResults(List<Future<FeedResult>> results) throws IOException, InterruptedException {
        var feeds = new ArrayList<FeedResult>();
        var errors = new ArrayList<String>();
        FrameCount total = FrameCount.ZERO;
        for (Future<FeedResult> result : results) {
            FeedResult feed = getResult(result);
            feeds.add(feed);
            total = total.addCount(feed.frames());
            if (feed.frames().lostFrames() > 0
                    || (feed.frames().duplicatedFrames() > 0 && feed.event() != Event.TAKEOVER)) {
                errors.add("the %s feed with the event %s lost or duplicated frames"
                        .formatted(feed.format(), feed.event()));
            }
        }
        return new Result(feeds, total, errors);
    }

    private static <T> T getResult(Future<T> future) throws IOException, InterruptedException {
        try {
            return future.get();
        } catch (ExecutionException error) {
            throw error.getCause() instanceof IOException cause ? cause : new IOException(error.getCause());
        }
    }
}
